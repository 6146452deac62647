#include "http/exchange.h"

#include "http/refusal.h"
#include "http/response_head.h"
#include "util/assert.h"
#include "util/prefetch.h"

namespace touchline::http {
namespace {

/// Writes that probe their client are dropped 500 ms after they arrive, and a distant client's must still
/// pass.
constexpr millis max_probe_ms = 400;
/// A piece that expires sooner than this needs a timer, since the next sweep may be too late.
constexpr millis expiry_notice_ms = max_sweep_period_ms * 3 / 2;

}  // namespace

void exchange::open(transport& carrier, bool head_only) {
  TOUCHLINE_ASSERT(finished());
  ++serial_;
  observer_.reset();
  transport_ = &carrier;
  transport_memory_ = carrier.memory();
  head_only_ = head_only;
  state_ = state::unanswered;
}

millis exchange::probe_client() {
  io::acknowledge_now(fd());
  // The clock is rounded down, so a wait of 1 ms could be no wait at all.
  return now_ms() + 1 + std::min(io::round_trip_bound_ms(fd()), max_probe_ms);
}

void exchange::prefetch() const {
  util::prefetch(*this);
  util::prefetch_bytes(transport_memory_);
}

bool exchange::sends_body(const response& start) const {
  return !head_only_ && status_has_body(start.status);
}

void exchange::respond(const response& start) {
  TOUCHLINE_ASSERT(clock_.runs_here());
  if (observer_) {
    (*observer_)(start);
  }
  state_ = state::sending;
  viewer_ = start.viewer;
  traffic_ = traffic_class::other;
  finish_once_begun_ = start.finish_once_begun;
  const bool has_body = sends_body(start);
  if (has_body) {
    traffic_ = start.traffic;
    source_ = start.source;
    follow(start.on_delivered, start.expires_ms);
  }
  transport_->send(*this, start);
  if (!has_body && start.source) {
    start.source->stop();
  }
}

void exchange::write(const body_piece& piece) {
  TOUCHLINE_ASSERT(state_ == state::asked && clock_.runs_here());
  state_ = state::sending;
  // The piece's views may point into the source.
  const std::shared_ptr<body_source> kept = piece.last ? std::exchange(source_, nullptr) : source_;
  follow(piece.on_delivered, piece.expires_ms);
  transport_->send(*this, piece);
}

void exchange::written() {
  TOUCHLINE_ASSERT(state_ == state::sending);
  state_ = source_ ? state::draining : state::ended;
  if (!deliveries_.empty()) {
    deliveries_.note_written(transport_->stream());
  }
}

void exchange::proceed() {
  TOUCHLINE_ASSERT(wants_to_proceed());
  state_ = state::asked;
  const std::shared_ptr<body_source> kept = source_;
  kept->proceed({*this, serial_});
}

void exchange::abort() {
  source_ = nullptr;
  transport_->reset(*this);
}

void exchange::cancel() {
  state_ = state::ended;
  deliveries_.forget_unwritten();
  if (const auto source = std::exchange(source_, nullptr)) {
    source->stop();
  }
}

void exchange::follow(const std::function<void()>& on_delivered, const std::function<millis()>& expires_ms) {
  if (!may_expire()) {
    sending_before_.reset();
  }
  deliveries_.add(on_delivered, expires_ms);
  if (expires_ms) {
    time_expiry();
  }
}

void exchange::check_delivery() {
  if (!deliveries_.empty()) {
    deliveries_.note_acknowledged(transport_->stream().acknowledged_bytes());
  }
}

bool exchange::expires_soon(millis now_ms) const {
  return deliveries_.expiry_ms() < now_ms + expiry_notice_ms;
}

void exchange::sweep(millis now_ms) {
  if (expires_soon(now_ms)) {
    enforce_expiry();
  } else if (deliveries_.has_reports_due()) {
    check_delivery();
  }
}

void exchange::time_expiry() {
  last_copy_due_ms_ = 0;
  if (const millis at_ms = now_ms(); expires_soon(at_ms)) {
    if (!sending_before_) {  // nearly every response has arrived by now, and is spared this system call
      sending_before_ = io::sending_time_of(fd());
    }
    expiry_timer_.once(std::max<millis>(deliveries_.expiry_ms() - at_ms, 1), [this] { enforce_expiry(); });
  }
}

bool exchange::has_begun_to_arrive() const {
  return transport_->stream().acknowledged_bytes() > wire_start_;
}

void exchange::enforce_expiry() {
  const millis began_ms = now_ms();
  check_delivery();
  deliveries_.renew_expiry();
  if (began_ms < deliveries_.expiry_ms()) {
    time_expiry();
    return;
  }
  // A player that reads only as it plays has as good as buffered the rest, and may be unable to ask again.
  const io::sending_time sending = io::sending_time_of(fd());
  if (sending.reader_set_pace_since(sending_before_.value_or(sending)) ||
      (finish_once_begun_ && has_begun_to_arrive())) {
    deliveries_.waive_expiry();
    return;
  }
  // If TCP has only just repeated the first bytes, they could arrive ahead of the reset.
  if (finish_once_begun_ && last_copy_due_ms_ == 0) {
    last_copy_due_ms_ = began_ms + io::acknowledgement_due_in_ms(fd());
  }
  if (began_ms < last_copy_due_ms_) {
    expiry_timer_.once(last_copy_due_ms_ - began_ms, [this] { enforce_expiry(); });
    return;
  }
  count_refusal(refusal::out_of_date);
  if (deliveries_.written_piece_expires_by(began_ms)) {
    transport_->reset_connection();
  } else {
    deliveries_.forget_unwritten();
    time_expiry();  // of the earlier pieces, which go on their way
    transport_->reset(*this);
  }
}

exchange& exchange_pool::take() {
  if (unused_.empty()) {
    return all_.emplace_back(clock_);
  }
  exchange& newest = *unused_.back();
  unused_.pop_back();
  return newest;
}

void exchange_pool::give_back(exchange& ended) {
  TOUCHLINE_ASSERT(ended.ended() && ended.is_linked());
  ended.unlink();
  ended.expiry_timer_.stop();
  if (!ended.deliveries_.empty()) {
    ended.deliveries_ = {};
  }
  unused_.push_back(&ended);
}

}  // namespace touchline::http
