#include "rehearsal/checker/overlay_register.h"

#include <fmt/format.h>

#include "rehearsal/checker/overlay_cache.h"

namespace touchline::rehearsal {

overlay_register::segment_entry& overlay_register::enter_segment(const wire::overlay_seen& seen) {
  const auto [entry, added] =
      segments_.try_emplace(seen.segment(), segment_entry{.feed_seq = seen.feed_seq()});
  const auto next = std::next(entry);
  const bool falls =
      added && ((entry != segments_.begin() && std::prev(entry)->second.feed_seq > seen.feed_seq()) ||
                (next != segments_.end() && next->second.feed_seq < seen.feed_seq()));
  if (falls || entry->second.feed_seq != seen.feed_seq()) {
    results_.find(topic::events, [&] {
      return fmt::format("segment {} at {} has feed_seq {}, which {}", seen.segment(),
                         names_.site_name(seen.site()), seen.feed_seq(),
                         falls ? "is out of order with its neighbours'" : "other viewers' has not");
    });
  }
  constexpr segment_number servable_segments = 160;
  if (const auto old = segments_.find(seen.segment() - servable_segments); added && old != segments_.end()) {
    decltype(segment_entry::overlays)().swap(old->second.overlays);
  }
  return entry->second;
}

bool overlay_register::enter(const wire::overlay_seen& seen, bool may_check) {
  if (seen.site() >= names_.site_count()) {
    return false;
  }
  const bool plain = seen.combination() == plain_combination || seen.combination() == plain_clean_combination;
  segment_entry& segment = enter_segment(seen);
  overlay_entry& overlay = segment.overlays[{seen.combination(), seen.rendition()}];
  if (overlay.sites.empty()) {
    overlay = {
        .digest = seen.digest(), .first_site = seen.site(), .sites = std::vector<bool>(names_.site_count())};
    used_.insert(seen.combination());
    ++overlays_;
  }
  if (!overlay.sites[seen.site()] && !plain) {
    overlay.sites[seen.site()] = true;
    ++segment.servings;
    ++servings_;
  }
  if (overlay.digest != seen.digest()) {
    results_.find(topic::bytes, [&] {
      return fmt::format("segment {}, {}, has other bytes at {} than it had at {}", seen.segment(),
                         plain ? "plain" : names_.describe(combination::unpack(seen.combination())),
                         names_.site_name(seen.site()), names_.site_name(overlay.first_site));
    });
    return false;
  }
  return may_check && !std::exchange(overlay.checked, true);
}

std::uint64_t overlay_register::servings(segment_number number) const {
  const auto found = segments_.find(number);
  return found == segments_.end() ? 0 : found->second.servings;
}

}  // namespace touchline::rehearsal
