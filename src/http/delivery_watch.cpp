#include "http/delivery_watch.h"

#include <algorithm>

namespace touchline::http {

void delivery_watch::add(const std::function<void()>& on_delivered,
                         const std::function<millis()>& expires_ms) {
  if (on_delivered || expires_ms) {
    pieces_.push_back({.on_delivered = on_delivered, .expires_ms = expires_ms});
    pieces_.back().expiry_ms = expires_ms ? pieces_.back().expires_ms() : never;
    newest_unwritten_ = true;
  }
}

void delivery_watch::note_written(const io::stream& stream) {
  if (std::exchange(newest_unwritten_, false)) {
    pieces_.back().end = stream.mark();
  }
}

void delivery_watch::forget_unwritten() {
  if (std::exchange(newest_unwritten_, false)) {
    pieces_.pop_back();
  }
}

void delivery_watch::note_progress(const io::stream& stream) {
  for (piece& each : pieces_) {
    stream.locate(each.end);
  }
}

void delivery_watch::note_acknowledged(std::uint64_t wire_bytes) {
  while (!pieces_.empty() && pieces_.front().end.wire_bytes <= wire_bytes) {
    if (pieces_.front().on_delivered) {
      pieces_.front().on_delivered();
    }
    pieces_.erase(pieces_.begin());
  }
}

bool delivery_watch::has_reports_due() const {
  return std::ranges::any_of(pieces_, [](const piece& each) { return each.on_delivered != nullptr; });
}

millis delivery_watch::expiry_ms() const {
  return pieces_.empty() ? never : std::ranges::min_element(pieces_, {}, &piece::expiry_ms)->expiry_ms;
}

bool delivery_watch::written_piece_expires_by(millis at_ms) const {
  return std::any_of(pieces_.begin(), pieces_.end() - (newest_unwritten_ ? 1 : 0),
                     [at_ms](const piece& each) { return each.expiry_ms <= at_ms; });
}

void delivery_watch::renew_expiry() {
  for (piece& each : pieces_) {
    each.expiry_ms = each.expires_ms ? each.expires_ms() : never;
  }
}

void delivery_watch::waive_expiry() {
  for (piece& each : pieces_) {
    each.expires_ms = nullptr;
    each.expiry_ms = never;
  }
}

}  // namespace touchline::http
