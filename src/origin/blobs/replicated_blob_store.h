// Bytes that must outlive whatever etcd outlives, a region included (cluster/regions.h). They go to every
// origin, and are safe once a majority have flushed them, so the slowest disk or a dead origin costs no time.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/map_view.h"
#include "origin/blobs/lack.h"
#include "origin/blobs/local_blob_store.h"
#include "origin/records.pb.h"
#include "rpc/call.h"

namespace touchline::origin {

/// The extra time that large bytes are given: a second for each MiB.
constexpr millis time_to_move_ms(std::size_t bytes) {
  return static_cast<millis>(bytes >> 10);
}

class replicated_blob_store {
 public:
  using search_callback = std::function<void(const shared_bytes&, lack)>;

  replicated_blob_store(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                        local_blob_store& local_store);

  /// `done` gets an empty error once the bytes are safe, and never runs before this returns.
  void secure(const blob& item, local_blob_store::write_callback done);
  /// From this origin or another; null if none has them. `done` may run before this returns.
  void read(const std::string& hash, local_blob_store::read_callback done);
  /// The same for work that can wait: the others are asked in turn, so that only one sends the bytes.
  void search(const std::string& hash, search_callback done) { search(hash, 1, std::move(done)); }

 private:
  struct pending_write {
    std::optional<rpc::call> call;
    bool writing_locally = true;
    std::size_t copies = 0;
    std::string refusals;
    local_blob_store::write_callback done;
  };
  struct pending_read {
    std::optional<rpc::call> call;
    std::string hash;
    search_callback done;
  };

  [[nodiscard]] std::vector<node_id> other_origins() const;
  [[nodiscard]] rpc::call_options call_for(const blob_message& request, millis timeout_ms) const;
  void search(const std::string& hash, std::size_t fanout, search_callback done);
  void read_from_others(const std::string& hash, std::size_t fanout, search_callback done);
  /// As far as the answers so far show.
  [[nodiscard]] lack lack_of(const pending_read& read) const;
  void on_message(node_id from, blob_message& message);
  void on_kept(std::uint64_t id, node_id from, const std::string& error);
  void on_found(std::uint64_t id, node_id from, std::string content);
  void end_write(std::uint64_t id);
  [[nodiscard]] std::size_t copies_needed() const;

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  local_blob_store& local_store_;
  rpc::call_table<pending_write> writes_;
  rpc::call_table<pending_read> reads_;
  std::size_t last_blob_bytes_ = 0;  // the best guess at the size of one that is read
};

}  // namespace touchline::origin
