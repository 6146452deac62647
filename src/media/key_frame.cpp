#include "media/key_frame.h"

#include <algorithm>
#include <array>

#include "media/boxes.h"
#include "media/cenc/subsamples.h"
#include "media/fmp4.h"
#include "media/fragment_builder.h"
#include "media/h264/slices.h"
#include "media/segment_template.h"
#include "media/unsupported.h"

namespace touchline::media {

std::string key_frame_of(std::string_view segment) {
  const fragments found = read_fragments(segment);
  require(!found.tracks.empty(), "it is not an fMP4 media segment");
  const track_samples& picture = *std::ranges::max_element(found.tracks, {}, [](const track_samples& each) {
    return std::pair(each.has_delta_frames, each.bytes);
  });
  const std::vector<std::string_view> samples = samples_of(segment, picture.track_id);
  require(picture.starts_with_key_frame && !samples.empty(), "it does not start with a key frame");
  std::string frame = build_fragment(
      found.first_sequence,
      std::array{sample_run{
          .track_id = picture.track_id,
          .decode_time = picture.decode_time,
          .duration = std::max<std::uint64_t>(picture.duration, 1),  // only its init may know
          .composition_offset = static_cast<std::int64_t>(picture.presentation_time - picture.decode_time),
          .samples = {samples.front()}}});
  const cenc::sample_table table = cenc::read_tables(segment)[picture.track_id];
  return table.empty() ? frame : cenc::add_tables(frame, std::array{cenc::sample_table(1, table.front())});
}

bool repeats_parameter_sets(std::string_view segment) {
  field_reader units(find_box(segment, {"mdat"}));
  for (std::uint32_t size = units.u32(); size != 0 && !units.rest().empty(); size = units.skip(size).u32()) {
    if (h264::type_of(units.rest()) == h264::nal_type::sps || h264::is_slice(units.rest())) {
      return !h264::is_slice(units.rest());
    }
  }
  return false;
}

}  // namespace touchline::media
