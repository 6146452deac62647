#include "sessions/edge_sessions.h"

#include "sessions/client/lease_table.h"
#include "sessions/client/session_client.h"
#include "sessions/model/shard_layout.h"
#include "sessions/totals/totals_reporter.h"
#include "store/sqlite_disk.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

constexpr millis tick_ms = 100;

class assembled_edge_ledger final : public edge_sessions {
 public:
  assembled_edge_ledger(const session_context& world, cluster::gossip& gossip,
                        std::unique_ptr<store::disk> disk, storage_limits limits)
      : world_(world),
        disk_(std::move(disk)),
        shards_(world.view),
        box_(world.clock, world.peers, shards_, world.random),
        caller_(world.clock, box_, shards_),
        leases_(world.clock, caller_, bursts_),
        clerk_(world, caller_),
        keeper_(world.clock, world.view, shards_, box_, caller_, *disk_, limits),
        reporter_(keeper_, gossip),
        timer_(world.clock) {
    timer_.every(tick_ms, [this] {
      keeper_.tick(bursts_.busy(world_.clock.now_ms()));
      reporter_.tick();
    });
  }

  [[nodiscard]] bool ready() const override {
    const cluster::map_view& view = world_.view;
    return view.map().shards_size() > 0 && view.node(view.self()).state() != cluster::dead &&
           keeper_.recovered() && !is_awaited(view.map(), view.self());
  }

  lease_id attach(const session_claims& session, bool just_joined) override {
    return leases_.attach(session, just_joined);
  }
  void detach(lease_id lease) override { leases_.detach(lease); }
  [[nodiscard]] std::optional<preferences> leased(lease_id lease, millis now_ms) const override {
    return leases_.leased(lease, now_ms);
  }
  [[nodiscard]] preferences last_known(lease_id lease) const override { return leases_.last_known(lease); }
  void prefetch(lease_id lease) const override { leases_.prefetch(lease); }
  void refresh(lease_id lease, std::function<void(bool)> done) override {
    leases_.refresh(lease, std::move(done));
  }
  void on_change(std::function<void(lease_id)> handler) override { leases_.on_change(std::move(handler)); }
  void acknowledge(lease_id lease, impression seen) override { leases_.acknowledge(lease, seen); }
  void take_confirmed(lease_id lease, std::vector<segment_number>& out) override {
    leases_.take_confirmed(lease, out);
  }
  void burst_started() override {
    bursts_.burst_started(world_.clock.now_ms());
    reporter_.burst_started();
  }

  void change(const session_claims& session, combination choice,
              std::function<void(std::optional<preferences>)> done) override {
    clerk_.change(session, choice, std::move(done));
  }
  void read(const session_claims& session, std::function<void(std::optional<preferences>)> done) override {
    clerk_.read(session, std::move(done));
  }
  void record(const session_claims& session, std::vector<impression> seen,
              std::function<void(bool)> done) override {
    clerk_.record(session, seen, std::move(done));
  }

  [[nodiscard]] std::optional<totals> totals_of(match_id match) const override {
    return reporter_.totals_of(match);
  }
  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done) override {
    clerk_.runs_of(match, session, std::move(done));
  }

 private:
  session_context world_;
  std::unique_ptr<store::disk> disk_;
  cadence bursts_;
  shard_table shards_;
  rpc_channel box_;
  quorum_client caller_;
  lease_table leases_;
  session_client clerk_;
  replica_server keeper_;
  totals_reporter reporter_;
  util::timer timer_;
};

}  // namespace

std::unique_ptr<edge_sessions> make_edge_ledger(const session_context& world, cluster::gossip& gossip,
                                                std::unique_ptr<store::disk> disk, storage_limits limits) {
  return std::make_unique<assembled_edge_ledger>(world, gossip, std::move(disk), limits);
}

std::unique_ptr<edge_sessions> make_edge_ledger(const cluster::node_context& node, cluster::gossip& gossip) {
  return make_edge_ledger({node.loop, node.peers, node.view, util::random_u64()}, gossip,
                          store::make_sqlite_disk(node.loop, node.settings.data_dir / "ledger.db"));
}

}  // namespace touchline::sessions
