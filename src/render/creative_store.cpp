#include "render/creative_store.h"

#include <algorithm>

#include "ads/pod.h"

namespace touchline::render {
namespace {

/// About 100 Mbit/s, which leaves the feed its time. A site's edges keep pace, so its relay fetches a page
/// once.
constexpr millis page_pause_ms = 80;
constexpr millis idle_pause_ms = 2000;

}  // namespace

void creative_store::match_changed(const feed::match& match) {
  const bool is_new =
      at_first_sight_.try_emplace(match.info.id(), match.info.choices().advertising().creatives_size())
          .second;
  bool added = false;
  for (int index = 0; index < match.info.choices().advertising().creatives_size(); ++index) {
    const creative_key key{match.info.id(), index};
    added |= record_of(key) != nullptr && held_.try_emplace(key).second;
  }
  if (is_new || added) {
    take_stock();
  }
  if (added && !fetching_) {
    timer_.once(0, [this] { review(); });
  }
}

const model::creative* creative_store::record_of(creative_key key) const {
  const feed::match* match = feed_.find(key.first);
  if (match == nullptr || match->seals.empty()) {
    return nullptr;
  }
  const auto& creatives = match->info.choices().advertising().creatives();
  return key.second < creatives.size() && !ads::is_withdrawn(creatives[key.second]) ? &creatives[key.second]
                                                                                    : nullptr;
}

void creative_store::review() {
  std::erase_if(held_, [this](const auto& each) { return record_of(each.first) == nullptr; });
  take_stock();
  const auto is_missing = [](const auto& each) { return !each.second.whole_at; };
  missing_.Set(static_cast<double>(std::ranges::count_if(held_, is_missing)));
  const auto next = std::ranges::min_element(
      held_, {}, [&](const auto& each) { return std::pair(!is_missing(each), each.second.last_failure); });
  if (next != held_.end() && is_missing(*next)) {
    fetching_ = true;
    feed_.fetch_ahead(record_of(next->first)->page_hashes(next->second.pages),
                      [this, key = next->first](const shared_bytes& page) { add_page(key, page); });
  } else if (!held_.empty()) {
    timer_.once(idle_pause_ms, [this] { review(); });
  }
}

void creative_store::add_page(creative_key key, const shared_bytes& page) {
  fetching_ = false;
  held_creative& held = held_.at(key);
  const model::creative* record = record_of(key);
  const bool added = record != nullptr && page && held.media->add_page(*page);
  held.pages += added ? 1 : 0;
  held.last_failure = added ? held.last_failure : ++failures_;
  if (added && held.pages == record->page_hashes_size()) {
    held.media->slots = record->slots();
    held.whole_at = feed_.find(key.first)->next();
    take_stock();
  }
  timer_.once(added ? page_pause_ms : idle_pause_ms, [this] { review(); });
}

bool creative_stock::can_show(const source_key& key, const model::advertising& all,
                              const model::seal& sealed) const {
  return std::ranges::all_of(key.ads.shown(), [&](creative_id creative) {
    const auto held = whole_at.find({key.match, creative});
    // The earlier parts of the segment that was open then have shown the match, and an ad's would not decode.
    return held != whole_at.end() && (key.part == 0 || key.sequence != held->second) &&
           ads::fits(all.creatives(creative), sealed);
  });
}

void creative_store::take_stock() {
  creative_stock now;
  for (const auto& [match, count] : at_first_sight_) {
    now.caught_up.insert(match);
  }
  for (const auto& [key, held] : held_) {
    if (held.whole_at) {
      now.whole_at[key] = *held.whole_at;
    } else if (key.second < at_first_sight_.at(key.first)) {
      now.caught_up.erase(key.first);
    }
  }
  if (now != stock_) {
    stock_ = now;
    on_change_(std::make_shared<const creative_stock>(std::move(now)));
  }
}

creative_store::media_list creative_store::media_of(const source_key& key) const {
  media_list found;
  for (const creative_id creative : key.ads.shown()) {
    const auto held = held_.find({key.match, creative});
    if (held == held_.end() || !held->second.whole_at) {
      return {};
    }
    found.push_back(held->second.media);
  }
  return found;
}

}  // namespace touchline::render
