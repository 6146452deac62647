// The session store's metrics at an edge. The first call registers them all, so that every series exists
// before its first event.
#pragma once

#include "util/metrics.h"

namespace touchline::sessions {

struct edge_metrics {
  prometheus::Gauge& shards =
      util::gauge("touchline_ledger_shards", "Shards that this machine keeps or is taking on.");
  prometheus::Gauge& shards_recovering =
      util::gauge("touchline_ledger_shards_recovering", "Shards in which this machine does not vote yet.");
  prometheus::Counter& recoveries = util::counter("touchline_ledger_recoveries_total",
                                                  "Shards caught up with, after a start or a handover.");
  prometheus::Counter& repair_bytes =
      util::counter("touchline_ledger_repair_bytes_total", "Bytes of records fetched from other replicas.");
  prometheus::Counter& lapsed_rounds =
      util::counter("touchline_ledger_lapsed_rounds_total",
                    "Rounds sent after the leases of a shard's viewers had lapsed.");
  prometheus::Counter& late_changes = dropped_changes("late");
  prometheus::Counter& superseded_changes = dropped_changes("superseded");
  prometheus::Gauge& pending_deliveries =
      util::summed_gauge("touchline_ledger_pending_deliveries",
                         "Writes for `delivered` that this machine has yet to store. A drain waits for 0.");

  prometheus::Gauge& open_partitions =
      util::gauge("touchline_ledger_open_books", "Partitions (one match of one shard) held in memory.");
  prometheus::Counter& compactions =
      util::counter("touchline_ledger_checkpoints_total", "Compactions of the write-ahead log.");
  prometheus::Histogram& flush_time =
      util::latency_histogram("touchline_ledger_flush_seconds", "Time taken by each group commit.");
  prometheus::Counter& disk_failed = disk_errors("failed");
  prometheus::Counter& disk_damaged = disk_errors("damaged");
  prometheus::Counter& disk_slow = disk_errors("slow");
  prometheus::Gauge& disk_behind = util::gauge("touchline_ledger_disk_behind",
                                               "1 while this replica confirms nothing because of its disk.");

 private:
  static prometheus::Counter& dropped_changes(const std::string& reason) {
    return util::counter("touchline_preference_changes_dropped_total",
                         "Preference changes that were dropped because they might have undone a later one.",
                         {{"reason", reason}});
  }
  static prometheus::Counter& disk_errors(const std::string& kind) {
    return util::counter("touchline_ledger_disk_errors_total", "Disk operations that went wrong.",
                         {{"kind", kind}});
  }
};

inline edge_metrics& metrics() {
  thread_local edge_metrics all;
  return all;
}

}  // namespace touchline::sessions
