// Notices when a shard has lost impressions that a majority of its replicas had flushed, which takes the loss
// of more disks than the fault model allows.
//
// A shard's rows count only what a majority has flushed, so a row that was begun after another had
// arrived never counts less. A loss is declared when such a row is short, and rows have been for some time.
#pragma once

#include <map>
#include <vector>

#include "cluster/map.pb.h"
#include "sessions/model/quorum.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

/// Far more than nodes' cluster times differ by.
constexpr millis confirm_loss_after_ms = 2000;

class loss_detector {
 public:
  /// Compares a statement with what is `held` of its shard, and returns the losses that it confirms.
  std::vector<cluster::loss> check(shard_id shard, const monotonic_totals& held,
                                   const wire::statement& statement);

 private:
  std::map<std::pair<shard_id, match_id>, millis> short_since_ms_;
};

using loss_list = google::protobuf::RepeatedPtrField<cluster::loss>;

/// False if the list already says as much.
bool record_loss(loss_list& losses, const cluster::loss& loss);

/// As accounts::lost.
std::optional<std::uint64_t> impressions_lost(const loss_list& losses, match_id match,
                                              std::optional<shard_id> shard);
/// Of all matches.
std::uint64_t impressions_lost(const loss_list& losses);

}  // namespace touchline::sessions
