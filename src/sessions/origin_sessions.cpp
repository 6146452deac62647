#include "sessions/origin_sessions.h"

#include <algorithm>

#include "sessions/client/session_client.h"
#include "sessions/replica/handover_planner.h"
#include "sessions/totals/interval_survey.h"
#include "sessions/totals/totals_aggregator.h"
#include "util/bytes.h"
#include "util/metrics.h"

namespace touchline::sessions {
namespace {

constexpr millis announce_period_ms = 400;

class assembled_origin_ledger final : public origin_sessions {
 public:
  assembled_origin_ledger(const session_context& world, cluster::broadcaster& board)
      : world_(world),
        board_(board),
        shards_(world.view),
        box_(world.clock, world.peers, shards_, world.random),
        caller_(world.clock, box_, shards_),
        clerk_(world, caller_),
        timer_(world.clock) {
    board_.on_report(cluster::topic::ledger,
                     [this](node_id from, std::string_view bytes) { hear(from, bytes); });
    timer_.every(announce_period_ms, [this] { announce(); });
  }

  bool revise(cluster::cluster_map& next) override {
    static auto& handovers = util::gauge("touchline_ledger_handovers", "Shards that are changing keepers.");
    const bool changed = planner_.revise(next, world_.clock.now_ms());
    handovers.Set(static_cast<double>(
        std::ranges::count_if(next.shards(), [](const auto& entry) { return !entry.successors().empty(); })));
    return changed;
  }

  [[nodiscard]] std::optional<totals> totals_of(match_id match) const override {
    return accountant_.totals().totals_of(match, world_.clock.wall_ms());
  }

  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done) override {
    clerk_.runs_of(match, session, std::move(done));
  }

  void stretches_of(match_id match, std::function<void(std::optional<stretch_table>)> done) override {
    // Before the first map, shard 0 is asked in vain, which is the right answer.
    survey_stretches(caller_, std::max(1, world_.view.map().shards_size()), match, std::move(done));
  }

 private:
  void hear(node_id from, std::string_view bytes) {
    wire::report report;
    if (!report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return;
    }
    accountant_.take(report, world_.clock.wall_ms());
    for (const auto& [shard, term] : report.ready_terms()) {
      planner_.note_ready(shard, term, from, world_.clock.now_ms());
    }
  }

  void announce() {
    const wire::bulletin bulletin =
        accountant_.publish(world_.view.map().shards_size(), world_.clock.wall_ms());
    board_.announce(cluster::topic::ledger, bulletin.SerializeAsString());
  }

  session_context world_;
  cluster::broadcaster& board_;
  shard_table shards_;
  rpc_channel box_;
  quorum_client caller_;
  session_client clerk_;
  totals_aggregator accountant_;
  handover_planner planner_;
  util::timer timer_;
};

}  // namespace

std::unique_ptr<origin_sessions> make_origin_ledger(const session_context& world,
                                                    cluster::broadcaster& board) {
  return std::make_unique<assembled_origin_ledger>(world, board);
}

std::unique_ptr<origin_sessions> make_origin_ledger(const cluster::node_context& node,
                                                    cluster::broadcaster& board) {
  return make_origin_ledger({node.loop, node.peers, node.view, util::random_u64()}, board);
}

bool handed_over(const cluster::cluster_map& map, node_id node) {
  return std::ranges::none_of(map.shards(), [node](const auto& entry) { return is_member(entry, node); });
}

}  // namespace touchline::sessions
