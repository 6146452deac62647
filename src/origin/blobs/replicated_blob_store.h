// Bytes that must outlive any one origin machine. They go to every origin, and are safe once two have flushed
// them, so the slowest disk or a dead origin costs no time.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "cluster/map_view.h"
#include "origin/blobs/local_blob_store.h"
#include "origin/records.pb.h"
#include "rpc/transport.h"

namespace touchline::origin {

/// The extra time that large bytes are given: a second for each MiB.
constexpr millis time_to_move_ms(std::size_t bytes) {
  return static_cast<millis>(bytes >> 10);
}

class replicated_blob_store {
 public:
  replicated_blob_store(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                        local_blob_store& shelf);
  ~replicated_blob_store();

  /// `done` gets an empty error once the bytes are safe, and never runs before this returns.
  void secure(const blob& item, local_blob_store::write_callback done);
  /// From this origin or another; null if none has them. `done` may run before this returns.
  void read(const std::string& hash, local_blob_store::read_callback done);

 private:
  struct round;

  std::uint64_t begin_round(blob_message question);
  void ask_the_silent(std::uint64_t id);
  void on_message(node_id from, blob_message& message);
  void on_kept(std::uint64_t id, node_id from, const std::string& error);
  void on_found(std::uint64_t id, node_id from, std::string content);
  void end_round(std::uint64_t id, const shared_bytes& found = nullptr);
  [[nodiscard]] std::size_t copies_needed() const;

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  local_blob_store& shelf_;
  std::uint64_t last_round_;  // starts at random, so that an answer to an earlier process matches nothing
  std::map<std::uint64_t, std::unique_ptr<round>> rounds_;
};

}  // namespace touchline::origin
