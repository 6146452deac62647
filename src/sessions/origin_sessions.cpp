#include "sessions/origin_sessions.h"

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "cluster/revocations.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/replica/handover_planner.h"
#include "sessions/totals/accounts_reader.h"
#include "sessions/totals/bill_writer.h"
#include "sessions/totals/match_census.h"
#include "sessions/totals/totals_aggregator.h"
#include "util/bytes.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::sessions {
namespace {

/// Edges report at least every 1.4 s.
constexpr millis report_lifetime_ms = 5000;

struct origin_metrics {
  prometheus::Gauge& handovers =
      util::gauge("touchline_ledger_handovers", "Shards that are changing replicas.");
  prometheus::Gauge& lag =
      util::gauge("touchline_impressions_lag_seconds",
                  "The age of the oldest shard's totals. Infinite until all have reported.");
  prometheus::Gauge& lost = util::gauge(
      "touchline_impressions_lost", "Impressions known to have been lost with every copy of their shard.");
  prometheus::Gauge& losses = util::gauge(
      "touchline_ledger_losses", "How often a shard has lost, or may have lost, impressions of a match.");
};

class origin_sessions_impl final : public origin_sessions {
 public:
  origin_sessions_impl(const session_context& context, cluster::broadcaster& broadcaster)
      : context_(context),
        broadcaster_(broadcaster),
        shards_(context.view),
        channel_(context, shards_),
        quorum_(context.clock, channel_, shards_),
        aggregator_([this](const cluster::loss& loss) { on_loss(loss); }),
        accounts_(context, quorum_, aggregator_.totals(), revocations_),
        timer_(context.clock) {
    broadcaster_.on_report(cluster::topic::sessions,
                           [this](node_id from, std::string_view bytes) { on_report(from, bytes); });
    const auto drop_erased = [this] { aggregator_.drop(erased_matches(context_.view.map())); };
    context.view.watch(drop_erased);
    drop_erased();
    timer_.every(broadcast_period_ms, [this] { broadcast(); });
    update_metrics();
  }

  accounts& impressions() override { return accounts_; }

  bool revise(cluster::cluster_map& next) override {
    const bool retaken = retake_lost_entries(next);
    const bool planned = planner_.revise(next, context_.clock.now_ms());
    const bool erased = record_erasures(next);
    const bool emptied = record_emptied_shards(next);
    const bool revoked = record_revoked_sessions(next);
    const bool restored = revocations_.restore_into(next, context_.clock.now_ms());
    return record_losses(next) || restored || revoked || emptied || erased || planned || retaken;
  }

  [[nodiscard]] bool is_intact(shard_id shard, node_id machine) const override {
    const auto found = disks_.find(machine);
    return found != disks_.end() && context_.clock.now_ms() - found->second.heard_ms <= report_lifetime_ms &&
           std::ranges::count(found->second.intact_shards, shard) > 0;
  }

  /// No match is made without it, so a new store has the edges' revocations before anybody can join.
  std::optional<match_id> highest_match() override {
    const std::optional<match_id> highest = census_.highest(context_.view.map());
    return context_.clock.now_ms() < collecting_until_ms_ ? std::nullopt : highest;
  }

  std::shared_ptr<void> write_bill(match_id match, std::uint32_t number, bool with_deliveries,
                                   std::function<void(const totals&)> done) override {
    return sessions::write_bill(quorum_, match, {number, accounts_.shard_count({}), with_deliveries},
                                aggregator_.totals().as_of_ms(match), std::move(done));
  }

  [[nodiscard]] std::map<node_id, std::uint64_t> ledger_stamps() const override {
    std::map<node_id, std::uint64_t> highest;
    for (const auto& [edge, disk] : disks_) {
      highest[edge] = disk.highest_stamp;
    }
    return highest;
  }

  void expect_stamp(node_id edge, std::uint64_t stamp) override {
    disks_[edge].highest_stamp = std::max(disks_[edge].highest_stamp, stamp);
  }

  void set_final(match_id match, const totals& stored) override {
    aggregator_.set_final(match, stored, context_.time.now_ms().value_or(0));
  }

  void expect_at_least(match_id match, std::uint64_t total, millis seen_ms) override {
    aggregator_.expect_at_least(match, total, seen_ms);
  }

  void set_played(std::vector<match_id> matches) override { played_ = std::move(matches); }

  void erase(match_id match) override { erased_.insert(match); }

 private:
  struct disk_report {
    millis heard_ms = 0;
    std::vector<shard_id> intact_shards;
    std::uint64_t stamp = 0;
    std::uint64_t highest_stamp = 0;
  };

  /// Only etcd makes entries, so a newer one at a replica is either on its way here, and `next` will not be
  /// stored, or is one that etcd has lost.
  bool retake_lost_entries(cluster::cluster_map& next) const {
    bool changed = false;
    for (int shard = 0; shard < next.shards_size(); ++shard) {
      if (const cluster::shard_entry* known = shards_.find(shard);
          known != nullptr && known->term() > next.shards(shard).term()) {
        *next.mutable_shards(shard) = *known;
        changed = true;
      }
    }
    return changed;
  }

  bool record_erasures(cluster::cluster_map& next) {
    erased_.insert(next.erased_matches().begin(), next.erased_matches().end());
    if (std::ssize(erased_) == next.erased_matches_size()) {
      return false;
    }
    next.mutable_erased_matches()->Assign(erased_.begin(), erased_.end());
    auto& losses = *next.mutable_losses();
    const auto is_erased = [this](const cluster::loss& loss) { return erased_.contains(loss.match()); };
    losses.erase(std::remove_if(losses.begin(), losses.end(), is_erased), losses.end());
    return true;
  }

  bool record_emptied_shards(cluster::cluster_map& next) const {
    bool changed = false;
    for (const auto& [shard, mark] : emptied_marks_) {
      if (!played_ || std::cmp_greater_equal(shard, next.shards_size()) || is_recorded(next, shard, mark)) {
        continue;
      }
      next.mutable_emptied_epochs()->Resize(next.shards_size(), 0);
      next.set_emptied_epochs(static_cast<int>(shard), std::max(mark, next.epoch()));
      changed = true;
      for (const match_id match : *played_) {
        cluster::loss loss;
        loss.set_shard(shard);
        loss.set_match(match);
        record_loss(*next.mutable_losses(), loss);
      }
    }
    return changed;
  }

  bool record_revoked_sessions(cluster::cluster_map& next) {
    const monotonic_totals& counted = aggregator_.totals();
    auto& listed = *next.mutable_revoked_sessions();
    const auto over = std::remove_if(listed.begin(), listed.end(), [&](const auto& each) {
      return counted.is_final(each.match()) || counted.dropped(each.match());
    });
    bool changed = over != listed.end();
    listed.erase(over, listed.end());
    for (const auto& [key, each] : accounts_.unlisted_revocations()) {
      changed |= cluster::add_revoked(next, each);
    }
    return changed;
  }

  bool record_losses(cluster::cluster_map& next) const {
    bool changed = false;
    for (const cluster::loss& loss : noticed_) {
      changed |= !erased_.contains(loss.match()) && record_loss(*next.mutable_losses(), loss);
    }
    return changed;
  }

  void on_report(node_id from, std::string_view bytes) {
    wire::report report;
    if (!report.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return;
    }
    census_.take(report);
    if (!report.revocation_pages().empty()) {
      collecting_until_ms_ = context_.clock.now_ms() + report_lifetime_ms;
    }
    // The stamp of an earlier process is kept, and announced, until the edge has checked it.
    const std::uint64_t known = disks_[from].highest_stamp;
    const bool is_checked = known == 0 || known >= report.first_own_stamp() ||
                            std::ranges::count(report.checked_stamps(), known) > 0;
    const std::uint64_t highest_stamp = is_checked ? std::max(known, report.ledger_stamp()) : known;
    disks_[from] = {context_.clock.now_ms(),
                    {report.intact_shards().begin(), report.intact_shards().end()},
                    report.ledger_stamp(),
                    highest_stamp};
    planner_.note_learned(from, {report.learned_shards().begin(), report.learned_shards().end()});
    const auto is_known = [this](node_id node) { return context_.view.knows(node); };
    for (const auto& [shard, entry] : report.newer_entries()) {
      if (is_known(entry.home()) && std::ranges::all_of(members_of(entry), is_known)) {
        shards_.adopt(shard, entry);
      }
    }
    for (const auto& [shard, term] : report.ready_terms()) {
      planner_.note_ready(shard, term, from, context_.clock.now_ms());
    }
    for (const cluster::revoked_session& each : report.revoked_sessions()) {
      accounts_.note_revoked(each);
    }
    if (report.shard_count() > 0) {
      revocations_.hear(from, report.revocations(), report.revocation_pages(), report.list_verdict());
    }
    hold_back_emptied_shards(report);
    if (const std::optional<millis> now_ms = context_.time.now_ms()) {
      aggregator_.take(report, *now_ms);
    }
  }

  /// Their rows date nothing until the map says what may be missing from them.
  void hold_back_emptied_shards(wire::report& report) {
    auto& shards = *report.mutable_shards();
    for (auto each = shards.begin(); each != shards.end();) {
      const std::uint64_t mark = each->second.emptied_mark();
      if (is_recorded(context_.view.map(), each->first, mark)) {
        ++each;
        continue;
      }
      if (std::uint64_t& highest = emptied_marks_[each->first]; mark > highest) {
        highest = mark;
        log::error("a shard has lost most of its disks, and may have lost confirmed writes",
                   {{"shard", each->first}});
      }
      each = shards.erase(each);
    }
  }

  void on_loss(const cluster::loss& loss) {
    const auto known = impressions_lost(context_.view.map().losses(), loss.match(), std::nullopt);
    if ((loss.has_shard() || known < loss.impressions()) && record_loss(noticed_, loss)) {
      log::error("impressions were lost with every copy of their shard",
                 {{"shard", loss.has_shard() ? std::to_string(loss.shard()) : "unknown"},
                  {"match_id", loss.match()},
                  {"at_least", loss.impressions()}});
    }
  }

  void broadcast() {
    const cluster::cluster_map& map = context_.view.map();
    // Until it has heard which matches are final, its totals would show those as open.
    if (const std::optional<millis> now_ms = context_.time.now_ms(); now_ms && played_) {
      for (const cluster::loss& loss : map.losses()) {
        aggregator_.withdraw(loss.match(), *now_ms);
      }
      wire::broadcast news = aggregator_.publish(map.shards_size(), *now_ms);
      // Edges that have yet to report are told too. Replicas that went back together must learn of it
      // together, or the first would recover from the rest.
      for (const auto& [edge, disk] : disks_) {
        if (disk.stamp == 0 || disk.stamp != disk.highest_stamp) {
          (*news.mutable_ledger_stamps())[edge] = disk.highest_stamp;
        }
      }
      broadcaster_.announce(cluster::topic::sessions, news.SerializeAsString());
    }
    update_metrics();
  }

  void update_metrics() const {
    const cluster::cluster_map& map = context_.view.map();
    metrics_.handovers.Set(static_cast<double>(
        std::ranges::count_if(map.shards(), [](const auto& entry) { return !entry.successors().empty(); })));
    const std::optional<millis> now_ms = context_.time.now_ms();
    const millis as_of_ms = aggregator_.totals().newest_ms();
    metrics_.lag.Set(now_ms && as_of_ms > 0 ? static_cast<double>(*now_ms - as_of_ms) / 1000
                                            : std::numeric_limits<double>::infinity());
    metrics_.losses.Set(map.losses_size());
    metrics_.lost.Set(static_cast<double>(impressions_lost(map.losses())));
  }

  session_context context_;
  cluster::broadcaster& broadcaster_;
  origin_metrics metrics_;
  shard_table shards_;
  rpc_channel channel_;
  quorum_client quorum_;
  totals_aggregator aggregator_;
  cluster::saved_revocations revocations_{context_.view, context_.revocations};
  accounts_reader accounts_;
  handover_planner planner_;
  match_census census_;
  std::map<node_id, disk_report> disks_;
  std::optional<millis> collecting_until_ms_;  // an edge has pages of revocations that its map lacks
  loss_list noticed_;                          // by this origin
  std::set<match_id> erased_;
  std::map<shard_id, std::uint64_t> emptied_marks_;
  std::optional<std::vector<match_id>> played_;
  util::timer timer_;
};

}  // namespace

std::unique_ptr<origin_sessions> make_origin_sessions(const session_context& context,
                                                      cluster::broadcaster& broadcaster) {
  return std::make_unique<origin_sessions_impl>(context, broadcaster);
}

std::unique_ptr<origin_sessions> make_origin_sessions(const cluster::node_context& node,
                                                      cluster::broadcaster& broadcaster) {
  return make_origin_sessions({.clock = node.loop,
                               .peers = node.peers,
                               .view = node.view,
                               .time = node.time,
                               .random = util::random_u64(),
                               .revocations = cluster::open_revocations(node)},
                              broadcaster);
}

bool handed_over(const cluster::cluster_map& map, node_id node) {
  return std::ranges::none_of(map.shards(), [node](const auto& entry) { return is_member(entry, node); });
}

}  // namespace touchline::sessions
