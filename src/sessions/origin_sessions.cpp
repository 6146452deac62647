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

class origin_sessions_impl final : public origin_sessions {
 public:
  origin_sessions_impl(const session_context& context, cluster::broadcaster& broadcaster)
      : context_(context),
        broadcaster_(broadcaster),
        shards_(context.view),
        channel_(context.clock, context.peers, shards_, context.random),
        quorum_(context.clock, channel_, shards_),
        client_(quorum_),
        timer_(context.clock) {
    broadcaster_.on_report(cluster::topic::ledger,
                           [this](node_id from, std::string_view bytes) { hear(from, bytes); });
    timer_.every(announce_period_ms, [this] { announce(); });
  }

  bool revise(cluster::cluster_map& next) override {
    static auto& handovers = util::gauge("touchline_ledger_handovers", "Shards that are changing keepers.");
    const bool changed = planner_.revise(next, context_.clock.now_ms());
    handovers.Set(static_cast<double>(
        std::ranges::count_if(next.shards(), [](const auto& entry) { return !entry.successors().empty(); })));
    return changed;
  }

  [[nodiscard]] std::optional<totals> totals_of(match_id match) const override {
    return aggregator_.totals().totals_of(match, context_.clock.wall_ms());
  }

  void runs_of(match_id match, session_id session,
               std::function<void(std::optional<std::vector<impression_run>>)> done) override {
    client_.runs_of(match, session, std::move(done));
  }

  void stretches_of(match_id match, std::function<void(std::optional<stretch_table>)> done) override {
    // Before the first map, shard 0 is asked in vain, which is the right answer.
    survey_stretches(quorum_, std::max(1, context_.view.map().shards_size()), match, std::move(done));
  }

 private:
  void hear(node_id from, std::string_view bytes) {
    wire::report report;
    if (!report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return;
    }
    aggregator_.take(report, context_.clock.wall_ms());
    for (const auto& [shard, term] : report.ready_terms()) {
      planner_.note_ready(shard, term, from, context_.clock.now_ms());
    }
  }

  void announce() {
    const wire::bulletin bulletin =
        aggregator_.publish(context_.view.map().shards_size(), context_.clock.wall_ms());
    broadcaster_.announce(cluster::topic::ledger, bulletin.SerializeAsString());
  }

  session_context context_;
  cluster::broadcaster& broadcaster_;
  shard_table shards_;
  rpc_channel channel_;
  quorum_client quorum_;
  session_client client_;
  totals_aggregator aggregator_;
  handover_planner planner_;
  util::timer timer_;
};

}  // namespace

std::unique_ptr<origin_sessions> make_origin_sessions(const session_context& context,
                                                      cluster::broadcaster& broadcaster) {
  return std::make_unique<origin_sessions_impl>(context, broadcaster);
}

std::unique_ptr<origin_sessions> make_origin_sessions(const cluster::node_context& node,
                                                      cluster::broadcaster& broadcaster) {
  return make_origin_sessions({node.loop, node.peers, node.view, util::random_u64()}, broadcaster);
}

bool handed_over(const cluster::cluster_map& map, node_id node) {
  return std::ranges::none_of(map.shards(), [node](const auto& entry) { return is_member(entry, node); });
}

}  // namespace touchline::sessions
