// When a response that shows one version of a viewer's preferences goes out of date. A newer version can have
// been confirmed at any time since the replicas were last asked, and must show 4 s later. So a response lasts
// for as long as they go on confirming its version, however slow its download, and no longer.
#pragma once

#include <memory>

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
  void follow(sessions::lease_id lease);
  /// For a viewer whose slot or lease has been given up in the middle of the download.
  void ask_replicas();

  const edge_context* edge_;
  session_id session_;
  match_id match_;
  std::uint64_t version_;
  millis expires_ms_;
  std::shared_ptr<millis> read_expires_ms_;  // by what ask_replicas() has learnt
};

}  // namespace touchline::edge
