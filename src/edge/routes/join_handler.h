// A join, from the member's checked token to the session's URLs: a slot is reserved, and then the session is
// counted against the member's limit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "auth/member_token.h"
#include "edge/edge_context.h"
#include "model/types.h"
#include "overlay/input/catalogue.h"

namespace touchline::edge {

class long_timelines;

/// A stock player starts three segments behind the newest. Anything much older was never on this screen.
constexpr segment_number max_receipts_before_join = 5;

void refuse_ended(const http::response_handle& reply);

class join_handler {
 public:
  /// `timelines` may be null where no match has an archive.
  join_handler(const edge_context& edge, std::uint32_t max_sessions, long_timelines* timelines = nullptr);

  void join(const feed::match& match, const auth::member& member, std::string_view body,
            http::response_handle reply);

  [[nodiscard]] std::uint64_t joins() const { return std::llround(joined_.Value()); }
  [[nodiscard]] std::uint64_t joins_refused() const { return std::llround(refused_.Value()); }

 private:
  struct join_request {
    std::string match;
    auth::member member;
    std::string body;
    http::response_handle reply;
  };

  struct pending_join {
    session_claims claims;
    http::response_handle reply;
    std::uint32_t max_sessions = 0;  // of its member
    node_id machine = 0;
    millis standby_after_ms = 0;
  };

  void refer_elsewhere(const http::response_handle& reply, std::string_view cause, int retry_after_s = 1);
  void review(util::wait_id which);
  /// `confirmed` says that the feed has been confirmed since the request came.
  void choose(const join_request& asked, bool confirmed);
  void join_with(const feed::match& match, const auth::member& member, const overlay::parsed_choice& parsed,
                 http::response_handle reply);
  void place(const pending_join& join);
  void admit(const pending_join& join);
  void conclude(pending_join join, const sessions::admission_result& result);
  void welcome(const pending_join& join, const feed::match& match, segment_number start);
  void count_out(member_id member);
  void refuse_too_many(const pending_join& join);

  edge_context edge_;
  std::uint32_t max_sessions_;
  long_timelines* timelines_;
  /// Joins that hold a slot, or are looking for one, and have not been counted yet.
  absl::flat_hash_map<member_id, std::uint32_t> in_flight_;
  /// Joins that depend on other machines, which cannot answer if this site has been cut off.
  util::wait_list<http::response_handle> unanswered_;
  prometheus::Counter& joined_;
  prometheus::Counter& refused_;
  prometheus::Counter& over_limit_;
  prometheus::Counter& ended_;
};

}  // namespace touchline::edge
