#include "sessions/model/pictures_sent.h"

#include <algorithm>
#include <utility>

#include "sessions/model/segment_ranges.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

constexpr std::size_t max_ranges = 64;
/// More than a viewer plays between two rounds, so only one who hurries or jumps needs a round of its own.
constexpr segment_number claim_length = 8;

using packed_ranges = google::protobuf::RepeatedField<std::uint32_t>;

segment_ranges unpacked(const packed_ranges& packed) {
  segment_ranges ranges;
  for (int index = 0; index + 1 < packed.size(); index += 2) {
    ranges.push_back({packed[index], std::max(packed[index], packed[index + 1])});
  }
  return ranges;
}

void pack_ranges(const segment_ranges& ranges, packed_ranges& out) {
  for (const segment_range& each : ranges) {
    out.Add(each.first);
    out.Add(each.last);
  }
}

bool covers_segment(const segment_ranges& ranges, segment_number number) {
  return std::ranges::any_of(
      ranges, [number](const segment_range& each) { return each.first <= number && number <= each.last; });
}

void unite(segment_ranges& ranges, const segment_ranges& more) {
  if (!more.empty()) {
    add_ranges(ranges, more);
    ranges = coarsened(std::move(ranges), max_ranges);
  }
}

/// To fill a gap would lose its beacons, so the earliest are forgotten instead.
void add_tracked(segment_ranges& ranges, const segment_ranges& more) {
  if (!more.empty()) {
    add_ranges(ranges, more);
    ranges.erase(ranges.begin(), ranges.end() - std::min<std::ptrdiff_t>(std::ssize(ranges), max_ranges));
  }
}

void insert_segment(segment_ranges& ranges, segment_number number) {
  if (!ranges.empty() && ranges.back().last + 1 == number) {
    ranges.back().last = number;
  } else if (!covers_segment(ranges, number)) {
    unite(ranges, {{number, number}});
  }
}

}  // namespace

picture_report picture_report::from(const wire::picture_report& told) {
  return {unpacked(told.shown()),  unpacked(told.missed()),  unpacked(told.claimed()),
          unpacked(told.lapsed()), unpacked(told.tracked()), unpacked(told.presumed()),
          unpacked(told.slated()), told.from_join()};
}

void picture_report::write(wire::picture_report& out) const {
  pack_ranges(shown, *out.mutable_shown());
  pack_ranges(missed, *out.mutable_missed());
  pack_ranges(claimed, *out.mutable_claimed());
  pack_ranges(lapsed, *out.mutable_lapsed());
  pack_ranges(tracked, *out.mutable_tracked());
  pack_ranges(presumed, *out.mutable_presumed());
  pack_ranges(slated, *out.mutable_slated());
  out.set_from_join(from_join);
}

void picture_report::add(const picture_report& more) {
  unite(shown, more.shown);
  unite(missed, more.missed);
  unite(claimed, more.claimed);
  unite(lapsed, more.lapsed);
  add_tracked(tracked, more.tracked);
  unite(presumed, more.presumed);
  unite(slated, more.slated);
  from_join |= more.from_join;
}

void pictures_sent::request_began(segment_number number, bool gets_ads) {
  under_way_.push_back(number);
  last_asked_ = number;
  gets_ads_ = gets_ads;
}

void pictures_sent::request_ended(segment_number number) {
  const auto* const found = std::ranges::find(under_way_, number);
  TOUCHLINE_ASSERT(found != under_way_.end());
  under_way_.erase(found);
}

void pictures_sent::note_sent(segment_number number, bool as_due, bool slate) {
  for (const segment_range& claim : standing_claims()) {
    if (number <= claim.last + 1) {
      presume_shown(claim.first, number);
    }
  }
  new_since_lapse_ += covers_segment(known_.shown, number) || covers_segment(known_.presumed, number) ? 0 : 1;
  insert_segment(as_due ? known_.shown : known_.missed, number);
  if (!as_due && slate) {
    insert_segment(known_.slated, number);
  }
}

bool pictures_sent::take_beacons(segment_number number) {
  const bool is_new = !covers_segment(known_.tracked, number);
  add_tracked(known_.tracked, {{number, number}});
  add_tracked(tracked_untold_, {{number, number}});
  return is_new;
}

void pictures_sent::settle_past(segment_number first, segment_number end) {
  if (!std::exchange(knows_past_, true)) {
    presume_shown(first, end);
  }
}

void pictures_sent::presume_shown(segment_number first, segment_number end) {
  if (first < end) {
    unite(known_.presumed, {{first, end - 1}});
  }
}

segment_ranges pictures_sent::standing_claims() const {
  segment_ranges claims = known_.claimed;
  if (new_since_lapse_ < side_by_side) {
    unite(claims, known_.lapsed);
  }
  return claims;
}

bool pictures_sent::has_had(segment_number number) const {
  return covers_segment(known_.shown, number) || std::ranges::count(under_way_, number) > 0 ||
         ((covers_segment(known_.presumed, number) || covers_segment(standing_claims(), number)) &&
          !covers_segment(known_.missed, number));
}

bool pictures_sent::has_missed(segment_number number) const {
  return covers_segment(known_.missed, number) && !covers_segment(known_.shown, number);
}

bool pictures_sent::had_match_in(segment_number first, segment_number end) const {
  for (; first < end; ++first) {
    if (has_missed(first) && !has_had(first) && !covers_segment(known_.slated, first)) {
      return true;
    }
  }
  return false;
}

bool pictures_sent::awaits_word_of(segment_number first, segment_number end) const {
  for (; first < end; ++first) {
    if (covers_segment(known_.claimed, first) && !covers_segment(known_.shown, first) &&
        !covers_segment(known_.missed, first)) {
      return true;
    }
  }
  return false;
}

bool pictures_sent::is_claimed_here(segment_number number) const {
  return covers_segment(confirmed_claim_, number) && covers_segment(reported_claim_, number);
}

bool pictures_sent::is_unexpected(segment_number number) const {
  return !covers_segment(reported_claim_, number) || covers_segment(known_.missed, number);
}

bool pictures_sent::goes_on_at(segment_number number) const {
  return last_asked_ && (number == *last_asked_ || number == *last_asked_ + 1);
}

void pictures_sent::report(wire::picture_report& out, bool still_asking) {
  segment_ranges claims;
  for (const segment_number number : under_way_) {
    claims.push_back({number, number + claim_length});
  }
  if (last_asked_ && still_asking) {
    claims.push_back({*last_asked_, *last_asked_ + claim_length});
  }
  reported_claim_.clear();
  if (gets_ads_) {
    add_ranges(reported_claim_, claims);
  }
  out.set_since_ms(since_ms_);
  picture_report{known_.shown,    known_.missed,   reported_claim_, {},
                 tracked_untold_, known_.presumed, known_.slated,   join_untold_}
      .write(out);
}

void pictures_sent::confirm(const wire::picture_report& told, const std::optional<picture_report>& others) {
  confirmed_claim_ = unpacked(told.claimed());
  if (unpacked(told.tracked()) == tracked_untold_) {
    tracked_untold_.clear();
  }
  join_untold_ &= !told.from_join();
  if (others) {
    knows_past_ |=
        others->from_join || !others->presumed.empty() || !others->shown.empty() || !others->missed.empty();
    new_since_lapse_ = others->lapsed == known_.lapsed ? new_since_lapse_ : 0;
    known_.claimed.clear();
    known_.lapsed.clear();
    known_.add(*others);
  }
}

}  // namespace touchline::sessions
