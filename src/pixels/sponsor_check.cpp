#include "pixels/sponsor_check.h"

#include "pixels/band_cache.h"
#include "pixels/band_content.h"

namespace touchline::pixels {

std::string check_sponsor(const util::json& descriptor, std::string_view logo) {
  const layout places(width_for_height(720));
  std::string flaw;
  draw_band(places, places.area_of(band_column::sponsor, band_part::whole),
            util::dump(sponsor_whole(descriptor, logo.empty() ? "" : "any")), logo, &flaw);
  return flaw;
}

}  // namespace touchline::pixels
