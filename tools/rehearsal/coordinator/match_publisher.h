// Publishes the scenario's match, and tells the workers what each segment must be.
#pragma once

#include <functional>
#include <string>

#include "model/types.h"
#include "publishing/publisher.h"
#include "rehearsal/checker/feed_log.h"
#include "rehearsal/coordinator/coordinator_context.h"
#include "rehearsal/coordinator/ladder_video.h"

namespace touchline::rehearsal {

class match_publisher {
 public:
  /// `on_started` runs when the first timed segment is confirmed, and `feed_ended` last, with an error or
  /// empty text. Without a `ladder` it sends stand-in bytes.
  match_publisher(coordinator_context& context, ladder_video* ladder, std::function<void()> on_started,
                  std::function<void(const std::string&)> feed_ended);

  publishing::publisher& publisher() { return publisher_; }
  void score_goal() { events_.add_goal(); }

 private:
  publishing::publisher_observer observer(std::function<void(const std::string&)> feed_ended);
  void segment_sending(segment_number number, millis own_time_ms, bool backlog);
  void part_sending(segment_number number, bool backlog);
  /// `parts_kept` is 0 unless it closed short.
  void describe_video(wire::segment& published, std::uint32_t parts_kept) const;
  void segment_closed_short(segment_number number, std::uint32_t parts_kept);
  void segment_confirmed(segment_number number);
  void events_sending(std::span<const overlay::event> events);

  coordinator_context& context_;
  ladder_video* ladder_;
  std::function<void()> on_started_;
  feed_log log_;
  std::vector<millis> parts_sent_ms_;  // of the segment that is being sent
  publishing::synthetic_video video_;
  publishing::match_generator events_;
  publishing::publisher publisher_;
};

}  // namespace touchline::rehearsal
