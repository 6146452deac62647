// Brings this origin's disk in line with the feed: it checks or fetches every blob that is still needed, so
// that a second machine may be lost after a first, and deletes the rest.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "origin/blobs/replicated_blob_store.h"
#include "rpc/fetch_window.h"
#include "util/metrics.h"

namespace touchline::origin {

class blob_repair {
 public:
  /// The hashes that the feed refers to, or nothing while this origin cannot be sure of them.
  using needed_blobs_query = std::function<std::optional<std::set<std::string>>()>;

  blob_repair(util::scheduler& clock, local_blob_store& local_store, replicated_blob_store& store,
              needed_blobs_query wanted);

  /// Since the start, there has been a time when it had every needed blob that could be had.
  [[nodiscard]] bool has_caught_up() const { return caught_up_; }
  /// As the last sweep left them.
  [[nodiscard]] const lack_counts& lacking() const { return lacking_; }

 private:
  void sweep();
  void fetch_more();
  void on_read(const std::string& hash, const shared_bytes& bytes, lack why);
  void one_done(const std::string& hash, lack why);
  void end_sweep();

  local_blob_store& local_store_;
  replicated_blob_store& store_;
  needed_blobs_query wanted_;
  millis pause_ms_ = 0;  // after the present sweep
  std::vector<std::string> to_fetch_;
  rpc::fetch_window window_{repair_window_bytes};
  std::map<std::string, lack> unmended_;  // by the present sweep
  lack_counts lacking_;
  bool caught_up_ = false;
  util::timer next_step_;
  prometheus::Gauge& missing_files_ = util::gauge(
      "touchline_origin_missing_files", "Needed segments that this origin has yet to check or fetch");
  prometheus::Gauge& lost_files_ =
      util::gauge("touchline_origin_lost_files", "Needed segments that every origin lacks");
  prometheus::Counter& repairs_ = util::counter("touchline_origin_repairs_total",
                                                "Segments that this origin lacked and has stored again");
};

}  // namespace touchline::origin
