// The publishing half of an origin, put together. It has no sockets, threads or clock of its own.
#pragma once

#include <filesystem>

#include "origin/blobs/blob_repair.h"
#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/abandonment_monitor.h"
#include "origin/ingest/uploads/staged_sealer.h"
#include "origin/metadata/metadata_cache.h"

namespace touchline::origin {

/// How long after its end a match keeps its last five minutes and takes events.
constexpr millis retire_after_ms = 3'600'000;

struct publishing_workers {
  offload disk_writer;
  offload disk_reader;
  offload video;
  offload events;
  offload checkpoints;
  offload verifier;  // may run several jobs at once
};

class publishing {
 public:
  publishing(util::scheduler& clock, const cluster::cluster_clock& time, rpc::transport& peers,
             const cluster::map_view& view, etcd& store, const std::filesystem::path& data_dir,
             const publishing_workers& workers, origin_services services = {});

  [[nodiscard]] metadata_cache& feed() { return metadata_; }
  [[nodiscard]] publish_queue& requests() { return queue_; }
  [[nodiscard]] local_blob_store& own_blobs() { return local_store_; }
  /// It knows the feed as it is now, and has checked or fetched its own copy of every segment that can be
  /// had.
  [[nodiscard]] bool healthy() const { return metadata_.current() && repair_.has_caught_up(); }
  [[nodiscard]] const lack_counts& lacking_files() const { return repair_.lacking(); }
  [[nodiscard]] bool verifies_too_slowly() const { return verifications_.is_behind(); }
  [[nodiscard]] bool disk_failing() const { return local_store_.failing(); }

 private:
  void retire_ended_matches();

  const cluster::cluster_clock& time_;
  local_blob_store local_store_;
  replicated_blob_store blobs_;
  metadata_cache metadata_;
  blob_repair repair_;
  event_checkpointer checkpointer_;
  match_admission admission_;
  verification_queue verifications_;
  publish_queue queue_;
  staged_sealer staged_sealer_;
  abandonment_monitor abandonment_monitor_{queue_};
  util::timer retirement_timer_;
};

}  // namespace touchline::origin
