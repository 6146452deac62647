#include "media/planned_rate.h"

#include "media/fmp4.h"
#include "media/track_details.h"

namespace touchline::media {

std::uint64_t planned_bits_per_s(const model::seal& sealed, track_id id, std::string_view init) {
  if (!sealed.tracks().empty()) {
    return model::planned_bits_per_s(sealed.tracks(id));
  }
  model::track sole;
  if (const auto described = read_init(init)) {
    sole = track_details(init);
    sole.set_width(described->width);
    sole.set_height(described->height);
  }
  sole.MergeFrom(sealed.sole_track());
  if (!sole.has_rates()) {
    *sole.mutable_rates() = sealed.rates();
    sole.set_peak_bits_per_s(sealed.peak_bits_per_s());
  }
  return model::planned_bits_per_s(sole);
}

}  // namespace touchline::media
