#include "sessions/edge_sessions.h"

#include "model/deliveries.h"
#include "sessions/client/ad_ballots.h"
#include "sessions/client/beacon_copies.h"
#include "sessions/client/beacon_turns.h"
#include "sessions/client/delegated_calls.h"
#include "sessions/client/delivery_writer.h"
#include "sessions/client/lease_table.h"
#include "sessions/client/member_admission.h"
#include "sessions/client/posted_receipts.h"
#include "sessions/client/preference_change.h"
#include "sessions/client/session_client.h"
#include "sessions/edge_metrics.h"
#include "sessions/model/receipt_window.h"
#include "sessions/totals/accounts_reader.h"
#include "sessions/totals/totals_reporter.h"
#include "store/sqlite_disk.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

constexpr millis upkeep_ms = 100;

class edge_sessions_impl final : public edge_sessions {
 public:
  edge_sessions_impl(const session_context& context, cluster::gossip& gossip,
                     std::unique_ptr<store::disk> disk, storage_limits limits)
      : context_(context),
        disk_(std::move(disk)),
        shards_(context.view),
        channel_(context, shards_, [&gossip](node_id peer) { return gossip.alive(peer); }),
        quorum_(context.clock, channel_, shards_),
        relay_(context.clock, channel_, shards_, context.view),
        deliveries_(context.clock, quorum_, context.random),
        leases_(context.clock, context.view.self(), quorum_, relay_, early_rounds_, deliveries_,
                context.counts_deliveries, context.segment_ms),
        delegated_(context.clock, channel_, shards_, context.view, gossip),
        client_(delegated_),
        posted_(context.clock, channel_, shards_, context.view, leases_, client_),
        random_(context.random),
        replicas_(closing_final_matches(context), shards_, channel_, quorum_, *disk_, limits),
        reporter_(replicas_, context.view, context.time, gossip, context.highest_match),
        accounts_(context, quorum_, reporter_.totals(), revocations_),
        timer_(context.clock) {
    metrics();
    replicas_.presence().ask_locally(std::bind_front(&lease_table::last_fetch_of, &leases_));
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

  lease_id attach(const session_claims& session, bool just_joined) override {
    return leases_.attach(session, just_joined);
  }
  void detach(lease_id lease) override { leases_.detach(lease); }
  void describe(lease_id lease, const viewer_profile& viewer) override { leases_.describe(lease, viewer); }
  void note_draw(lease_id lease, segment_number number, std::uint32_t copies) override {
    leases_.note_draw(lease, number, copies);
  }
  void on_sharing(std::function<void(lease_id, sharing)> handler) override {
    leases_.on_sharing(std::move(handler));
  }
  void note_fetch(lease_id lease) override { leases_.note_fetch(lease); }
  void note_waiting(lease_id lease) override { leases_.note_waiting(lease); }
  void ask_if_hung_up(std::function<bool(lease_id)> hung_up) override {
    leases_.ask_if_hung_up(std::move(hung_up));
  }
  [[nodiscard]] std::optional<preferences> leased(lease_id lease, millis now_ms) const override {
    return leases_.leased(lease, now_ms);
  }
  [[nodiscard]] millis lease_ends_ms(lease_id lease) const override { return leases_.lease_ends_ms(lease); }
  [[nodiscard]] preferences last_known(lease_id lease) const override { return leases_.last_known(lease); }
  [[nodiscard]] std::uint32_t balloted_serial(lease_id lease) const override {
    return leases_.balloted_serial(lease);
  }
  [[nodiscard]] bool ended(lease_id lease) const override { return leases_.ended(lease); }
  [[nodiscard]] bool preferences_lost(lease_id lease) const override {
    return leases_.preferences_lost(lease);
  }
  [[nodiscard]] bool replicas_silent(lease_id lease) const override { return leases_.replicas_silent(lease); }
  [[nodiscard]] millis unanswered_ms(node_id replica) const override {
    return channel_.unanswered_ms(replica);
  }
  void refresh(lease_id lease, std::function<void(bool)> done) override {
    leases_.refresh(lease, std::move(done));
  }
  void on_change(std::function<void(lease_id)> handler) override { leases_.on_change(std::move(handler)); }
  void acknowledge(lease_id lease, impression seen) override { leases_.acknowledge(lease, seen); }
  void take_confirmed(lease_id lease, std::vector<segment_number>& out) override {
    leases_.take_confirmed(lease, out);
  }

  void change(const session_claims& session, change_request request, preferences_callback done) override {
    change_preferences({context_.clock, quorum_, random_}, session, std::move(request),
                       replicas_.highest_version(session),
                       [this, session, done = std::move(done)](const preferences_result& result) {
                         if (result.status == outcome::confirmed) {
                           leases_.adopt(session, result.chosen);  // so that the very next segment shows it
                         }
                         done(result);
                       });
  }
  void read(const session_claims& session, preferences_callback done) override {
    client_.read(session, std::move(done));
  }
  void record(const session_claims& session, std::vector<impression> seen, receipts_callback done) override {
    posted_.record(session, std::move(seen), std::move(done));
  }
  std::shared_ptr<void> expect_delivery(match_id match, session_id session) override {
    return deliveries_.expect(match, session);
  }
  void note_delivery(match_id match, session_id session, impression delivered,
                     std::function<void()> on_stored) override {
    deliveries_.add(match, session, delivered, std::move(on_stored));
  }
  bool hurry_deliveries() override { return deliveries_.hurry(); }
  void end(match_id match, session_id session, segment_number from,
           std::function<void(std::optional<end_result>)> done) override {
    client_.end(match, session, from, std::move(done));
  }
  void admit(const admission_request& request, std::function<void(const admission_result&)> done) override {
    admit_member(delegated_, client_, request, std::move(done));
  }
  void read_ads(const session_claims& session, ad_opportunity at, ads_callback done) override {
    ballots_.read(session, at, std::move(done));
  }
  void settle_ads(const session_claims& session, ad_opportunity at, ad_decision offer,
                  ads_callback done) override {
    ballots_.settle(session, at, std::move(offer), std::move(done));
  }
  void store_beacons(const session_claims& session, beacons_id id, std::string beacons,
                     std::function<void()> sent) override {
    beacons_.store(session, id, std::move(beacons), std::move(sent));
  }
  void fetch_beacons(const session_claims& session, beacons_id id, beacons_callback done) override {
    beacons_.fetch(session, id, std::move(done));
  }
  void take_ad_events(match_id match, session_id session, segment_range of_break,
                      ad_events_callback done) override {
    beacon_turns_.take(match, session, of_break, std::move(done));
  }
  void depart(const session_claims& session) override { announce_departure(quorum_, session); }
  [[nodiscard]] std::optional<bool> is_final(match_id match) const override {
    const std::optional<totals> counted = accounts_.totals_of(match);
    return counted ? std::optional(counted->is_final) : std::nullopt;
  }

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
  origin_relay relay_;
  round_budget early_rounds_{context_.clock, channel_, shards_};
  delivery_writer deliveries_;
  lease_table leases_;
  delegated_calls delegated_;
  session_client client_;
  posted_receipts posted_;
  std::mt19937_64 random_;
  ad_ballots ballots_{context_, quorum_, random_};
  beacon_copies beacons_{context_.clock, channel_, shards_, context_.view.self()};
  beacon_turns beacon_turns_{context_.clock, quorum_};
  replica_server replicas_;
  totals_reporter reporter_;
  cluster::saved_revocations revocations_{context_.view, context_.revocations};
  accounts_reader accounts_;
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

std::unique_ptr<edge_sessions> make_edge_sessions(const session_context& context, cluster::gossip& gossip,
                                                  std::unique_ptr<store::disk> disk, storage_limits limits) {
  return std::make_unique<edge_sessions_impl>(context, gossip, std::move(disk), limits);
}

std::unique_ptr<edge_sessions> make_edge_sessions(
    const cluster::node_context& node, cluster::gossip& gossip,
    std::function<const model::match_info*(match_id)> find_match,
    std::function<millis(match_id)> segment_ms) {
  const auto highest = [find_match, known = match_id{0}]() mutable {
    while (find_match(known + 1) != nullptr) {
      ++known;
    }
    return known;
  };
  const auto counts_deliveries = [find_match](match_id id) {
    const model::match_info* match = find_match(id);
    return match == nullptr || model::counts_deliveries(match->choices());
  };
  const auto closed = [&time = node.time, find_match = std::move(find_match)](match_id id) {
    const model::match_info* match = find_match(id);
    return match != nullptr && receipts_closed(*match, time.proven_ms().value_or(0));
  };
  return make_edge_sessions({node.loop, node.peers, node.view, node.time, util::random_u64(), closed, highest,
                             cluster::open_revocations(node), counts_deliveries, std::move(segment_ms)},
                            gossip,
                            store::make_sqlite_disk(node.loop, node.settings.data_dir / "ledger.db",
                                                    claim_of(node.settings.owner)));
}

}  // namespace touchline::sessions
