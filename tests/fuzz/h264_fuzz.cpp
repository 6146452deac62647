// Any bytes can be taken for an H.264 init followed by a segment. They are refused, or else what is written
// from them reads back: the resized init with only its height changed, and each added slice as its picture's
// sibling.
#include "harness.h"
#include "media/fmp4.h"
#include "media/h264/avc_track.h"
#include "media/h264/slices.h"
#include "media/segment_template.h"
#include "media/slate.h"
#include "media/unsupported.h"

namespace {

namespace media = touchline::media;
namespace h264 = media::h264;

/// Nothing if it is refused. A refusal anywhere else ends the fuzzer.
template <class Read>
auto unless_refused(const Read& read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const media::unsupported&) {
    return std::nullopt;
  }
}

void check_resizing(std::string_view init, const h264::avc_track& track) {
  const h264::sequence_parameters& before = track.stream.sequence;
  constexpr std::uint32_t rows = 45;
  constexpr std::uint32_t crop_bottom = 8;
  if (const auto resized = unless_refused([init] { return h264::resize_init(init, rows, crop_bottom); })) {
    const h264::avc_track after = h264::read_avc_track(*resized);
    const h264::sequence_parameters& sequence = after.stream.sequence;
    require(after.id == track.id && after.pps == track.pps && sequence.rows == rows &&
            sequence.crop_bottom == crop_bottom && sequence.width() == before.width() &&
            sequence.level >= before.level && sequence.frames_a_second == before.frames_a_second);
  }
}

void check_slice(std::string_view nal, const h264::parameter_sets& stream) {
  unless_refused([&] { return h264::read_intra_data(nal, stream); });
  auto sibling = unless_refused([&] { return h264::read_slice_header(nal, stream); });
  if (!sibling) {
    return;
  }
  constexpr std::uint32_t first_macroblock = 77;
  std::string sample;
  h264::append_slice(sample, *sibling, stream.picture, first_macroblock,
                     h264::skip_data(h264::slice_type::p, 100));
  const std::vector<std::string_view> units = h264::split_sample(sample);
  require(units.size() == 1 && units[0].find(std::string_view("\0\0\1", 3)) == std::string_view::npos);
  h264::slice_header added = h264::read_slice_header(units[0], stream);
  require(added.first_macroblock == first_macroblock && added.type == sibling->type &&
          added.identity.finish(false) == sibling->identity.finish(false) &&
          added.marking.finish(false) == sibling->marking.finish(false));
}

}  // namespace

void fuzz_one(std::string_view input) {
  std::string escaped;
  h264::append_nal(escaped, input.substr(0, 256));
  require(h264::unescape(escaped.substr(4)) == input.substr(0, 256));

  unless_refused([input] { return media::slate_of(input, input); });

  const auto track = unless_refused([input] { return h264::read_avc_track(input); });
  if (!track) {
    return;
  }
  check_resizing(input, *track);
  using views = std::vector<std::string_view>;
  for (const std::string_view sample :
       unless_refused([&] { return media::samples_of(input, track->id); }).value_or(views())) {
    for (const std::string_view nal :
         unless_refused([sample] { return h264::split_sample(sample); }).value_or(views())) {
      if (h264::is_slice(nal)) {
        check_slice(nal, track->stream);
      }
    }
  }
}
