// An edge's whole part in the feed, free of sockets, clocks and disks.
// Whichever machine first gets something from outside the site passes it on to the rest.
#pragma once

#include <prometheus/counter.h>

#include <array>

#include "feed/archive/archive_reader.h"
#include "feed/blobs/blob_fetcher.h"
#include "feed/origin/origin_clock_sync.h"
#include "feed/subscriber/catch_up.h"
#include "feed/subscriber/edge_feed.h"
#include "feed/subscriber/feed_state_notifier.h"
#include "model/types.h"

namespace touchline::feed {

constexpr std::size_t default_cache_bytes = std::size_t{64} << 20;

class feed_subscriber : public edge_feed {
 public:
  /// `incarnation` must differ at each start.
  feed_subscriber(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view,
                  cluster::cluster_clock& time, std::uint64_t incarnation,
                  std::size_t cache_bytes = default_cache_bytes);

  [[nodiscard]] bool current() const override { return beats_.current(); }
  [[nodiscard]] std::optional<millis> confirmed_ms() const override { return beats_.confirmed_ms(); }
  [[nodiscard]] const match* find(match_id id) const override { return replica_.find(id); }
  [[nodiscard]] const match* find(std::string_view name) const override { return replica_.find(name); }
  [[nodiscard]] shared_bytes held(std::string_view hash) const override;
  [[nodiscard]] archive_reader* archive() override { return &archive_; }
  void fetch(std::string_view hash, std::function<void(shared_bytes)> done) override;
  void fetch_ahead(std::string_view hash, std::function<void(shared_bytes)> done) override;
  void watch(std::function<void(const match&)> on_change) override;

  [[nodiscard]] feed_times times() const override {
    return {beats_.current_until_ms(), beats_.in_touch_until_ms(), beats_.confirmed_ms()};
  }
  std::set<match_id> take_touched() override { return replica_.take_touched(); }
  void watch_input(std::function<void()> on_input) override {
    input_watchers_.push_back(std::move(on_input));
  }

  [[nodiscard]] bool cut_off() const override { return beats_.cut_off(); }
  void watch_feed(std::function<void()> on_change) override { notifier_.watch(std::move(on_change)); }

  void tell_site(cluster::topic about, std::string bytes) override;
  void on_site_message(cluster::topic about, cluster::gossip_handler handler) override;
  void tell_origins(cluster::topic about, std::string bytes) override;
  void on_broadcast(cluster::topic about, cluster::gossip_handler handler) override;
  void follow_panic(std::function<bool()> panicking) override { beats_.follow_panic(std::move(panicking)); }
  void follow_verdicts(std::function<bool(node_id)> is_slow) override {
    beats_.follow_verdicts(std::move(is_slow));
  }
  void tell_stranded_sites(std::function<std::string()> keys_note) override {
    beats_.tell_stranded_sites(std::move(keys_note));
  }
  [[nodiscard]] bool alive(node_id site_peer) const override { return beats_.alive(site_peer); }

 protected:
  match_replica& matches() { return replica_; }

 private:
  void receive(node_id from, wire::packet& packet);
  void take(node_id from, wire::packet& packet);
  /// Caches the part that the update brings, or the base that it completes. Null if it does neither.
  shared_bytes take_parts(node_id from, wire::update& update);
  void replace_corrupt(node_id from, const std::string& hash);
  void forward(std::vector<node_id> site_peers, wire::packet& packet);
  [[nodiscard]] std::vector<node_id> live_site_peers() const;
  void report_changes();
  void do_upkeep();

  util::scheduler& clock_;
  rpc::transport& peers_;
  cluster::map_view& view_;
  const cluster::cluster_clock& time_;
  blob_cache blobs_;
  match_replica replica_{clock_, time_, blobs_};
  heartbeats beats_;
  feed_state_notifier notifier_{clock_, beats_};
  catch_up catch_up_{clock_, peers_, view_, replica_, beats_};
  blob_fetcher fetcher_{clock_, peers_, blobs_, beats_};
  archive_reader archive_{clock_, peers_, view_, *this, replica_, blobs_, fetcher_};
  update_builder updates_{peers_, view_, replica_, [this](std::string_view hash, auto done) {
                            fetcher_.fetch(hash, std::move(done));
                          }};
  std::vector<std::function<void(const match&)>> watchers_;
  std::vector<std::function<void()>> input_watchers_;
  std::array<prometheus::Counter*, 3> bases_received_;  // by peer_kind
  prometheus::Counter& corrupt_blobs_ = util::counter(
      "touchline_corrupt_blobs_received_total", "Segments, parts, inits and logos that failed their hash.");
  prometheus::Gauge& cache_bytes_ =
      util::gauge("touchline_base_cache_bytes", "Base segments kept in memory.");
  prometheus::Gauge& clock_error_ = clock_error_gauge();
  util::timer upkeep_{clock_};
};

}  // namespace touchline::feed
