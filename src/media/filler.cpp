#include "media/filler.h"

#include "media/box_writer.h"

namespace touchline::media {
namespace {

constexpr std::string_view filler_brand = "slat";

}  // namespace

bool has_filler(std::string_view segment) {
  while (const auto next = take_box(segment)) {
    for (std::size_t at = 0; next->type == "styp" && at < next->content.size(); at += filler_brand.size()) {
      if (next->content.substr(at).starts_with(filler_brand)) {
        return true;
      }
    }
  }
  return false;
}

std::string marked_as_filler(std::string_view fragment) {
  std::string out;
  append_box(out, "styp", [&out] {
    out += "msdh";
    append_number(out, 0, 4);  // the brand's version
    out += "msdh";
    out += filler_brand;
  });
  return out.append(fragment);
}

}  // namespace touchline::media
