// What each band shows, taken from a segment's descriptor, as JSON for the painter. Bands that look the same
// have the same content, whatever the segment or the viewer, so the content is also the name of a band.
//
// Content is a row of `items` on a `background`, from right to left if `rtl`. Sizes are in pixels of a
// picture 1280 wide. Each item has a `kind`:
//   text    `text`, `size`, `colour`, `bold`; on a `box` of that colour; centred in a fixed `width`, or else
//           shrunk and then cut to fit; with `wrap`, on as many lines and as small as it takes to be whole;
//           left out beside a logo if `without_logo_only`
//   shape   `colour`, `width`, `height`, `radius`
//   ball    a football
//   cross   `colour`, `width`
//   space   takes a share of the width that is left over
//   bar     the same, in two `colours` that meet at `share`
//   pitch   `marks`, each with `at` in metres, `colour` and `radius`
//   logo    the image that goes with the job, which `hash` names, at most `width` wide
// Content with a `mark` has that code drawn over it (mark.h).
#pragma once

#include <map>
#include <string>

#include "util/json.h"

namespace touchline::pixels {

/// All that figures take from a language. Languages that agree on it share their bands of figures.
struct number_style {
  bool right_to_left = false;
  std::string decimal_mark;
  std::string km;
  std::string kmh;

  bool operator==(const number_style&) const = default;
};

/// From a language's phrases, each of which is a JSON string.
number_style style_in(const std::map<std::string, std::string, std::less<>>& phrases);

/// The banner. Without one, the period and its latest event, or the shoot-out's kicks.
util::json score_caption(const util::json& descriptor, const number_style& style);
/// The same in every language. A plain descriptor's has no clock.
util::json score_figures(const util::json& descriptor);

/// Whether a stats layer is one band as high as its column, the same in every language, and not a
/// caption and figures.
bool is_whole_band(std::string_view stats, bool tracking_is_live);
util::json stats_whole(const util::json& descriptor);
util::json stats_caption(const util::json& descriptor, const number_style& style);
util::json stats_figures(const util::json& descriptor, const number_style& style);

/// `logo_hash` is empty if there is no logo to draw.
util::json sponsor_whole(const util::json& descriptor, const std::string& logo_hash);

util::json empty_band();

}  // namespace touchline::pixels
