#include "ingest/splice_queue.h"

#include <algorithm>

namespace touchline::ingest {

void splice_queue::add(const std::vector<media::splice>& splices, millis picture_ms) {
  for (media::splice each : splices) {
    each.set_time_ms(picture_ms + each.time_ms());
    media::add_splice(pending_, each);
  }
}

// A box cannot be dated before the output's first frame, so of a break that began earlier it gives the rest.
std::string splice_queue::take_boxes(const segment_times& segment) {
  std::string boxes;
  for (media::splice each : pending_) {
    const millis missed_ms = std::max<millis>(segment.zero_ms - each.time_ms(), 0);
    const millis rest_ms = std::max<millis>(each.duration_ms() - missed_ms, 0);
    if (each.time_ms() < segment.end_ms && (each.duration_ms() == 0 || rest_ms > 0)) {
      each.set_time_ms(each.time_ms() + missed_ms - segment.zero_ms);
      each.set_duration_ms(static_cast<std::uint32_t>(rest_ms));
      boxes += media::write_cue_box(each);
    }
  }
  std::erase_if(pending_,
                [&segment](const media::splice& each) { return each.time_ms() < segment.start_ms; });
  return boxes;
}

}  // namespace touchline::ingest
