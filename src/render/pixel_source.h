// One segment of one rendition in the pixel compositor: it picks the bands that a combination shows.
#pragma once

#include <map>

#include "pixels/band_cache.h"
#include "pixels/splicer.h"
#include "render/compositor.h"

namespace touchline::render {

struct logo {
  std::string hash;
  shared_bytes file;
};
/// By the sponsor's index.
using logo_table = std::map<std::uint32_t, logo>;

/// `part` counts from 1, and `base` is then made of that part alone; 0 is the whole segment.
std::shared_ptr<const prepared_source> make_pixel_source(const model::match_info& match,
                                                         const model::seal& sealed, pixels::splicer base,
                                                         logo_table logos,
                                                         std::shared_ptr<pixels::band_cache> cache,
                                                         int part = 0);

}  // namespace touchline::render
