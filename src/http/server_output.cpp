// How a server_connection writes responses.
#include <absl/container/inlined_vector.h>

#include "http/refusal.h"
#include "http/server_connection.h"

namespace touchline::http {
namespace {

using piece_list = absl::InlinedVector<io::write_piece, 8>;

/// A response that expires sooner than this needs a timer, since the next sweep may be too late.
constexpr millis expiry_notice_ms = max_sweep_period_ms * 3 / 2;

}  // namespace

void server_connection::respond(const response& whole) {
  deliveries_.report(stream_, false);
  server_.gatherer.responded();
  read_promptly_ = whole.read_next_promptly || (!is_get_ && whole.status == 200);
  last_was_503_ = whole.status == 503 && !stream_.hung_up();
  set_standby(whole.standby);
  style_.keep_alive &= phase_ != phase::receiving;  // the rest of the body stands before the next request
  sink_ = nullptr;
  if (!pipelined() || !expires_ms_) {  // or else an older response may still be on its way
    expires_ms_ = whole.expires_ms;
    expiry_timer_.stop();
    watch_expiry();
  }
  stream_.queue_session_ticket();
  head_buffer formatted;
  format_head(whole, style_, formatted);
  const std::string_view head = rest_of({formatted.data(), formatted.size()});
  if (style_.head_only || !status_has_body(whole.status)) {
    server_.window.sending(*this, serial_, head.size(), traffic_class::other);
    stream_.write({head});
    response_ended();
    return;
  }
  server_.window.sending(*this, serial_, head.size() + whole.body_bytes(), whole.traffic, whole.viewer);
  if (whole.on_delivered) {
    deliveries_.add(whole.on_delivered);
  }
  if (server_.writers != nullptr && !in_on_ready_ && (whole.tail || !whole.chain.empty())) {
    phase_ = phase::submitted;
    server_.writers->submit(*this, head, whole);
    return;
  }
  piece_list pieces{head, whole.body, whole.tail};
  pieces.insert(pieces.end(), whole.chain.begin(), whole.chain.end());
  stream_.write({pieces.data(), pieces.size()});
  response_ended();
}

void server_connection::write_submitted(std::string_view bytes, buffer_chain shared) {
  piece_list pieces{bytes};
  pieces.insert(pieces.end(), shared.begin(), shared.end());
  stream_.write({pieces.data(), pieces.size()});
}

void server_connection::written(bool sent) {
  const std::uint32_t missed = std::exchange(missed_events_, 0);
  if (!sent) {
    count_refusal(refusal::unanswered);
    close();
    return;
  }
  stream_.notice(missed);
  response_ended();
}

void server_connection::abort() {
  stream_.abort();
  sink_ = nullptr;
  style_.keep_alive = false;
  response_ended();
}

bool server_connection::client_has_left() {
  if (!stream_.ended_by_peer() || stream_.was_reset()) {
    return true;
  }
  if (!std::exchange(first_byte_sent_, true)) {
    stream_.write({std::string_view("H")});  // of "HTTP/1.1"
  }
  return stream_.write_closed();
}

std::string_view server_connection::rest_of(std::string_view head) {
  return head.substr(std::exchange(first_byte_sent_, false) ? 1 : 0);
}

void server_connection::response_ended() {
  phase_ = style_.keep_alive ? phase::idle : phase::closing;
  // The next request's time starts now, even if this one came and went within one turn.
  waiting_for_ = wait::next_request;
  waiting_since_ms_ = server_.owner.running_ms();
  settle();
}

bool server_connection::has_undelivered() const {
  // The kernel counts a FIN as a byte.
  return stream_.queued_bytes() > 0 || io::unacknowledged_bytes(stream_.fd()).value_or(0) > 1;
}

void server_connection::watch_expiry() {
  const millis left_ms = expires_ms_ ? expires_ms_() - now_ms() : expiry_notice_ms;
  if (left_ms < expiry_notice_ms) {
    expiry_timer_.once(std::max<millis>(left_ms, 1), [this] { enforce_expiry(); });
  }
}

void server_connection::enforce_expiry() {
  if (const millis began_ms = now_ms(); !expires_ms_ || lent() || began_ms < expires_ms_()) {
    watch_expiry();
    return;
  }
  expires_ms_ = nullptr;
  // A player that reads only as it plays has as good as buffered the rest, and may be unable to ask again.
  if (has_undelivered() && !io::reader_sets_pace(stream_.fd())) {
    count_refusal(refusal::out_of_date);
    stream_.abort();
    close();
  }
}

void server_connection::cap_pace(std::optional<double> bytes_per_ms) {
  if (std::exchange(pace_capped_, bytes_per_ms.has_value()) || bytes_per_ms) {
    io::cap_pace(stream_.fd(), bytes_per_ms);
  }
}

std::optional<io::tcp_progress> server_connection::progress(std::uint64_t serial) const {
  return phase_ == phase::unused || serial <= serial_at_open_ ? std::nullopt : io::progress_of(stream_.fd());
}

}  // namespace touchline::http
