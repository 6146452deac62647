#include "sessions/edge_sessions.h"

#include "sessions/client/loop_server.h"
#include "sessions/edge_metrics.h"
#include "sessions/model/receipt_window.h"
#include "sessions/totals/accounts_reader.h"
#include "sessions/totals/totals_reporter.h"
#include "store/sqlite_disk.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

class edge_sessions_impl final : public edge_sessions {
 public:
  edge_sessions_impl(const session_context& context, util::mailbox& inbox, cluster::gossip& gossip,
                     std::unique_ptr<store::disk> disk, storage_limits limits)
      : context_(context),
        disk_(std::move(disk)),
        shards_(context.view),
        channel_(context, shards_, [&gossip](node_id peer) { return gossip.alive(peer); }),
        quorum_(context.clock, channel_, shards_),
        replicas_(closing_final_matches(context), shards_, channel_, quorum_, *disk_, limits),
        reporter_(replicas_, context.view, context.time, gossip, context.highest_match),
        accounts_(context, quorum_, reporter_.totals(), revocations_),
        loops_(context, inbox, channel_, shards_, quorum_, replicas_),
        timer_(context.clock) {
    metrics();
    reporter_.on_totals([this] { loops_.tell_totals(reporter_.totals()); });
    reporter_.on_report([this](wire::report& report) {
      for (const auto& [key, each] : accounts_.unlisted_revocations()) {
        *report.add_revoked_sessions() = each;
      }
      *report.mutable_revocations() = revocations_.unlisted();
      report.mutable_revocation_pages()->Assign(revocations_.unlisted_pages().begin(),
                                                revocations_.unlisted_pages().end());
      report.set_list_verdict(revocations_.verdict());
    });
    timer_.every(upkeep_ms, [this] {
      replicas_.tick();
      reporter_.tick();
      loops_.tell_silences();
    });
  }

  [[nodiscard]] bool ready() const override {
    const cluster::map_view& view = context_.view;
    const auto own_and_founding = [&](const cluster::shard_entry& entry) {
      return entry.founding() && entry.home() == view.self();
    };
    return view.map().shards_size() > 0 && view.node(view.self()).state() != cluster::dead &&
           view.map().awaited_revocations().empty() && replicas_.recovered() && replicas_.losses_recorded() &&
           std::ranges::none_of(view.map().shards(), own_and_founding);
  }

  [[nodiscard]] bool disk_failing() const override { return replicas_.disk_failing(); }

  cluster::keepalive_cargo* cargo() override { return &channel_; }

  loop_server& loops() override { return loops_; }
  accounts& impressions() override { return accounts_; }
  void copy_disk(std::filesystem::path file, std::function<void(const store::outcome&)> done) override {
    disk_->copy_to(std::move(file), std::move(done));
  }

 private:
  /// A shard that was planned after a match's bill holds no record that closes it.
  session_context closing_final_matches(session_context context) {
    context.receipts_closed = [this](match_id match) {
      return context_.receipts_closed(match) || reporter_.totals().is_final(match);
    };
    return context;
  }

  session_context context_;
  std::unique_ptr<store::disk> disk_;
  shard_table shards_;
  rpc_channel channel_;
  quorum_client quorum_;
  replica_server replicas_;
  totals_reporter reporter_;
  cluster::saved_revocations revocations_{context_.view, context_.revocations};
  accounts_reader accounts_;
  loop_server loops_;
  util::timer timer_;
};

store::file_owner claim_of(const cluster::data_owner& owner) {
  store::file_owner claim{owner.label(), {cluster::data_owner{owner.cluster_id}.label()}};
  if (owner.store == cluster::unnamed_store) {
    claim.inherits.insert("");
  }
  return claim;
}

}  // namespace

std::unique_ptr<edge_sessions> make_edge_sessions(const session_context& context, util::mailbox& inbox,
                                                  cluster::gossip& gossip, std::unique_ptr<store::disk> disk,
                                                  storage_limits limits) {
  return std::make_unique<edge_sessions_impl>(context, inbox, gossip, std::move(disk), limits);
}

std::unique_ptr<edge_sessions> make_edge_sessions(
    const cluster::node_context& node, cluster::gossip& gossip,
    std::function<const model::match_info*(match_id)> find_match) {
  const auto highest = [find_match, known = match_id{0}]() mutable {
    while (find_match(known + 1) != nullptr) {
      ++known;
    }
    return known;
  };
  const auto closed = [&time = node.time, find_match = std::move(find_match)](match_id id) {
    const model::match_info* match = find_match(id);
    return match != nullptr && receipts_closed(*match, time.proven_ms().value_or(0));
  };
  return make_edge_sessions({node.loop, node.peers, node.view, node.time, util::random_u64(), closed, highest,
                             cluster::open_revocations(node)},
                            node.loop, gossip,
                            store::make_sqlite_disk(node.loop, node.settings.data_dir / "ledger.db",
                                                    claim_of(node.settings.owner)));
}

}  // namespace touchline::sessions
