// One segment of one rendition in the pixel compositor: it picks the bands that a combination shows.
#pragma once

#include "pixels/band_cache.h"
#include "pixels/splicer.h"
#include "render/compositor.h"

namespace touchline::render {

/// Bands that a cache keeps for as long as they are held.
using held_bands = std::vector<std::shared_ptr<const pixels::encoded_band>>;

/// Draws and encodes all that a plain segment needs. `score` is the content of its score's band.
held_bands draw_plain_bands(pixels::band_cache& cache, const pixels::layout& places, const util::json& score);
/// Black ones in their place, which need no painter.
held_bands blank_bands(const pixels::layout& places);

/// `part` counts from 1, and `base` is then made of that part alone; 0 is the whole segment. With
/// `plain_bands`, plain() only joins buffers. Without a `cache`, render() throws.
std::shared_ptr<const prepared_source> make_pixel_source(const model::match_info& match,
                                                         const model::seal& sealed, pixels::splicer base,
                                                         pixels::image_files images,
                                                         std::shared_ptr<pixels::band_cache> cache,
                                                         int part = 0, held_bands plain_bands = {});

}  // namespace touchline::render
