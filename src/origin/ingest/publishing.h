// The publishing half of an origin, put together. It has no sockets, threads or clock of its own.
#pragma once

#include <filesystem>

#include "origin/blobs/blob_repair.h"
#include "origin/ingest/publish_queue.h"
#include "origin/ingest/staged_sealer.h"
#include "origin/metadata/metadata_cache.h"

namespace touchline::origin {

/// How long after its end a match keeps its last five minutes and takes events.
constexpr millis retire_after_ms = 3'600'000;

struct publishing_workers {
  offload disk_writer;
  offload disk_reader;
  offload video;
  offload events;
  offload scouting;
};

class publishing {
 public:
  publishing(util::scheduler& clock, const cluster::cluster_clock& time, rpc::transport& peers,
             const cluster::map_view& view, etcd& store, const std::filesystem::path& data_dir,
             const publishing_workers& workers);

  [[nodiscard]] metadata_cache& feed() { return mirror_; }
  [[nodiscard]] publish_queue& requests() { return desk_; }
  /// It knows the feed as it is now, and has checked or fetched its own copy of every segment.
  [[nodiscard]] bool healthy() const { return mirror_.current() && repair_.swept_once(); }

 private:
  void tidy();

  const cluster::cluster_clock& time_;
  local_blob_store shelf_;
  replicated_blob_store blobs_;
  metadata_cache mirror_;
  blob_repair repair_;
  event_checkpointer scout_;
  publish_queue desk_;
  staged_sealer staged_sealer_;
  util::timer tidier_;
};

}  // namespace touchline::origin
