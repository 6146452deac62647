// The part of a session's record that decides which later writes are admitted: the versions that have been
// reserved, each sender's last attempt, and the session's end. It also holds what most sessions lack, so that
// their records stay small. Like the rest of the record, it only grows.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "model/ad_decision.h"
#include "model/types.h"
#include "sessions/model/audience.h"
#include "sessions/model/run.h"

namespace touchline::sessions {

/// A session remembers the senders that wrote most recently.
constexpr std::size_t max_senders = 16;
constexpr segment_number never_ended = std::numeric_limits<segment_number>::max();

/// A sender's highest numbered attempt at changing the preferences.
struct last_attempt {
  std::uint64_t sender = 0;
  std::uint32_t number = 0;
  /// Tells one request from a copy of it that a proxy made. 0 once two have been seen.
  std::uint64_t request_id = 0;
  std::uint64_t version = 0;  // the highest that the sender has reserved
  bool operator==(const last_attempt&) const = default;
};

/// All unnumbered changes count as one sender's, and none supersedes another.
inline last_attempt unnumbered_attempt(std::uint64_t version) {
  return {.version = version};
}

/// The session's part of a bill. A bill's contents never vary, and a later one replaces an earlier.
struct billed_runs {
  std::uint32_t bill = 0;
  std::vector<run> runs;
  // Only if the match bills them. No segment is in two of the lists.
  std::vector<run> delivered;
  std::vector<run> redirected;

  bool operator==(const billed_runs&) const = default;
};

/// The edges that have read a session's ad decision: 0 for none, one more than the only one's id, or this.
constexpr std::uint32_t several_ad_readers = std::numeric_limits<std::uint32_t>::max();

inline std::uint32_t merged_ad_readers(std::uint32_t a, std::uint32_t b) {
  return a == 0 || b == 0 || a == b ? std::max(a, b) : several_ad_readers;
}

struct session_control {
  /// Receipts for this segment and later ones are no longer taken.
  segment_number ended_from = never_ended;
  std::uint64_t reserved_version = 0;  // the highest that has been given to a change of preferences
  std::vector<last_attempt> attempts;  // in order of sender
  /// Segments that reached the player whole with the sponsor in the picture. Ordered as a run_list is.
  std::vector<run> delivered;
  billed_runs billed;
  viewer_profile viewer;
  ad_decision ads;
  std::int64_t promised_ballot = 0;  // 0 unless it is above the decision's
  std::uint32_t ad_readers = 0;
  segment_ranges announced;   // see receipt_horizon.h
  segment_ranges reported;    // the ad events in these segments have had their beacons
  segment_ranges redirected;  // those of `delivered` that a CDN was left to send

  [[nodiscard]] std::int64_t highest_ballot() const { return std::max(ads.ballot, promised_ballot); }
  [[nodiscard]] bool ended() const { return ended_from != never_ended; }
  [[nodiscard]] bool empty() const {
    return !ended() && reserved_version == 0 && attempts.empty() && delivered.empty() && billed.bill == 0 &&
           ads == ad_decision{} && promised_ballot == 0 && ad_readers == 0 && announced.empty() &&
           reported.empty() && redirected.empty() && viewer.empty();
  }
  /// Another request has used this attempt's number or a higher one.
  [[nodiscard]] bool supersedes(const last_attempt& attempt) const;
  bool operator==(const session_control&) const = default;
};

/// A session_control kept on the heap. Rounds merge millions of records and need only two numbers from
/// it, so this keeps records small.
class control_ref {
 public:
  control_ref() = default;
  explicit control_ref(session_control value)
      : ended_from_(value.ended_from),
        ad_serial_(static_cast<std::uint32_t>(value.highest_ballot() / ballots_a_serial)),
        value_(value.empty() ? nullptr : std::make_shared<const session_control>(std::move(value))) {}

  [[nodiscard]] bool empty() const { return !value_; }
  [[nodiscard]] segment_number ended_from() const { return ended_from_; }
  [[nodiscard]] bool ended() const { return ended_from_ != never_ended; }
  [[nodiscard]] std::uint32_t ad_serial() const { return ad_serial_; }
  const session_control& operator*() const {
    static const session_control none;
    return value_ ? *value_ : none;
  }
  const session_control* operator->() const { return &**this; }
  bool operator==(const control_ref& other) const { return **this == *other; }

 private:
  segment_number ended_from_ = never_ended;
  std::uint32_t ad_serial_ = 0;
  std::shared_ptr<const session_control> value_;
};

/// Commutative and idempotent, and associative up to `max_senders`. Past that, copies still converge.
session_control merged(session_control a, const session_control& b);

/// Equal values have equal bytes.
std::string encode(const session_control& control);
/// False if the bytes are malformed.
bool decode(std::string_view bytes, session_control& out);

}  // namespace touchline::sessions
