// When one match's rounds leave this machine.
//
// Most of a match's acknowledgements arrive together, with the next requests. The round that renews the
// leases follows them, so it falls between that match's bursts and names each session only once. Stragglers'
// acknowledgements go in smaller rounds in between. Each match has its own schedule and delays no other work.
//
// That is for *near* shards, whose rounds ride on keepalives. Any other round costs messages of its own, so
// those leave in *waves*, at the same wall time on every machine, and share envelopes at gateways and
// replicas. A wrong clock only costs that sharing.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/types.h"

namespace touchline::sessions {

/// Every other wave renews leases, which leaves time to ask again by other gateways. The rest carry only
/// receipts.
constexpr millis wave_period_ms = 750;
/// Leaves time for a lost packet to be sent again before the leases lapse.
constexpr millis max_renewal_age_ms = 2200;

/// A timer may run a little early by the wall clock, and must not then make the same wave again.
constexpr millis until_wave_ms(millis wall_ms) {
  constexpr millis least_ms = wave_period_ms / 10;
  return least_ms + wave_period_ms - ((wall_ms + least_ms) % wave_period_ms);
}

class round_schedule {
 public:
  enum class round_kind : std::uint8_t { none, acks_only, renewal };

  explicit round_schedule(millis now_ms) : renewed_ms_(now_ms), sent_ms_(now_ms) {}

  void add_session() { ++sessions_; }
  void remove_session() { --sessions_; }
  /// Counts a session that has queued its first acknowledgement for the next round.
  void count_ack() { ++acks_; }
  /// For acknowledgements that somebody waits for.
  void send_acks_by(millis by_ms) { acks_due_ms_ = std::min(acks_due_ms_.value_or(by_ms), by_ms); }

  /// Call it many times a second.
  round_kind due(millis now_ms);
  /// Takes as sent a round that some loop found to be due at `due_ms`. False if one as good has left since.
  bool take(round_kind kind, millis due_ms, millis now_ms);

 private:
  std::size_t sessions_ = 0;
  std::size_t acks_ = 0;  // since the last renewal
  std::optional<millis> half_acked_ms_;
  std::optional<millis> acks_due_ms_;
  millis renewed_ms_;
  millis sent_ms_;
};

/// What one loop has found to be due, and so all of the machine's loops send.
struct due_rounds {
  millis due_ms = 0;
  std::vector<std::pair<match_id, round_schedule::round_kind>> of_matches;
};

}  // namespace touchline::sessions
