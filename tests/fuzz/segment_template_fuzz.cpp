// Any bytes are refused, or come out as a segment with the same timing, in which one track's samples have
// grown by their gaps and the other tracks' are untouched.
#include <algorithm>

#include "harness.h"
#include "media/fmp4.h"
#include "media/segment_template.h"
#include "media/unsupported.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  constexpr std::uint32_t rewritten_id = 1;
  const std::string gap = "gap";
  std::vector<std::string> expected;
  std::vector<media::segment_template::buffers> gaps;
  std::string filled;
  try {
    const media::segment_template segment(
        input, rewritten_id, [&](std::string_view sample, std::string& out) {
          const bool gap_follows = (sample.back() & 1) != 0;
          out.append(sample).append("+");
          expected.push_back(std::string(sample) + "+" + (gap_follows ? gap : ""));
          gaps.resize(gaps.size() + (gap_follows ? 1 : 0), {touchline::share(gap)});
          return gap_follows;
        });
    for (const touchline::shared_bytes& buffer : segment.fill(gaps)) {
      filled += *buffer;
    }
  } catch (const media::unsupported&) {
    return;
  }
  require(std::ranges::equal(media::samples_of(filled, rewritten_id), expected));
  require(media::samples_of(filled, rewritten_id + 1) == media::samples_of(input, rewritten_id + 1));
  const auto timing = [](const media::track_samples& each) {
    return std::tuple(each.track_id, each.decode_time, each.duration, each.samples);
  };
  const auto before = media::read_fragments(input).tracks;
  require(before.empty() ||
          std::ranges::equal(media::read_fragments(filled).tracks, before, {}, timing, timing));
}
