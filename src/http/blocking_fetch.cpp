// Requests that block their caller, each on a loop of its own.
#include <utility>

#include "http/patient_fetch.h"

namespace touchline::http {
namespace {

/// It also gives up if no byte arrives for `max_silence_ms`.
fetched await_answer(std::string_view origin, const client_request& request,
                     const http_client_options& options, std::optional<millis> max_silence_ms) {
  io::loop own_loop;
  http_connection connection(own_loop, origin, options);
  fetched result{0, "timed out"};
  util::timer deadline(own_loop);
  const std::function<void()> check = [&] {
    const millis left_ms = connection.last_input_ms() + *max_silence_ms - own_loop.now_ms();
    left_ms > 0 ? deadline.once(left_ms, check) : own_loop.stop();
  };
  if (max_silence_ms) {
    deadline.once(*max_silence_ms, check);
  }
  connection.send(request, [&](const client_response& response) {
    result = {response.status, std::string(response.status == 0 ? response.error : response.body)};
    own_loop.stop();
  });
  own_loop.run();
  return result;
}

}  // namespace

fetched fetch(std::string_view origin, const client_request& request, const http_client_options& options) {
  return await_answer(origin, request, options, std::nullopt);
}

fetched fetch_while_arriving(std::string_view origin, client_request request,
                             const http_client_options& options) {
  constexpr millis max_transfer_ms = 3'600'000;
  const millis max_silence_ms = std::exchange(request.timeout_ms, max_transfer_ms);
  return await_answer(origin, request, options, max_silence_ms);
}

}  // namespace touchline::http
