#include "transcoder/picture_digest.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <fmt/format.h>

#include <algorithm>

#include "util/bytes.h"

namespace touchline::ingest {
namespace {

constexpr const char* key = "touchline.digest";
/// One line of each row of macroblocks.
constexpr int line_step = 16;

}  // namespace

void attach_digest(AVFrame& decoded) {
  const auto line_bytes = static_cast<std::size_t>(
      std::max(av_image_get_linesize(static_cast<AVPixelFormat>(decoded.format), decoded.width, 0), 0));
  std::uint64_t digest = 0;
  for (std::ptrdiff_t line = 0; line < decoded.height; line += line_step) {
    const auto* bytes = reinterpret_cast<const char*>(decoded.data[0] + (line * decoded.linesize[0]));
    digest = util::stable_hash({bytes, line_bytes}, digest);
  }
  av::check(av_dict_set(&decoded.metadata, key, fmt::format("{:016x}", digest).c_str(), 0), "mark a picture");
}

std::string_view digest_of(const AVFrame& filtered) {
  const AVDictionaryEntry* entry = av_dict_get(filtered.metadata, key, nullptr, 0);
  return entry == nullptr ? "" : entry->value;
}

}  // namespace touchline::ingest
