// A match's impressions, as operators and auditors read them: totals, one session's runs, and every
// session's.
#pragma once

#include <optional>
#include <string>

#include "http/http_server.h"
#include "model/match.pb.h"
#include "sessions/session_store.h"

namespace touchline::admin {

struct impression_query {
  enum class subject : std::uint8_t { by_sponsor, by_stretch, one_session, all_sessions, audience };

  subject wants = subject::by_sponsor;
  session_id session;
  std::uint64_t cursor = 0;
  /// For `audience`, as in sessions::audience_query.
  std::optional<std::string> sponsor;
  std::vector<segment_number> cuts;
  /// The operator takes what is left of a match that has lost impressions.
  bool partial = false;
  /// For the totals of a match with the sponsor in the picture. It asks every shard.
  bool with_deliveries = true;
};

/// `resource` is what follows `impressions/` in the path. Answers 400 itself if it returns nothing.
std::optional<impression_query> read_impression_query(const http::request& request, std::string_view resource,
                                                      const http::response_handle& reply);

/// At `named_as_of_ms`, in cluster time, the name was known to be this match's. No answer is dated later.
/// `unproven_ms` is the cluster clock's.
void serve_impressions(sessions::accounts& accounts, const model::match_info& match, millis named_as_of_ms,
                       millis unproven_ms, const impression_query& query, const http::response_handle& reply);

}  // namespace touchline::admin
