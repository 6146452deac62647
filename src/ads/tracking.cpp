#include "ads/tracking.h"

#include <algorithm>

#include "ads/pod.h"
#include "overlay/input/catalogue.h"

namespace touchline::ads {
namespace {

static_assert(first_ad_counter >= overlay::max_catalogue_entries);

/// Wherever it starts, at least this many segments begin within the ad.
std::size_t segments_of(const model::advertising& all, creative_id creative) {
  return all.creatives(creative).slots() / all.slots_per_segment();
}

/// Which of those has the event. The highest stands for the ad's last, if there is one more.
std::size_t segment_with(const model::advertising& all, creative_id creative, std::size_t event) {
  const std::size_t slot = event * all.creatives(creative).slots() / (tracking_events.size() - 1);
  return std::min(slot / all.slots_per_segment(), segments_of(all, creative) - 1);
}

}  // namespace

std::optional<std::uint16_t> counter_of(const model::advertising& all, const ad_window& window) {
  const creative_id creative = window.creatives.front();
  const std::size_t segments = segments_of(all, creative);
  for (std::size_t event = 0; event < tracking_events.size(); ++event) {
    const std::size_t place = segment_with(all, creative, event);
    if (place == segments - 1 ? ends_ad(all, window) : place == window.first_slot / all.slots_per_segment()) {
      return first_ad_counter + (creative * tracking_events.size()) + event;
    }
  }
  return std::nullopt;
}

std::optional<counted_events> events_of(const model::advertising& all, std::size_t counter) {
  if (counter < first_ad_counter ||
      counter - first_ad_counter >= all.creatives_size() * tracking_events.size()) {
    return std::nullopt;
  }
  counted_events events{
      .creative = static_cast<creative_id>((counter - first_ad_counter) / tracking_events.size()),
      .first = (counter - first_ad_counter) % tracking_events.size()};
  events.end = events.first + 1;
  while (events.end < tracking_events.size() &&
         segment_with(all, events.creative, events.end) == segment_with(all, events.creative, events.first)) {
    ++events.end;
  }
  return events;
}

util::json counts_json(const model::advertising& all, std::span<const std::uint64_t> by_sponsor) {
  util::json shown = util::json::object();
  for (std::size_t counter = first_ad_counter; counter < by_sponsor.size(); ++counter) {
    const auto events = by_sponsor[counter] > 0 ? events_of(all, counter) : std::nullopt;
    for (std::size_t event = 0; events && event < tracking_events.size(); ++event) {
      util::json& count =
          shown[all.creatives(events->creative).name()][std::string(tracking_events.at(event))];
      count = (count.is_null() ? 0 : count.get<std::uint64_t>()) +
              (event >= events->first && event < events->end ? by_sponsor[counter] : 0);
    }
  }
  return shown;
}

}  // namespace touchline::ads
