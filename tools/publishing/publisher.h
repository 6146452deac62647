// Plays a match into the origins as an encoder and an event feed would: each on its own schedule, neither
// waiting for the other, and every request repeated, at another origin too, until one confirms it.
// It creates the match, or carries on from where an earlier publisher stopped.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "http/http_client.h"
#include "io/loop.h"
#include "model/match.pb.h"
#include "model/types.h"
#include "publishing/origin_client.h"
#include "publishing/sources.h"

namespace touchline::publishing {

struct publisher_options {
  std::vector<std::string> origins;  // http://host:port
  std::string operator_token;        // empty: the match must exist already
  credential_source publisher;
  std::string match;
  model::catalogue choices;
  bool any_catalogue = false;  // whether a match that exists may have another
  /// A segment is sent this long after the events stamped at its own time; negative: before them.
  millis feed_lead_ms = 3000;
  /// How many to send. Without it, until the video runs out or finish() is called.
  std::optional<segment_number> segments;
  /// Above 1 needs `segments`: the match's clock then starts in the past, so that no stamp is in the future.
  double speed = 1;
  /// The least time from a segment's own time to its PUT. Events are delayed too, to keep the lead.
  millis min_video_delay_ms = 0;
  /// Above 1, a segment whose bytes mark parts is sent in up to this many, spread over its duration.
  std::uint32_t parts = 1;
  bool end_match = true;  // after the last segment
  http::http_client_options http;
};

/// Each is optional, and runs at the moment that it names: read the loop's clock for the time.
struct publisher_observer {
  /// The match exists. The first segment follows at once.
  std::function<void(segment_number next_segment, std::uint64_t next_seq)> started;
  /// Just before the first PUT of a segment. `backlog`: it was held back by stall_video.
  std::function<void(segment_number number, millis own_time_ms, bool backlog)> segment_sending;
  /// Just before each part of a segment that is sent in parts.
  std::function<void(segment_number number, bool backlog)> part_sending;
  /// The origins closed it with only its first parts. segment_confirmed follows.
  std::function<void(segment_number number, std::uint32_t parts_kept)> segment_closed_short;
  /// A ladder's is confirmed once it is sealed, which may be after the next has begun.
  std::function<void(segment_number number)> segment_confirmed;
  /// Just before the first POST of these events. Each event is told once, in feed order.
  std::function<void(std::span<const overlay::event> events)> events_sending;
  std::function<void(std::uint64_t stored_through)> events_confirmed;
  /// Runs once, last. `error` is empty unless an origin refused something for good.
  std::function<void(const std::string& error)> finished;
};

class publisher {
 public:
  /// Starts when the loop runs. The sources must outlive it.
  publisher(io::loop& owner, publisher_options options, video_source& video, event_source& events,
            publisher_observer observer);
  ~publisher();

  /// While stalled nothing is sent; afterwards, all that was held back.
  void stall_video(bool stalled);
  void stall_events(bool stalled);
  /// Sends what is already due and nothing more, then ends the match if the options say so.
  void finish();

 private:
  class state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::publishing
