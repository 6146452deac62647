#include "http/server_connection.h"

#include <algorithm>

#include "util/log.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

constexpr int requests_per_turn = 8;
/// Closing with input unread resets the connection, which can destroy the answer: so read on for this long.
constexpr millis hang_up_timeout_ms = 2000;
constexpr std::size_t slowest_body_bytes_per_ms = 64;

method method_named(std::string_view name) {
  if (name == "GET" || name == "HEAD") {
    return method::get;
  }
  if (name == "PUT") {
    return method::put;
  }
  if (name == "POST") {
    return method::post;
  }
  return name == "DELETE" ? method::del : method::other;
}

request request_from(const http_message& message) {
  const std::string_view path = message.target.substr(0, message.target.find('?'));
  return {.verb = method_named(message.method),
          .head_only = message.method == "HEAD",
          .path = path,
          .query = message.target.substr(std::min(path.size() + 1, message.target.size())),
          .body = message.body,
          .fields = {message.fields.data(), message.fields.size()}};
}

refusal refusal_for(read_outcome outcome) {
  if (outcome == read_outcome::head_too_large) {
    return refusal::head_too_large;
  }
  return outcome == read_outcome::body_too_large ? refusal::body_too_large : refusal::malformed;
}

}  // namespace

server_connection::server_connection(server_context& server)
    : server_(server), stream_(server.owner.background(), *this) {}

void server_connection::open(io::unique_fd socket, io::tls_session session) {
  stream_.open(std::move(socket), std::move(session));
  phase_ = phase::reading;
  waiting_for_ = wait::first_request;
  waiting_since_ms_ = server_.owner.now_ms();
  asked_for_body_ = false;
  sent_away_ = false;
}

void server_connection::on_ready(std::uint32_t events) {
  if (phase_ == phase::submitted) {
    missed_events_ |= events;
    return;
  }
  const std::size_t queued_before = stream_.queued_bytes();
  stream_.notice(events);
  if (waiting_for_ == wait::reader && stream_.queued_bytes() < queued_before) {
    waiting_since_ms_ = server_.owner.now_ms();
  }
  if (server_.reading_deferred) {
    if (!std::exchange(deferred_, true)) {
      server_.deferred.push_back(this);
    }
    return;
  }
  if (phase_ == phase::closing) {
    stream_.read(server_.owner.read_buffer());
  } else {
    read_requests();
  }
  settle();
}

void server_connection::resume_reading() {
  deferred_ = false;
  if (phase_ != phase::unused) {
    stream_.revisit();
  }
}

void server_connection::read_requests() {
  const std::span<char> buffer = server_.owner.read_buffer();
  std::string_view input;
  if (can_read()) {
    input = stream_.read(buffer.first(std::min(buffer.size(), max_input_bytes())));
  }
  input_is_partial_ &= input.empty();
  std::string joined = std::exchange(input_, {});
  if (!joined.empty()) {
    input = joined.append(input);
  }
  in_read_ = true;
  for (int served = 0; served < requests_per_turn && serve_next(input); ++served) {
  }
  in_read_ = false;
  if (phase_ != phase::closing && !input.empty()) {
    input_ = input.size() == joined.size() ? std::move(joined) : std::string(input);
  }
}

bool server_connection::serve_next(std::string_view& input) {
  if (input.empty() || phase_ != phase::reading || stream_.queued_bytes() > 0) {
    return false;
  }
  http_message message;
  const read_outcome outcome = reader_.read(input, {server_.options.max_body_bytes}, message);
  input_is_partial_ = outcome == read_outcome::incomplete;
  if (outcome == read_outcome::complete) {
    dispatch(message);
  } else if (outcome == read_outcome::incomplete) {
    ask_for_body();
  } else {
    refuse(refusal_for(outcome));
  }
  return outcome == read_outcome::complete;
}

void server_connection::ask_for_body() {
  const http_message* head = reader_.unfinished();
  if (head != nullptr && !std::exchange(asked_for_body_, true) &&
      same_ignoring_case(request_from(*head).header("Expect"), "100-continue")) {
    stream_.write({"HTTP/1.1 100 Continue\r\n\r\n"});
  }
}

void server_connection::dispatch(const http_message& message) {
  const request asked = request_from(message);
  phase_ = phase::held;
  wait_for(wait::handler);
  ++serial_;
  asked_for_body_ = false;
  held_is_get_ = asked.verb == method::get;
  style_ = {
      .cors = asked.path.starts_with("/v1"), .head_only = asked.head_only, .keep_alive = message.keep_alive};
  if (message.method == "OPTIONS") {
    respond(preflight_answer());
    return;
  }
  try {
    server_.on_request(asked, response_handle(*this, serial_));
  } catch (const std::exception& failure) {
    log::error("request handler failed", {{"cause", failure.what()}});
    if (phase_ == phase::held) {
      refuse(refusal::handler_failed);
    }
  }
}

void server_connection::respond(const response& answer) {
  sent_away_ = answer.status == 503 && !stream_.hung_up();
  head_buffer head;
  format_head(answer, style_, head);
  const std::string_view head_bytes(head.data(), head.size());
  if (style_.head_only || !status_has_body(answer.status)) {
    stream_.write({head_bytes});
    answered();
    return;
  }
  if (server_.link.limited()) {
    server_.link.sent(head.size() + answer.body.size() + (answer.tail ? answer.tail->size() : 0),
                      server_.owner.now_ms());
  }
  if (answer.tail && server_.writers != nullptr && !in_read_) {
    phase_ = phase::submitted;
    server_.writers->submit(*this, head_bytes, answer.body, answer.tail);
  } else {
    stream_.write({head_bytes, answer.body}, answer.tail);
    answered();
  }
}

void server_connection::drop() {
  static auto& dropped = util::counter("touchline_http_abandoned_total",
                                       "Requests whose clients had given up before they were read.");
  dropped.Increment();
  log::warn("dropping requests whose clients have given up");
  style_.keep_alive = false;
  answered();
}

void server_connection::written(bool sent) {
  const std::uint32_t missed = std::exchange(missed_events_, 0);
  if (!sent) {
    count_refusal(refusal::unanswered);
    close();
    return;
  }
  stream_.notice(missed);
  answered();
}

void server_connection::answered() {
  phase_ = style_.keep_alive ? phase::reading : phase::closing;
  // The next request's time starts now, even if this one was answered in the same turn.
  wait_for(wait::next_request);
  if (!in_read_) {
    settle();
  }
}

void server_connection::refuse(refusal reason) {
  count_refusal(reason);
  stream_.write({refusal_answer(reason, server_.options, phase_ == phase::held && style_.head_only)});
  phase_ = phase::closing;
  reader_ = {};
  std::string().swap(input_);
}

void server_connection::close() {
  stream_.close();
  reader_ = {};
  std::string().swap(input_);
  account_for_buffers();
  phase_ = phase::unused;
  server_.unused.push_back(this);
}

void server_connection::settle() {
  if (!account_for_buffers()) {
    if (stream_.queued_bytes() > 0) {
      count_refusal(refusal::out_of_buffers);
      close();
      return;
    }
    refuse(refusal::out_of_buffers);
    account_for_buffers();
  }
  if (phase_ == phase::reading) {
    settle_reading();
  } else if (phase_ == phase::closing) {
    settle_closing();
  } else if (stream_.ended() && held_is_get_ && input_.empty()) {
    close();
  } else if (can_read()) {
    stream_.revisit();
  }
}

void server_connection::settle_reading() {
  if (stream_.queued_bytes() > 0) {
    wait_for(wait::reader);
    return;
  }
  if (!input_.empty() || reader_.unfinished() != nullptr) {
    wait_for(wait::rest_of_request);
  } else if (waiting_for_ != wait::first_request) {
    wait_for(wait::next_request);
  }
  if (can_read() || (!input_.empty() && !input_is_partial_)) {
    stream_.revisit();
  } else if (stream_.ended()) {
    // In an outage every player dials again after each 503. A firewall remembers an orderly close for two
    // minutes, and once its table is full it also drops the calls that would end the outage.
    if (sent_away_) {
      io::reset_at_close(stream_.fd());
    }
    close();
  }
}

void server_connection::settle_closing() {
  if (stream_.queued_bytes() > 0) {
    wait_for(wait::reader);
    return;
  }
  stream_.finish_writing();
  wait_for(wait::hang_up);
  if (stream_.ended()) {
    close();
  } else if (stream_.has_input()) {
    stream_.revisit();
  }
}

bool server_connection::account_for_buffers() {
  const std::size_t held = input_.size() + reader_.buffered_bytes() + stream_.copied_bytes();
  const std::size_t held_before = std::exchange(accounted_bytes_, held);
  server_.buffered_bytes += held - held_before;
  return held <= held_before || server_.buffered_bytes <= server_.options.max_buffered_bytes;
}

void server_connection::wait_for(wait what) {
  if (std::exchange(waiting_for_, what) == what) {
    return;
  }
  waiting_since_ms_ = server_.owner.now_ms();
  if (what == wait::reader) {
    server_.last_blocked_ms = waiting_since_ms_;
    server_.owner.mute_background(false);
  }
}

millis server_connection::time_limit_ms() const {
  const http_server_options& limits = server_.options;
  switch (waiting_for_) {
    case wait::first_request:
    case wait::rest_of_request:
      return limits.request_timeout_ms +
             static_cast<millis>(reader_.buffered_bytes() / slowest_body_bytes_per_ms);
    case wait::next_request:
      return limits.idle_timeout_ms;
    case wait::handler:
      return limits.hold_timeout_ms;
    case wait::reader:
      return limits.write_timeout_ms;
    case wait::hang_up:
      break;
  }
  return hang_up_timeout_ms;
}

void server_connection::enforce_deadline(millis now_ms) {
  if (phase_ == phase::unused || phase_ == phase::submitted || now_ms - waiting_since_ms_ < time_limit_ms()) {
    return;
  }
  if (waiting_for_ == wait::rest_of_request || waiting_for_ == wait::handler) {
    refuse(waiting_for_ == wait::handler ? refusal::unanswered : refusal::slow_request);
    settle();
    return;
  }
  if (waiting_for_ == wait::reader) {
    count_refusal(refusal::slow_reader);
  }
  close();
}

std::size_t server_connection::max_input_bytes() const {
  return max_head_bytes + server_.options.max_body_bytes;
}

bool server_connection::can_read() const {
  // Reading goes on while a request is held. It notices a client that has gone, and it saves the requests of
  // an encoder that sends several and closes: its kernel discards what is unsent once our first answer
  // arrives.
  return stream_.has_input() && input_.size() < max_input_bytes();
}

}  // namespace touchline::http
