#include "line.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <list>

namespace touchline::bench {
namespace {

constexpr std::size_t join_answer_bytes = 9000;
constexpr std::size_t viewer_box_bytes = 600;

class http1_connections final : public line {
 public:
  http1_connections(io::loop& owner, std::string origin, std::shared_ptr<io::tls_client> tls)
      : loop_(owner), origin_(std::move(origin)), options_{.tls = std::move(tls)} {}

  void ask(const http::client_request& request, callback done) override {
    auto unused = std::ranges::find_if(all_, [](const connection& each) { return !each.http.busy(); });
    connection& used = unused != all_.end() ? *unused : all_.emplace_back(loop_, origin_, options_);
    used.answer = {};
    used.http.send(
        request,
        [&used, done = std::move(done)](const http::client_response& last) {
          used.take(last);
          used.answer.status = last.status;
          done(std::exchange(used.answer, {}));
        },
        [&used](const http::client_response& piece) { used.take(piece); });
  }

 private:
  struct connection {
    connection(io::loop& owner, std::string_view origin, const http::http_client_options& options)
        : http(owner, origin, options) {}

    void take(const http::client_response& piece) {
      if (std::exchange(answer.status, piece.status) == 0) {
        for (const auto& [name, value] : piece.fields) {
          answer.add_field(name, value);
        }
      }
      answer.add_body(piece.body);
    }

    http::http_connection http;
    light_answer answer;
  };

  io::loop& loop_;
  std::string origin_;
  http::http_client_options options_;
  std::list<connection> all_;
};

}  // namespace

void light_answer::add_field(std::string_view name, std::string_view value) {
  const auto read = [&](std::string_view wanted, auto& into) {
    return http::same_ignoring_case(name, wanted) && absl::SimpleAtoi({value.data(), value.size()}, &into);
  };
  static_cast<void>(read(":status", status) || read("Touchline-Arrived", arrived_ms) ||
                    read("Touchline-Pause", pause_ms));
}

void light_answer::add_body(std::string_view bytes) {
  start += bytes.substr(0, (status == 201 ? join_answer_bytes : viewer_box_bytes) - start.size());
  end += bytes.substr(bytes.size() - std::min(bytes.size(), viewer_box_bytes));
  end.erase(0, end.size() - std::min(end.size(), viewer_box_bytes));
}

std::string light_answer::text_after(std::string_view before, char until) const {
  for (const std::string_view text : {std::string_view(end), std::string_view(start)}) {
    if (const std::size_t at = text.rfind(before); at != std::string_view::npos) {
      const std::string_view rest = text.substr(at + before.size());
      return std::string(rest.substr(0, rest.find(until)));
    }
  }
  return {};
}

std::unique_ptr<line> http1_line(io::loop& owner, const std::string& origin,
                                 const std::shared_ptr<io::tls_client>& tls) {
  return std::make_unique<http1_connections>(owner, origin, tls);
}

}  // namespace touchline::bench
