// When a response that shows one version of a viewer's preferences goes out of date. Only a newer version
// makes it so. That was confirmed after the last lease with the old one began, and must show 4 s later.
#pragma once

#include "edge/edge_context.h"

namespace touchline::edge {

constexpr millis change_shown_within_ms = 4000;

/// For http::response::expires_ms.
class response_expiry {
 public:
  /// The session's lease holds that version at `now_ms`. A download that keeps up with the video, which lasts
  /// `duration_ms`, never expires.
  response_expiry(const edge_context& edge, const viewer_slot& viewer, std::uint64_t version, millis now_ms,
                  millis duration_ms);

  millis operator()();

 private:
  void extend(sessions::lease_id lease, millis now_ms);

  const edge_context* edge_;
  session_id session_;
  std::uint64_t version_;
  millis expires_ms_;  // if it has been replaced
  bool replaced_ = false;
};

}  // namespace touchline::edge
