// Brings this origin's disk in line with the feed: it checks or fetches every blob that is still needed, so
// that a second machine may be lost after a first, and deletes the rest.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "origin/blobs/replicated_blob_store.h"
#include "util/metrics.h"

namespace touchline::origin {

class blob_repair {
 public:
  /// The hashes that the feed refers to, or nothing while this origin cannot be sure of them.
  using needed_blobs_query = std::function<std::optional<std::set<std::string>>()>;

  blob_repair(util::scheduler& clock, local_blob_store& local_store, replicated_blob_store& store,
              needed_blobs_query wanted);

  /// Every needed blob has been tried for at least once since the start.
  [[nodiscard]] bool swept_once() const { return swept_once_; }

 private:
  void sweep();
  void fetch_more();
  void on_read(const std::string& hash, const shared_bytes& bytes);
  void one_done();

  local_blob_store& local_store_;
  replicated_blob_store& store_;
  needed_blobs_query wanted_;
  millis pause_ms_ = 0;  // after the present sweep
  std::vector<std::string> to_fetch_;
  std::size_t in_flight_ = 0;
  bool swept_once_ = false;
  util::timer next_step_;
  prometheus::Gauge& missing_files_ =
      util::gauge("touchline_origin_missing_files", "Needed segments that are not on this origin's disk");
  prometheus::Counter& repairs_ = util::counter("touchline_origin_repairs_total",
                                                "Segments that this origin lacked and has stored again");
};

}  // namespace touchline::origin
