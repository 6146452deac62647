// Errands to the replicas that need no lease: one session, one or two round trips.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "model/types.h"
#include "sessions/client/quorum_client.h"
#include "sessions/model/record.h"
#include "sessions/session_context.h"

namespace touchline::sessions {

/// The methods are those of `session_store` and `accounts`.
class session_client {
 public:
  session_client(const session_context& context, quorum_client& quorum);

  void read(const session_claims& session, std::function<void(std::optional<preferences>)> done);
  void change(const session_claims& session, combination choice,
              std::function<void(std::optional<preferences>)> done);
  void record(const session_claims& session, const std::vector<impression>& seen,
              std::function<void(bool)> done);
  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done);

 private:
  void write(const session_claims& session, const sessions::record& update, std::function<void(bool)> done);
  std::uint64_t next_version(const session_id& session, std::uint64_t highest_read);

  util::scheduler& clock_;
  quorum_client& quorum_;
  node_id self_;
  std::uint64_t random_;
  /// The last tick given to each session lately, so that this node never gives one twice.
  absl::flat_hash_map<session_id, std::uint64_t> issued_;
  std::uint64_t pruned_tick_ = 0;
};

}  // namespace touchline::sessions
