#include "ads/tracking.h"

#include "ads/pod.h"
#include "overlay/input/catalogue.h"

namespace touchline::ads {
namespace {

static_assert(first_ad_counter >= overlay::max_catalogue_entries);

}  // namespace

std::optional<counted_events> events_of(const model::advertising& all, std::size_t counter) {
  if (counter < first_ad_counter || counter - first_ad_counter >= all.creatives_size() * ad_events.size()) {
    return std::nullopt;
  }
  counted_events events{.creative = static_cast<creative_id>((counter - first_ad_counter) / ad_events.size()),
                        .first = (counter - first_ad_counter) % ad_events.size()};
  events.end = events.first + 1;
  const ad_length length = length_of(all, events.creative);
  while (events.end < ad_events.size() && length.place_of(events.end) == length.place_of(events.first)) {
    ++events.end;
  }
  return events;
}

util::json counts_json(const model::advertising& all, std::span<const std::uint64_t> by_sponsor) {
  util::json shown = util::json::object();
  for (std::size_t counter = first_ad_counter; counter < by_sponsor.size(); ++counter) {
    const auto events = by_sponsor[counter] > 0 ? events_of(all, counter) : std::nullopt;
    for (std::size_t event = 0; events && event < ad_events.size(); ++event) {
      util::json& count = shown[all.creatives(events->creative).name()][std::string(ad_events.at(event))];
      count = (count.is_null() ? 0 : count.get<std::uint64_t>()) +
              (event >= events->first && event < events->end ? by_sponsor[counter] : 0);
    }
  }
  return shown;
}

}  // namespace touchline::ads
