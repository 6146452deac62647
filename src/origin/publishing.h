// The publishing half of an origin, put together. It has no sockets, threads or clock of its own.
#pragma once

#include <filesystem>

#include "origin/blob_repair.h"
#include "origin/desk.h"
#include "origin/mirror.h"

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
  publishing(base::scheduler& clock, net::transport& peers, const cluster::map_view& view, etcd& store,
             const std::filesystem::path& data_dir, const publishing_workers& workers);

  [[nodiscard]] mirror& feed() { return mirror_; }
  [[nodiscard]] desk& requests() { return desk_; }
  /// It knows the feed as it is now, and has checked or fetched its own copy of every segment.
  [[nodiscard]] bool healthy() const { return mirror_.current() && repair_.swept_once(); }

 private:
  void tidy();

  base::scheduler& clock_;
  etcd& store_;
  blob_shelf shelf_;
  blob_store blobs_;
  mirror mirror_;
  blob_repair repair_;
  scout scout_;
  desk desk_;
  revision seen_at_last_tidy_ = 0;
  base::timer tidier_;
};

}  // namespace touchline::origin
