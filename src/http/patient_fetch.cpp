#include "http/patient_fetch.h"

#include <utility>

namespace touchline::http {

fetched fetch_while_arriving(std::string_view origin, client_request request,
                             const http_client_options& options) {
  constexpr millis max_transfer_ms = 3'600'000;
  const millis silence_ms = std::exchange(request.timeout_ms, max_transfer_ms);
  io::loop own_loop;
  http_connection connection(own_loop, origin, options);
  fetched result{0, "timed out"};
  util::timer deadline(own_loop);
  const std::function<void()> check = [&] {
    const millis left_ms = connection.last_input_ms() + silence_ms - own_loop.now_ms();
    left_ms > 0 ? deadline.once(left_ms, check) : own_loop.stop();
  };
  deadline.once(silence_ms, check);
  connection.send(request, [&](const client_response& response) {
    result = {response.status, std::string(response.status == 0 ? response.error : response.body)};
    own_loop.stop();
  });
  own_loop.run();
  return result;
}

}  // namespace touchline::http
