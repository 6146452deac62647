// When a response that shows one version of a viewer's preferences goes out of date. A change that the lease
// does not know of was confirmed after the lease began, so that is 4 s after the last lease with that
// version.
#pragma once

#include "edge/edge_context.h"

namespace touchline::edge {

constexpr millis change_shown_within_ms = 4000;

/// For http::response::expires_ms.
class response_expiry {
 public:
  /// The session's lease holds that version at `now_ms`.
  response_expiry(const edge_context& edge, const viewer_slot& viewer, std::uint64_t version, millis now_ms);

  millis operator()();

 private:
  void extend(sessions::lease_id lease, millis now_ms);

  const edge_context* edge_;
  session_id session_;
  std::uint64_t version_;
  millis expires_ms_ = 0;
};

}  // namespace touchline::edge
