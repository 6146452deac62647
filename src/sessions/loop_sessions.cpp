#include "sessions/loop_sessions.h"

#include "sessions/client/ad_ballots.h"
#include "sessions/client/beacon_turns.h"
#include "sessions/client/member_admission.h"
#include "sessions/client/posted_receipts.h"
#include "sessions/client/preference_change.h"
#include "sessions/edge_metrics.h"
#include "sessions/replica/replica_server.h"
#include "sessions/totals/accounts_reader.h"

namespace touchline::sessions {
namespace {

class loop_sessions_impl final : public loop_sessions {
 public:
  loop_sessions_impl(const loop_context& context, loop_server& server)
      : context_(context), control_(context, server.address()), random_(context.random) {
    metrics();
    server.add_loop(control_.address(), leases_address_.address());
  }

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
    return control_.unanswered_ms(replica);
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
    const auto adopt = [this, session, done = std::move(done)](const preferences_result& result) {
      if (result.status == outcome::confirmed) {
        leases_.adopt(session, result.chosen);  // so that the very next segment shows it
      }
      done(result);
    };
    control_.ask(
        [session](loop_server& server, const auto& reply) {
          reply(server.replicas().highest_version(session));
        },
        std::function([this, session, request = std::move(request), adopt](std::uint64_t known_version) {
          change_preferences({context_.clock, control_, random_}, session, request, known_version, adopt);
        }));
  }
  void read(const session_claims& session, preferences_callback done) override {
    control_.ask([session](loop_server& server, const auto& reply) { server.client().read(session, reply); },
                 std::move(done));
  }
  void record(const session_claims& session, std::vector<impression> seen, receipts_callback done) override {
    posted_.record(session, std::move(seen), std::move(done));
  }
  std::shared_ptr<void> expect_delivery(match_id match, session_id session) override {
    return deliveries_.expect(match, session);
  }
  void note_delivery(match_id match, session_id session, impression delivered,
                     std::function<void()> on_stored, delivery_basis basis) override {
    deliveries_.add(match, session, delivered, basis, std::move(on_stored));
  }
  bool hurry_deliveries() override { return deliveries_.hurry(); }
  [[nodiscard]] bool holds_deliveries() const override { return metrics().pending_deliveries.Value() > 0; }
  void end(match_id match, session_id session, segment_number from,
           std::function<void(std::optional<end_result>)> done) override {
    control_.ask(
        [=](loop_server& server, const auto& reply) { server.client().end(match, session, from, reply); },
        std::move(done));
  }
  void admit(const admission_request& request, std::function<void(const admission_result&)> done) override {
    control_.ask(
        [request](loop_server& server, const auto& reply) {
          admit_member(server.delegated(), server.client(), request, reply);
        },
        std::move(done));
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
    control_.ask(
        [session, id, beacons = std::move(beacons)](loop_server& server, const auto& reply) {
          server.beacons().store(session, id, beacons, reply);
        },
        std::move(sent));
  }
  void fetch_beacons(const session_claims& session, beacons_id id, beacons_callback done) override {
    control_.ask(
        [session, id](loop_server& server, const auto& reply) { server.beacons().fetch(session, id, reply); },
        std::move(done));
  }
  void take_ad_events(match_id match, session_id session, segment_range of_break,
                      ad_events_callback done) override {
    beacon_turns_.take(match, session, of_break, std::move(done));
  }
  void depart(const session_claims& session) override { announce_departure(control_, session); }
  [[nodiscard]] std::optional<bool> is_final(match_id match) const override {
    const auto counted = readable_totals(control_.totals(), context_.view, context_.time, match);
    return counted ? std::optional(counted->is_final) : std::nullopt;
  }

 private:
  loop_context context_;
  control_link control_;
  std::mt19937_64 random_;
  delivery_writer deliveries_{context_.clock, control_, context_.random};
  lease_table leases_{context_, control_, deliveries_};
  util::addressee<lease_table> leases_address_{context_.clock, context_.inbox, leases_};
  posted_receipts posted_{context_.clock, control_, leases_};
  ad_ballots ballots_{context_, control_, random_};
  beacon_turns beacon_turns_{context_.clock, control_};
};

}  // namespace

std::unique_ptr<loop_sessions> make_loop_sessions(const loop_context& context, edge_sessions& control) {
  return std::make_unique<loop_sessions_impl>(context, control.loops());
}

}  // namespace touchline::sessions
