// Nothing on a disk shows that it has gone back in time. So every edge and origin keeps on its own disk how
// far etcd had got, as of about 2 s ago. Nothing waits for that.
//
// A revision alone would prove nothing once new writes had passed it. But every origin begins by writing a
// *start* with a random id, and does so again after each outage. So a history that has been begun again has a
// start where the lost one had none. A witness can therefore tell that writes were lost, however late it
// returns. Origins announce only the latest starts, so one that is later than those keeps its history until
// an origin has looked up the earlier ones for it.
#pragma once

#include <filesystem>
#include <map>

#include "cluster/gossip.h"
#include "cluster/node_context.h"
#include "cluster/witness.pb.h"
#include "io/loop.h"
#include "util/scheduler.h"

namespace touchline::cluster {

constexpr millis witness_period_ms = 1000;

/// Neither can have grown out of the other.
bool have_diverged(const store_history& one, const store_history& other);

/// Its revision, and its last start.
store_history end_of(const store_history& history);
/// `seen` ends before the first start of `read`, so have_diverged() cannot tell.
bool is_late(const store_history& seen, const store_history& read);

class witness {
 public:
  witness(io::loop& loop, const std::filesystem::path& folder, const std::string& cluster_id);

  /// Takes what an origin has just read from etcd. These may come out of order.
  void hear(const testimony& read);
  void note_ledger_stamps(const std::map<node_id, std::uint64_t>& highest);
  /// Its `saw_loss` lasts until the node has run for an hour.
  [[nodiscard]] const testimony& seen() const { return seen_; }

 private:
  void note_loss();
  void save();

  std::filesystem::path file_;
  bool has_left_a_store_;
  testimony seen_;
  bool unsaved_ = false;
  bool saving_ = false;  // or pausing after that
  bool failing_ = false;
  util::timer pause_;
  util::timer loss_shown_;
  io::workers thread_;
};

/// Hears the origins, and tells them what it has seen.
class edge_witness {
 public:
  edge_witness(const node_context& node, gossip& origins);

 private:
  witness witness_;
  util::timer reports_;
};

}  // namespace touchline::cluster
