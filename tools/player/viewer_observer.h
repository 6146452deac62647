// All that happens to a viewer, for whoever shows it or checks it. Times are Unix ms by the local clock.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/types.h"
#include "player/viewer_segment.h"

namespace touchline::player {

/// A 200 to a segment request. Its views are valid during the call only.
struct delivery {
  segment_number number = 0;  // the one asked for
  std::string_view origin;
  millis wanted_ms = 0;  // when the player first wanted it, or stopped stalling
  millis sent_ms = 0;    // when the request that got it left
  millis received_ms = 0;
  std::optional<millis> arrived_ms;  // Touchline-Arrived, by the node's clock
  std::optional<segment_parts> parts;
  std::optional<viewer_box> box;
  std::optional<std::int64_t> track;  // Touchline-Track: the one that the edge chose to send
  bool from_cdn = false;              // its video did. A stock player then has no `box`.
  std::string_view redirected_ads;    // Touchline-Ads, which then names them
  /// If it was streamed. `parts` is then the last of these, and `box` the one that ended the stream.
  std::span<const segment_parts> streamed;

  /// All that came, in order.
  [[nodiscard]] std::span<const segment_parts> pieces() const {
    return streamed.empty() && parts ? std::span(&*parts, 1) : streamed;
  }
};

/// The segments that a media playlist lists.
struct playlist_span {
  segment_number first = 0;
  segment_number end = 0;  // one past the last
  bool ended = false;
};

/// Whether asking again, here or elsewhere, would get the same answer.
constexpr bool is_final_refusal(int status) {
  return status / 100 == 4 && status != 404 && status != 408 && status != 409 && status != 429;
}

class viewer_observer {
 public:
  virtual ~viewer_observer() = default;

  /// The origin (http://host:port) at which to make this attempt to join, counted from 0.
  virtual std::string join_origin(unsigned attempt) = 0;
  /// The round trip to emulate between this viewer and that origin.
  virtual millis round_trip_ms(std::string_view /*origin*/) { return 0; }
  /// The viewer starts to join: at first, and again each time that it has waited out a refusal.
  virtual void join_began() {}
  virtual void joined(std::string_view session, std::string_view origin, segment_number next) = 0;
  /// `status` is 0 if there was no answer. The viewer tries again, unless the refusal is final or a 404.
  virtual void join_failed(int status, std::string_view detail) = 0;
  virtual void delivered(const delivery& response) = 0;
  /// Any other outcome of a request for a segment or a playlist. After a final refusal it asks no more.
  virtual void undelivered(segment_number number, int status, std::string_view origin) = 0;

  virtual void listed(const playlist_span& /*span*/, millis /*sent_ms*/, std::string_view /*origin*/) {}
  /// A receipt is leaving for the first time. Numbers rise.
  virtual void acknowledged(segment_number /*number*/, std::string_view /*sponsor*/) {}
  /// Once for each acknowledged number.
  virtual void confirmed(segment_number /*number*/) {}
  /// A node confirmed a number that this viewer never acknowledged.
  virtual void confirmed_unacknowledged(segment_number /*number*/) {}
  /// A preference change or an acknowledgement got a final refusal, and is not repeated.
  virtual void write_refused(int /*status*/, std::string_view /*detail*/) {}

  /// It opens a connection for a join, a segment or a playlist.
  virtual void connecting() {}
  /// The CDN did not give a segment, which is asked of the edge again. `status` is 0 if there was no answer.
  virtual void cdn_failed(int /*status*/) {}
  virtual void hedged(std::string_view /*origin*/) {}
  virtual void told_to_stay(std::string_view /*origin*/) {}
  /// Its own machine answered a request that had been hedged.
  virtual void false_alarm() {}
};

}  // namespace touchline::player
