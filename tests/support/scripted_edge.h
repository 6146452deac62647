// An HTTP server that answers as a test tells it to, and remembers what it was asked.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <vector>

#include "http/http_server.h"
#include "model/types.h"
#include "support/handmade_segment.h"
#include "util/json.h"

namespace touchline::testing {

class scripted_edge {
 public:
  using script = std::function<void(const http::request&, http::response_handle)>;

  explicit scripted_edge(io::loop& owner)
      : server_(owner, {.listen = "127.0.0.1:0"},
                [this](const http::request& request, http::response_handle asker) {
                  if (request.path.ends_with("/standby")) {
                    standby(request, asker);
                    return;
                  }
                  requests.push_back(fmt::format("{}?{}{}", request.path, request.query, request.body));
                  if (answer) {
                    answer(request, asker);
                  }
                }) {}

  [[nodiscard]] std::string url() const { return fmt::format("http://127.0.0.1:{}", server_.port()); }

  script answer;  // without one, it stays silent
  script standby = [](const http::request&, http::response_handle asker) { asker.respond({.status = 204}); };
  std::vector<std::string> requests;  // path?query, and then the body

 private:
  http::http_server server_;
};

inline void admit(http::response_handle asker, const std::vector<std::string>& origins, segment_number next) {
  util::json urls = util::json::array();
  for (const std::string& origin : origins) {
    urls.push_back(origin + "/v1/s/T");
  }
  asker.json(201, util::dump({{"session", "S"}, {"next_segment", next}, {"urls", urls}}));
}

/// Runs the loop until the condition holds. False if it never did.
inline bool run_until(io::loop& loop, const std::function<bool()>& condition, millis timeout_ms = 20000) {
  util::timer poll(loop);
  poll.every(5, [&, give_up_ms = loop.now_ms() + timeout_ms] {
    if (condition() || loop.now_ms() > give_up_ms) {
      loop.stop();
    }
  });
  loop.run();
  return condition();
}

}  // namespace touchline::testing
