#include "http/server_connection.h"

#include <algorithm>

#include "io/tcp_info.h"
#include "util/log.h"

namespace touchline::http {
namespace {

using util::priority;

/// Closing with input unread resets the connection, which can destroy the response: so read on for this long.
constexpr millis hang_up_timeout_ms = 2000;

}  // namespace

void server_connection::open(io::unique_fd socket, io::tls_session session, millis connected_after_ms,
                             const io::ip_address& peer) {
  peer_ = peer;
  server_.owner.client_poller().set_level(*this, session ? priority::handshakes : priority::prompt_reads);
  stream_.open(std::move(socket), std::move(session));
  place_ = server_group::place(*server_.group);
  forgotten_writes_ = writes_;
  input_after_ms_ = connected_after_ms;
  read_promptly_ = true;  // it has waited to be accepted
  begin_serving();
}

void server_connection::begin_serving() {
  phase_ = phase::idle;
  waiting_for_ = wait::first_request;
  waiting_since_ms_ = server_.owner.running_ms();
  arrival_ = {};
  input_is_partial_ = false;
  moved_here_ = false;
  is_new_ = true;
  is_uploader_ = false;
  last_was_503_ = false;
  first_byte_sent_ = false;
}

void server_connection::on_ready(std::uint32_t events) {
  input_seen_ms_.reset();
  if (events != 0 && !std::exchange(is_new_, false)) {
    input_after_ms_ = ready_after_ms();
    if (!stream_.has_input()) {
      input_seen_ms_ = seen_to_come_ms();
    }
  }
  stream_.notice(events);
  // Closing costs more than serving, and clients who give up do so by the thousand.
  const bool reading = level() == priority::reads || level() == priority::prompt_reads;
  if (reading && events != 0 && stream_.hung_up()) {
    server_.owner.client_poller().set_level(*this, priority::handshakes);
    stream_.revisit();
    return;
  }
  in_on_ready_ = true;
  if (level() == priority::writes) {
    const std::size_t taken =
        accounted_queued_bytes_ - std::min(accounted_queued_bytes_, stream_.queued_bytes());
    waiting_since_ms_ = std::min(waiting_since_ms_ + time_earned_ms(taken), server_.owner.running_ms());
  } else if (phase_ == phase::closing) {
    stream_.read(server_.owner.read_buffer());
  } else if (stream_.awaits_client_hello() && stream_.hung_up()) {
    reset();  // it gave up while it waited, so spare the handshake
  } else {
    read_requests();
  }
  in_on_ready_ = false;
  if (phase_ == phase::responding && current().wants_to_proceed() && stream_.queued_bytes() == 0 &&
      !stream_.write_closed()) {
    guarded([this] { current().proceed(); });
  }
  settle();
}

void server_connection::hold_as_standby() {
  set_standby(true);
  stream_.forgo_session_ticket();  // its client has one from the machine that it watches
}

void server_connection::hold_as_long_poll() {
  if (server_.blocked_connections == 0) {  // those wait for their sockets to wake the loop
    server_.gatherer.long_poll_held();
  }
}

void server_connection::guarded(absl::FunctionRef<void()> user_code) {
  try {
    user_code();
  } catch (const std::exception& failure) {
    log::error("request handler failed", {{"cause", failure.what()}});
    if (has_request() || phase_ == phase::responding) {
      refuse(refusal::handler_failed);
    }
  }
}

void server_connection::refuse(refusal reason, const http_message* head) {
  count_refusal(reason);
  if (phase_ == phase::responding) {  // it is too late for a status
    reset();
    return;
  }
  std::size_t max_body_bytes = server_.options.max_body_bytes;
  if (const http_message* known = reader_.unfinished() != nullptr ? reader_.unfinished() : head) {
    max_body_bytes = max_body_bytes_for(*known);
    report_refusal(reason, *known);
  }
  const std::string whole =
      refusal_response(reason, max_body_bytes, server_.date_line, has_request() && style_.head_only);
  stream_.write({rest_of(whole)});
  stop_serving();
  discard_input();
}

void server_connection::discard_input() {
  reader_ = {};
  std::string().swap(input_);
  if (const auto sink = std::exchange(sink_, nullptr)) {
    guarded([&] { sink->on_abort(); });
  }
}

void server_connection::give_up_place() {
  if (has_request()) {  // with no answer, its client would take this server for a failed one
    style_.keep_alive = false;
    current().respond({.status = 204, .headers = no_store});
  }
  if (phase_ != phase::unused) {
    close();
  }
}

void server_connection::stop_serving() {
  phase_ = phase::closing;
  if (!exchanges_.empty()) {
    current().cancel();
  }
}

void server_connection::check_deliveries() {
  for (exchange& each : exchanges_) {
    each.check_delivery();
    if (!each.finished()) {
      break;  // so nor has any later one arrived
    }
  }
  release_finished();
}

void server_connection::release_finished() {
  for (auto next = exchanges_.begin(); next != exchanges_.end();) {
    if (exchange& each = *next++; each.finished()) {
      server_.exchanges.give_back(each);
    }
  }
}

void server_connection::close_once_nothing_may_expire() {
  check_deliveries();
  const bool client_reads = !stream_.was_reset() && (!stream_.ended() || stream_.ended_by_peer());
  if (client_reads && std::ranges::any_of(exchanges_, &exchange::may_expire)) {
    stop_serving();
    discard_input();
    wait_for(wait::hang_up);
  } else {
    close();
  }
}

void server_connection::close() {
  set_standby(false);
  check_deliveries();
  // In HTTP/1.0 an orderly close would say that the body is whole.
  if (phase_ == phase::responding || stream_.queued_bytes() > 0 ||
      std::ranges::any_of(exchanges_, &exchange::may_expire)) {
    stream_.abort();
  }
  stop_serving();
  while (!exchanges_.empty()) {
    server_.exchanges.give_back(exchanges_.front());
  }
  stream_.close();
  phase_ = phase::unused;
  discard_input();
  account_for_buffers();
  place_ = {};
  server_.unused.push_back(this);
}

void server_connection::settle() {
  if (in_on_ready_ || phase_ == phase::unused) {
    return;
  }
  release_finished();
  for (exchange& each : exchanges_) {
    each.note_progress(stream_);
  }
  if (phase_ == phase::closing) {
    discard_input();
  }
  if (!account_for_buffers()) {
    if (stream_.queued_bytes() > 0 || phase_ == phase::responding) {
      count_refusal(refusal::out_of_buffers);
      close();
      return;
    }
    refuse(refusal::out_of_buffers);
    account_for_buffers();
  }
  io::poller& events = server_.owner.client_poller();
  if (stream_.queued_bytes() > 0) {
    events.set_level(*this, priority::writes);
    server_.owner.mute_clients(false);
    wait_for(wait::reader);
    return;
  }
  const priority reading = read_promptly_ ? priority::prompt_reads : priority::reads;
  events.set_level(*this, stream_.awaits_client_hello() ? priority::handshakes : reading);
  if (phase_ == phase::idle || phase_ == phase::receiving) {
    settle_reading();
  } else if (phase_ == phase::responding) {
    settle_responding();
  } else if (phase_ == phase::closing) {
    settle_closing();
  } else if (stream_.ended() && is_get_ && input_.empty() && client_has_left()) {
    close();
  } else {
    wait_for(wait::handler);
    if (can_read()) {
      stream_.revisit();
    }
  }
}

void server_connection::settle_reading() {
  if (!input_.empty() || phase_ == phase::receiving) {
    wait_for(wait::rest_of_request);
  } else if (waiting_for_ != wait::first_request) {
    wait_for(wait::next_request);
  }
  if (can_read() || (!input_.empty() && !input_is_partial_)) {
    stream_.revisit();
  } else if (stream_.ended()) {
    // In an outage every player dials again after each 503. A firewall remembers an orderly close for two
    // minutes, and once its table is full it also drops the calls that would end the outage.
    if (last_was_503_ && io::unacknowledged_bytes(stream_.fd()) == 0) {
      stream_.abort();
    }
    close_once_nothing_may_expire();
  }
}

void server_connection::settle_responding() {
  if (stream_.write_closed() || (stream_.ended() && client_has_left())) {
    close();
    return;
  }
  wait_for(wait::handler);
  // In a turn of its own, or a source that always has more would keep the loop to itself.
  if (current().wants_to_proceed()) {
    server_.owner.client_poller().set_level(*this, priority::writes);
  }
  if (current().wants_to_proceed() || can_read()) {
    stream_.revisit();
  }
}

void server_connection::settle_closing() {
  stream_.finish_writing();
  wait_for(wait::hang_up);
  if (stream_.ended()) {
    close_once_nothing_may_expire();
  } else if (stream_.has_input()) {
    stream_.revisit();
  }
}

bool server_connection::account_for_buffers() {
  accounted_queued_bytes_ = stream_.queued_bytes();
  return account_for(input_.size() + reader_.buffered_bytes() + stream_.copied_bytes(),
                     accounted_queued_bytes_ > 0);
}

void server_connection::wait_for(wait what) {
  if (std::exchange(waiting_for_, what) != what) {
    waiting_since_ms_ = server_.owner.running_ms();
  }
}

millis server_connection::time_limit_ms() const {
  const http_server_options& limits = server_.options;
  switch (waiting_for_) {
    case wait::first_request:
    case wait::rest_of_request:
      return (is_uploader_ && server_.on_head ? limits.idle_timeout_ms : limits.request_timeout_ms) +
             time_earned_ms(reader_.received_body_bytes());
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

void server_connection::sweep(millis now_ms, millis running_ms) {
  for (exchange& each : exchanges_) {
    each.sweep(now_ms);
    if (phase_ == phase::unused) {  // it has expired, and taken the others with it
      return;
    }
  }
  if (phase_ == phase::unused) {
    return;
  }
  release_finished();
  if (running_ms - waiting_since_ms_ < time_limit_ms()) {
    return;
  }
  if (waiting_for_ == wait::rest_of_request || waiting_for_ == wait::handler) {
    refuse(waiting_for_ == wait::handler ? refusal::unanswered : refusal::slow_request);
    settle();
    return;
  }
  if (waiting_for_ == wait::reader) {
    count_refusal(refusal::slow_reader);
    stream_.abort();
  }
  close_once_nothing_may_expire();
}

}  // namespace touchline::http
