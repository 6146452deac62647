// An encoder and a data provider, who repeat each request at one origin after another, and remember what they
// sent. Events are stamped out of order, and about as late as the video, so they race each seal.
#pragma once

#include "end_to_end/whole_cluster.h"

namespace touchline::testing {

class broadcast {
 public:
  static constexpr std::string_view match = "final";

  struct segment {
    millis time_ms = 0;
    std::string bytes;
    std::size_t events_confirmed = 0;  // when it was first sent
    std::optional<millis> confirmed_ms;
  };
  struct event {
    millis time_ms = 0;
    bool is_goal = false;
  };

  /// Creates the match, and begins.
  explicit broadcast(whole_cluster& servers);
  /// Ends the match in place of the next segment.
  void finish() { finishing_ = true; }

  [[nodiscard]] const std::vector<segment>& segments() const { return segments_; }
  [[nodiscard]] const std::vector<event>& events() const { return events_; }

 private:
  struct request {
    std::string_view verb;
    std::string path;
    std::string body;
    std::string headers;
  };

  void persist(const request& sent, node_id origin, const std::function<void()>& confirmed);
  void send_segment(millis time_ms);
  void send_event();

  whole_cluster& servers_;
  util::scheduler& clock_ = servers_.clients();
  std::vector<segment> segments_;
  std::vector<event> events_;
  std::size_t events_confirmed_ = 0;
  node_id last_origin_ = 0;  // to have confirmed anything
  bool finishing_ = false;
};

}  // namespace touchline::testing
