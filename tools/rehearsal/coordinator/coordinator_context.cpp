#include "rehearsal/coordinator/coordinator_context.h"

#include <fmt/format.h>

namespace touchline::rehearsal {

void coordinator_context::ask_origins(const origin_request& asked, std::size_t attempt) {
  constexpr std::size_t max_attempts = 30;
  constexpr millis retry_ms = 250;
  const std::vector<node_index>& origins = names.origins();
  const std::string header =
      "Authorization: Bearer " + (asked.token.empty() ? names.file().operator_token : asked.token) + "\r\n";
  http.send(
      names.url(origins[attempt % origins.size()]),
      {.verb = asked.verb,
       .target = asked.target,
       .headers = header,
       .body = *asked.body,
       .timeout_ms = asked.timeout_ms},
      [this, again = asked, attempt](const http::client_response& response) mutable {
        if (const std::string_view to = response.header("Location"); to.find('?') != std::string_view::npos) {
          again.target = again.target.substr(0, again.target.find('?')).append(to.substr(to.find('?')));
        }
        if ((response.status == 0 || response.status == 307 || response.status == 503) &&
            attempt < max_attempts) {
          loop.after(response.status == 307 ? 0 : retry_ms, [=, this] { ask_origins(again, attempt + 1); });
          return;
        }
        if (response.status / 100 != 2) {
          note(fmt::format("{} {} got {}: {}", again.verb, again.target, response.status, response.body));
        }
        again.done(response);
      });
}

void coordinator_context::note(const std::string& condition) {
  conditions.push_back(condition);
  print(condition);
}

}  // namespace touchline::rehearsal
