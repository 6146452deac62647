// What each band shows, taken from a segment's descriptor, as JSON for the painter. Bands that look the same
// have the same content, whatever the segment or the viewer, so the content is also the name of a band.
//
// Content is a row of `items` on a `background`, from right to left if `rtl`. Text is in `font` and in the
// colour `ink`, or else in black or white. Sizes are in pixels of a picture 1280 wide. Each item has a
// `kind`:
//   text    `text`, `size`, `bold`; on a `box` of that colour; centred in a fixed `width`, or else shrunk to
//           fit. With `wrap` it takes as many lines, and is as small, as it must to be whole; otherwise it is
//           cut. A person's name has `short`, and first gives way to that, or if that is empty loses its
//           first words
//   shape   `colour`, `width`, `height`, `radius`
//   ball    a football
//   cross   `colour`, `width`
//   space   takes a share of the width that is left over
//   bar     the same, in two `colours` that meet at `share`
//   pitch   `marks`, each with `at` in metres, `colour` and `radius`
//   logo    the image with that `hash`, at most `width` wide
// Content with a `mark` has that code drawn over it (mark.h).
#pragma once

#include <map>
#include <string>

#include "pixels/layout.h"
#include "util/json.h"

namespace touchline::pixels {

/// All that figures take from a language. Languages that agree on it share their bands of figures.
struct number_style {
  bool right_to_left = false;
  std::string decimal_mark = ".";
  std::string km;
  std::string kmh;
};

/// From a language's phrases, each of which is a JSON string.
number_style style_in(const std::map<std::string, std::string, std::less<>>& phrases);

/// The score's depends on the language, the label's and the figures' on the stats layer too, and the
/// sponsor's on the sponsor alone. A plain descriptor shows only the score, with no clock and no images.
util::json band_content(band_slot slot, const util::json& descriptor, const number_style& style = {});

/// Those words alone, in the descriptor's theme.
util::json text_band(const util::json& descriptor, const std::string& words);

}  // namespace touchline::pixels
