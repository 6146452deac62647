// Keeps the shards that name this machine, and answers for them.
// It refuses a request from an older term than its own. While it recovers it merges all else but viewers'
// fresh receipts, and it votes only when it counts. A lease waits at most a moment for the disk.
#pragma once

#include <map>

#include "sessions/replica/copy_counter.h"
#include "sessions/replica/presence_log.h"
#include "sessions/replica/shard_replica.h"
#include "sessions/storage/beacon_store.h"

namespace touchline::sessions {

class replica_server {
 public:
  replica_server(const session_context& node, shard_table& shards, rpc_channel& channel,
                 quorum_client& quorum, store::disk& disk, storage_limits limits);

  [[nodiscard]] const replica_context& context() const { return context_; }
  [[nodiscard]] const std::map<shard_id, shard_replica>& replicas() const { return replicas_; }
  /// The disk has been read, and every replica that has a vote has recovered.
  [[nodiscard]] bool recovered() const;
  /// The map says what each shard here may have lost, so a match that begins now is not blamed for it.
  [[nodiscard]] bool losses_recorded() const;
  [[nodiscard]] bool disk_failing() const { return partitions_.wal().has_gap(); }

  /// Runs when a replica has gone, or has stopped counting.
  void on_loss(std::function<void(shard_id)> handler) { on_loss_ = std::move(handler); }
  /// Runs when a member's repair round says that it reports the shard's totals.
  void on_reporter(std::function<void(shard_id, node_id)> handler) { on_reporter_ = std::move(handler); }

  /// `date` gives the cluster time before which this replica of a shard holds every confirmed write, or 0.
  void ask_date(std::function<millis(shard_id)> date) { date_of_ = std::move(date); }

  /// `send` gets each query about presence with its reply, so that it can add what this machine's viewers
  /// show.
  void send_presence_by(std::function<void(node_id, const wire::batch&, wire::reply)> send) {
    send_presence_ = std::move(send);
  }

  /// The highest version of the session that is reserved here; 0 if none is known.
  [[nodiscard]] std::uint64_t highest_version(const session_claims& session);

  /// With the highest that an origin has had from this machine (storage/ledger_stamp.h).
  void compare_stamp(std::uint64_t witnessed);

  /// Call it several times a second.
  void tick();

 private:
  void erase_deleted_matches();
  void start();
  void restart();
  void reconcile(shard_id shard);
  void handle(node_id from, const wire::request& request);
  [[nodiscard]] wire::reply vote_on(const wire::request& request) const;
  void merge(node_id from, const wire::request& request, bool counts);
  [[nodiscard]] bool admit_reservation(node_id from, const wire::request& request, bool counts);
  void take_beacons(node_id from, const wire::request& request);
  void compare(node_id from, const wire::request& request, bool counts);

  shard_table& shards_;
  partition_store partitions_;
  beacon_store beacons_;
  replica_context context_;
  std::function<bool(match_id)> receipts_closed_;
  millis recover_after_ms_;
  std::uint64_t incarnation_;
  presence_log presence_{context_.clock};
  copy_counter copies_{context_.clock};
  std::map<shard_id, shard_replica> replicas_;
  std::function<millis(shard_id)> date_of_;
  std::function<void(node_id, const wire::batch&, wire::reply)> send_presence_;
  std::function<void(shard_id)> on_loss_;
  std::function<void(shard_id, node_id)> on_reporter_;
};

}  // namespace touchline::sessions
