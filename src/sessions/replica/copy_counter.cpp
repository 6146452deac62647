#include "sessions/replica/copy_counter.h"

#include <algorithm>

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

constexpr std::uint32_t several_copies = 3;
/// Draws that are a segment and this much apart have nothing to do with each other.
constexpr millis memory_ms = 10'000;
/// Longer than any failover or refetch, and short enough to try twice in 30 s.
constexpr millis min_streak_ms = 14'000;
/// So that one segment which is tried again and again is no streak.
constexpr std::uint32_t min_copied_segments = 3;
/// One player that keeps seeking back takes most segments three times too, but plays only one at a time.
constexpr double min_screens = 2.5;
/// Screens on poor lines stall, but still move on at this share of the pace of play.
constexpr double min_pace = 0.5;
/// An edge that has reported no draw for a segment and two rounds has no share.
constexpr millis edge_memory_ms = 2 * segment_period_ms;
constexpr std::size_t max_segments = 256;

std::uint16_t second_of(millis time_ms) {
  return static_cast<std::uint16_t>(time_ms / 1000);
}

bool is_old(std::uint16_t last_second, millis now_ms) {
  return static_cast<std::int16_t>(second_of(now_ms) - last_second) > 0;
}

}  // namespace

void copy_counter::observe(shard_id shard, const wire::batch& batch, wire::answer& answer) {
  if (!batch.has_drawn()) {
    return;
  }
  now_ms_ = clock_.now_ms();
  forget_old();
  const wire::draw_report& report = batch.drawn();
  last_report& last = reports_[{report.edge(), shard}];
  // An edge that has restarted counts from 1 again, and is believed once its old reports are forgotten.
  const bool is_new = report.serial() > last.serial || now_ms_ - last.heard_ms > memory_ms;
  last = is_new ? last_report{report.serial(), now_ms_} : last;
  std::span<const std::uint32_t> draws(report.draws().data(), is_new ? report.draws_size() : 0);
  record_reader records(batch.records());
  for (std::uint32_t index = 0; (!draws.empty() || !streaks_.empty()) && records.next(); ++index) {
    for (; draws.size() >= 3 && draws[0] == index; draws = draws.subspan(3)) {
      count(records.key(), report, draws[1], draws[2]);
    }
    if (!streaks_.empty()) {
      name_if_suspected(records.key(), index, answer);
    }
  }
}

void copy_counter::count(const session_key& key, const wire::draw_report& report, segment_number number,
                         std::uint32_t copies) {
  auto& segments = recent_[key];
  const auto old = [this](const drawn_segment& each) { return is_old(each.last_second, now_ms_); };
  segments.erase(std::ranges::remove_if(segments, old).begin(), segments.end());
  auto* drawn = std::ranges::find(segments, number, &drawn_segment::number);
  if (drawn == segments.end()) {
    if (segments.size() == max_segments) {
      segments.erase(segments.begin());
    }
    drawn = &segments.emplace_back(drawn_segment{number});
  }
  const millis until_ms = now_ms_ + report.segment_ms() + memory_ms;
  const std::uint32_t before = drawn->copies;
  *drawn = {number,
            static_cast<std::uint16_t>(std::min<std::uint64_t>(std::uint64_t{before} + copies, UINT16_MAX)),
            second_of(until_ms)};
  // Screens go on through the match. One player that loops over a few segments soon has no new one to copy.
  const auto known = streaks_.find(key);
  const bool copied = drawn->copies >= several_copies &&
                      (before < several_copies || (known != streaks_.end() && known->second.shared));
  if (!copied && known == streaks_.end()) {
    return;
  }
  streak& going = streaks_[key];
  if (copied && (going.edges.empty() || now_ms_ > going.until_ms)) {
    going = {.since_ms = now_ms_, .front = number};
  }
  going.edges[report.edge()] = now_ms_ + report.segment_ms() + edge_memory_ms;
  going.drawn_ms += now_ms_ > going.since_ms ? millis{copies} * report.segment_ms() : 0;
  going.segments += before == 0 ? 1 : 0;
  if (!copied) {
    return;
  }
  going.until_ms = until_ms;
  going.copied_segments += before < several_copies ? 1 : 0;
  const millis watched_ms = now_ms_ - going.since_ms;
  if (number > going.front) {
    going.front = number;
    // A buffer that is filled at once is not play.
    going.advanced_ms = std::min(going.advanced_ms + report.segment_ms(), watched_ms);
  }
  const millis streak_ms =
      std::max(min_streak_ms, millis{report.segment_ms()} * 3 / 2);  // to a third segment
  if (going.shared || watched_ms < streak_ms) {
    return;
  }
  const bool copies_most = going.copied_segments >= std::max(going.segments / 2, min_copied_segments);
  going.shared = copies_most &&
                 static_cast<double>(going.drawn_ms) >= min_screens * static_cast<double>(watched_ms) &&
                 static_cast<double>(going.advanced_ms) >= min_pace * static_cast<double>(watched_ms);
  // Draws come a round or two late, so three screens can take longer to show in the rate.
  if (!copies_most || watched_ms >= 2 * streak_ms) {
    going.since_ms = now_ms_;
    going.front = number;
    going.drawn_ms = going.advanced_ms = 0;
    going.segments = 0;
    going.copied_segments = 1;
  }
}

void copy_counter::name_if_suspected(const session_key& key, std::uint32_t index, wire::answer& answer) {
  const auto found = streaks_.find(key);
  if (found == streaks_.end() || now_ms_ > found->second.until_ms) {
    return;
  }
  wire::shared_session& named = *answer.add_shared();
  named.set_index(index);
  named.set_only_suspected(!found->second.shared);
  named.set_edges(static_cast<std::uint32_t>(std::ranges::count_if(
      found->second.edges, [this](const auto& each) { return now_ms_ <= each.second; })));
  for (const drawn_segment& each : recent_[key]) {
    named.set_copies(std::max<std::uint32_t>(named.copies(), each.copies));
  }
}

void copy_counter::forget_old() {
  if (now_ms_ - swept_ms_ < memory_ms) {
    return;
  }
  swept_ms_ = now_ms_;
  absl::erase_if(recent_, [this](const auto& each) {
    return std::ranges::all_of(each.second,
                               [this](const drawn_segment& one) { return is_old(one.last_second, now_ms_); });
  });
  absl::erase_if(streaks_, [this](const auto& each) { return now_ms_ > each.second.until_ms; });
  absl::erase_if(reports_, [this](const auto& each) { return now_ms_ - each.second.heard_ms > memory_ms; });
}

}  // namespace touchline::sessions
