#include "media/subtitles/ass.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace touchline::media {

std::string without_drawings(std::string_view event, cue_list& list) {
  std::string out;
  bool in_tags = false;
  bool draws = false;
  for (; !event.empty(); event.remove_prefix(1)) {
    in_tags = in_tags || event.front() == '{';
    if (in_tags && event.size() > 2 && event.starts_with("\\p") && absl::ascii_isdigit(event[2])) {
      draws = event[2] != '0';
    }
    if (in_tags || !draws) {
      out += event.front();
    } else {
      list.left_out.insert("drawings in subtitles");
    }
    in_tags = in_tags && event.front() != '}';
  }
  return absl::StrReplaceAll(out, {{"\\h", " "}});
}

}  // namespace touchline::media
