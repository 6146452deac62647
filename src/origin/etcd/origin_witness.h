// An origin's part in cluster/witness.h. It tells the edges how far etcd has got, and is a witness itself.
// It also gathers what the edges have seen: for the operator, and for an etcd member on this machine that has
// been told to trust its disk. In return it keeps how far the edges' disks have got.
#pragma once

#include <map>
#include <optional>

#include "cluster/witness.h"
#include "origin/etcd/etcd_store.h"
#include "sessions/origin_sessions.h"

namespace touchline::origin {

class origin_witness {
 public:
  origin_witness(const cluster::node_context& node, etcd_store& store, cluster::broadcaster& edges,
                 sessions::origin_sessions& ledger);

  /// Empty unless a node has lately found that etcd lost writes.
  [[nodiscard]] std::string problem() const;

 private:
  struct report {
    cluster::testimony seen;
    millis at_ms = 0;
  };

  void read_history();
  /// The ends of a few histories that the last read could not check.
  [[nodiscard]] std::vector<cluster::store_history> late_histories() const;
  void on_history(const outcome& result, const std::vector<cluster::store_history>& late);
  void read_log_ends();
  void announce();
  [[nodiscard]] bool has_heard_edges();
  void answer_members();

  const cluster::node_context& node_;
  etcd_store& store_;
  cluster::broadcaster& edges_;
  sessions::origin_sessions& ledger_;
  cluster::witness own_;
  cluster::testimony read_;  // in this round
  cluster::store_history last_history_;
  std::map<node_id, report> reports_;
  std::optional<millis> first_heard_ms_;
  bool reading_ = false;
  http::http_client http_;
  util::timer rounds_;
  prometheus::Gauge& lost_ = util::gauge("touchline_etcd_lost_writes",
                                         "1 for an hour after any node has found that etcd lost writes.");
};

}  // namespace touchline::origin
