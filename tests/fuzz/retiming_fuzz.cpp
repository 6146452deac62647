// Any bytes can be read as a format and be retimed. A segment that is only shifted keeps its samples.
#include <array>

#include "harness.h"
#include "media/fmp4.h"
#include "media/init_format.h"
#include "media/retiming.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  for (const media::stream_format& stream : media::read_format(input).streams) {
    require(stream.timescale != 0);
  }
  std::array<touchline::model::retiming, 1> moved;
  moved[0].set_track_id(1);
  moved[0].set_shift(std::int64_t{1} << 40);
  const auto before = media::read_fragments(input).tracks;
  const auto after = media::read_fragments(media::retime(input, moved, 90'000)).tracks;
  for (std::size_t index = 0; index < before.size(); ++index) {
    require(index < after.size() && after[index].samples == before[index].samples &&
            after[index].decode_time - before[index].decode_time ==
                (before[index].track_id == 1 ? 1ULL << 40 : 0));
  }
  moved[0].set_frame_duration(1024);
  moved[0].set_aac_channels(2);
  for (const int lead : {-2048, 2048}) {
    moved[0].set_lead(lead);
    media::retime(input, moved, 90'000);
  }
}
