// Any bytes can be taken for an HEVC init followed by a segment. They are refused, or else what is written
// from them reads back: the resized init with only its height changed, and each added slice as its picture's
// sibling.
#include "harness.h"
#include "media/hevc/configuration.h"
#include "media/hevc/slices.h"
#include "media/segment_template.h"
#include "media/slate.h"
#include "media/unsupported.h"
#include "media/video_track.h"

namespace {

namespace media = touchline::media;
namespace hevc = media::hevc;

/// Nothing if it is refused. A refusal anywhere else ends the fuzzer.
template <class Read>
auto unless_refused(const Read& read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const media::unsupported&) {
    return std::nullopt;
  }
}

void check_resizing(std::string_view init, std::string_view configuration,
                    const hevc::parameter_sets& before) {
  constexpr hevc::new_size size{.height = 768, .crop_bottom = 8, .level = 123};
  if (const auto resized = unless_refused([&] {
        return media::with_configuration(init, hevc::resize_configuration(configuration, size), 760);
      })) {
    const auto after = hevc::read_configuration(media::locate_video_track(*resized).configuration).front();
    const hevc::sequence_parameters& sps = after.sequence;
    require(sps.height == size.height && sps.crop[3] == size.crop_bottom && sps.level == size.level &&
            sps.visible_width() == before.sequence.visible_width() && sps.tools == before.sequence.tools &&
            after.picture.tools == before.picture.tools);
  }
}

void check_added(const std::string& sample, hevc::slice_header sibling, const hevc::parameter_sets& stream) {
  const std::vector<std::string_view> units = media::h264::split_sample(sample);
  require(units.size() == 1 && units[0].find(std::string_view("\0\0\1", 3)) == std::string_view::npos);
  hevc::slice_header added = hevc::read_slice_header(units[0], {&stream, 1});
  require(added.type == sibling.type && added.nal_header == sibling.nal_header &&
          added.identity.finish(false) == sibling.identity.finish(false) &&
          added.collocated.finish(false) == sibling.collocated.finish(false));
}

void check_slice(std::string_view nal, const hevc::parameter_sets& stream,
                 const hevc::written_rows& skipped) {
  const auto sibling = unless_refused([&] { return hevc::read_slice_header(nal, {&stream, 1}); });
  if (!sibling || sibling->dependent) {
    return;
  }
  require(sibling->bytes <= nal.size());
  std::string sample;
  if (sibling->type == hevc::slice_type::i) {
    hevc::append_intra_slice(sample, *sibling, stream, skipped.address, {30, "data"});
  } else {
    skipped.append(sample, *sibling, stream);
  }
  check_added(sample, *sibling, stream);
}

}  // namespace

void fuzz_one(std::string_view input) {
  const auto track = unless_refused([input] { return media::locate_video_track(input); });
  const auto streams =
      track ? unless_refused([&] { return hevc::read_configuration(track->configuration); }) : std::nullopt;
  if (!track || !streams) {
    return;
  }
  const hevc::parameter_sets& stream = streams->front();
  unless_refused([&] { return hevc::level_for(stream.sequence, 768); });
  unless_refused([input] { return media::slate_of(input, input); });
  check_resizing(input, track->configuration, stream);
  const std::uint32_t first_row = std::max(stream.sequence.rows(), 3U) - 3;
  const auto skipped = unless_refused([&] { return hevc::skipped_rows(stream, first_row); });
  using views = std::vector<std::string_view>;
  for (const std::string_view sample :
       unless_refused([&] { return media::samples_of(input, track->id); }).value_or(views())) {
    for (const std::string_view nal :
         unless_refused([sample] { return media::h264::split_sample(sample); }).value_or(views())) {
      if (hevc::is_slice(nal) && skipped) {
        check_slice(nal, stream, *skipped);
      }
    }
  }
}
