#include "overlay/hls/part_tags.h"

#include <fmt/format.h>

#include <algorithm>

namespace touchline::overlay {
namespace {

/// A player at the live edge is three parts behind it, and starts at a segment's first.
constexpr segment_number segments_with_parts = 3;

}  // namespace

bool is_low_latency(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  return !newest.parts().empty() && !newest.init_hash().empty() && newest.tracks().empty();
}

millis part_target_ms(const feed::match& match) {
  millis longest_ms = 0;
  const auto include = [&longest_ms](const std::shared_ptr<const feed::held_seal>& held) {
    for (const model::part& part : held->sealed.parts()) {
      longest_ms = std::max<millis>(longest_ms, part.duration_ms());
    }
  };
  std::ranges::for_each(match.seals, include);
  if (match.open_parts() > 0) {
    include(match.open);
  }
  return longest_ms;
}

void append_parts(std::string& text, const feed::match& match, const model::seal& sealed) {
  if (sealed.number() + segments_with_parts < match.next()) {
    return;
  }
  for (int index = 0; index < sealed.parts_size(); ++index) {
    fmt::format_to(std::back_inserter(text), "#EXT-X-PART:DURATION={:.3f},URI=\"{}.m4s?part={}\"{}\n",
                   sealed.parts(index).duration_ms() / 1000.0, sealed.number(), index,
                   index == 0 ? ",INDEPENDENT=YES" : "");
  }
}

void append_preload_hint(std::string& text, const feed::match& match) {
  fmt::format_to(std::back_inserter(text), "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}.m4s?part={}\"\n",
                 match.next(), match.open_parts());
}

bool lists_part(const feed::match& match, std::uint64_t number, std::uint64_t index) {
  if (number >= match.next()) {
    return number == match.next() && std::cmp_less(index, match.open_parts());
  }
  return number + 1 < match.next() || !is_low_latency(match) || match.open_parts() > 0 ||
         std::cmp_less(index, match.newest_seal().parts_size());
}

}  // namespace touchline::overlay
