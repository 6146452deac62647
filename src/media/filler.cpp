#include "media/filler.h"

#include <algorithm>

#include "media/box_writer.h"

namespace touchline::media {
namespace {

constexpr std::string_view filler_brand = "slat";
constexpr std::string_view muted_brand = "mute";

int count_brand(std::string_view segment, std::string_view brand) {
  int most = 0;
  while (const auto next = take_box(segment)) {
    int listed = 0;
    for (std::size_t at = 0; next->type == "styp" && at < next->content.size(); at += brand.size()) {
      listed += next->content.substr(at).starts_with(brand) ? 1 : 0;
    }
    most = std::max(most, listed);
  }
  return most;
}

}  // namespace

bool has_filler(std::string_view segment) {
  return count_brand(segment, filler_brand) > 0;
}

int count_muted_tracks(std::string_view segment) {
  return count_brand(segment, muted_brand);
}

std::string marked_as_filler(std::string_view fragment, bool in_picture, int muted_tracks) {
  std::string out;
  append_box(out, "styp", [&] {
    out += "msdh";
    append_number(out, 0, 4);  // the brand's version
    out += "msdh";
    out += in_picture ? filler_brand : "";
    for (int track = 0; track < muted_tracks; ++track) {
      out += muted_brand;
    }
  });
  return out.append(fragment);
}

}  // namespace touchline::media
