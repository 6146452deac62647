#include "render/standing_orders.h"

#include <algorithm>

#include "model/tunables.h"

namespace touchline::render {
namespace {

/// A composite must still be in the cache when a viewer who is this far behind comes to it.
constexpr auto max_segments_behind =
    static_cast<segment_number>((tune::cache_age_ms() / segment_period_ms) - 1);

}  // namespace

void standing_orders::note(const feed::match& match, const object_key& key, std::uint32_t viewers) {
  if (key.source.part != 0 || key.source.sequence + max_segments_behind < match.next()) {
    return;
  }
  object_key every_segment = key;
  every_segment.source.sequence = 0;
  demand& asked = matches_.try_emplace(key.source.match, match_orders{.ordered = match.next()})
                      .first->second.wanted[every_segment];
  asked.recent += viewers;
  if (key.source.sequence >= match.next()) {
    asked.waited_for = key.source.sequence;
  }
}

void standing_orders::renew(const feed::match& match, visitor order) {
  const auto found = matches_.find(match.info.id());
  if (found == matches_.end() || std::exchange(found->second.ordered, match.next()) == match.next()) {
    return;
  }
  // A player's requests are a period apart only on average, so one period without any ends no order.
  absl::erase_if(found->second.wanted,
                 [](const auto& each) { return each.second.recent + each.second.earlier == 0; });
  for (auto& [every_segment, asked] : found->second.wanted) {
    object_key key = every_segment;
    key.source.sequence = match.next();
    order(key, std::max(asked.recent, asked.earlier),
          asked.waited_for && *asked.waited_for + 1 >= match.next());
    asked.earlier = std::exchange(asked.recent, 0);
  }
}

void standing_orders::forget_ended(const feed::follower& feed) {
  std::erase_if(matches_, [&feed](const auto& each) {
    const feed::match* match = feed.find(each.first);
    return match == nullptr || match->info.ended_ms() != 0;
  });
}

}  // namespace touchline::render
