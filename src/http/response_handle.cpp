#include "http/response_handle.h"

#include "http/body_source.h"
#include "http/refusal.h"
#include "http/response_head.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::http {

bool response_handle::open() const {
  return responder_ != nullptr && responder_->serves(serial_);
}

void response_handle::prefetch() const {
  if (responder_ != nullptr) {
    responder_->prefetch();
  }
}

millis response_handle::arrived_ms() const {
  return open() ? responder_->arrived_ms() : 0;
}

millis response_handle::completed_ms() const {
  return open() ? responder_->completed_ms() : 0;
}

millis response_handle::age_ms() const {
  const millis since_ms = arrived_ms();
  return open() ? responder_->now_ms() - since_ms : 0;
}

millis response_handle::unread_ms() const {
  if (!open() || responder_->pipelined()) {
    return 0;
  }
  const millis since_ms = responder_->completed_ms();
  return responder_->now_ms() - since_ms;
}

millis response_handle::hello_unread_ms() const {
  return open() ? responder_->hello_unread_ms() : 0;
}

bool response_handle::client_gone() const {
  return !open() || responder_->client_gone();
}

bool response_handle::client_seen_to_go() const {
  return !open() || responder_->client_seen_to_go();
}

void response_handle::observe(const response_observer& observer) const {
  if (open()) {
    responder_->observe(observer);
  }
}

void response_handle::hold_as_standby() const {
  if (open()) {
    responder_->hold_as_standby();
  }
}

void response_handle::hold_as_long_poll() const {
  if (open()) {
    responder_->hold_as_long_poll();
  }
}

millis response_handle::probe_client() const {
  return open() ? responder_->probe_client() : 0;
}

bool response_handle::drop_if_abandoned() const {
  // Some clients close their sending side straight after a request, and still read the response. This is
  // longer than a first request is ever deferred, and shorter than a player's timeout.
  constexpr millis half_close_grace_ms = 450;
  if (!open() || !client_seen_to_go() || age_ms() < half_close_grace_ms) {
    return false;
  }
  count_abandoned();
  log::warn("dropping requests whose clients have given up");
  abort();
  return true;
}

void response_handle::respond(const response& whole) const {
  if (open()) {
    responder_->respond(whole);
  } else if (whole.source) {
    whole.source->stop();
  }
}

void response_handle::json(int status, std::string_view body, std::string_view headers) const {
  respond({.status = status, .content_type = "application/json", .headers = headers, .body = body});
}

void response_handle::problem(int status, std::string_view detail, std::string_view headers,
                              std::optional<std::uint64_t> expected) const {
  problem_with(status, detail, expected ? util::json{{"expected", *expected}} : util::json::object(),
               headers);
}

void response_handle::problem_with(int status, std::string_view detail, const util::json& members,
                                   std::string_view headers) const {
  respond({.status = status,
           .content_type = problem_type,
           .headers = headers,
           .body = problem_body(status, detail, members)});
}

void response_handle::abort() const {
  if (open()) {
    responder_->abort();
  }
}

}  // namespace touchline::http
