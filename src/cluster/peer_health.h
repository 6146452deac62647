// This machine's one opinion of which other machines are alive, for compositing, placement and failover.
//
// A peer whose answer is overdue is a suspect until it is heard again, and is probed until then. A machine
// also sends keepalives to the fallbacks of its own shards, so that they can tell a slow machine from a dead
// one. With many fallbacks each gets them less often, and is told how often. Silence is measured on the clock
// that leaves out stalls: it means nothing if this machine was not running.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/gossip.h"
#include "cluster/keepalive_cargo.h"
#include "cluster/keepalive_gaps.h"
#include "cluster/map_view.h"
#include "cluster/panic.h"
#include "cluster/peer_liveness.h"
#include "rpc/transport.h"
#include "util/scheduler.h"

namespace touchline::cluster {

/// The origins call a node dead once it has been silent for so long.
constexpr millis dead_after_ms = 20'000;

class peer_health final : public peer_liveness {
 public:
  peer_health(util::scheduler& clock, rpc::transport& peers, const map_view& view, const gossip& site);

  void heard(node_id peer);
  void missed(node_id peer);
  bool probe(node_id peer) override;
  /// Those for which `probe` would be false.
  [[nodiscard]] std::set<node_id> overdue_peers() const;

  /// Many peers in several sites look slow, so no slowness is to be acted on (panic.h).
  [[nodiscard]] bool panicking() const { return panic_.on(); }
  [[nodiscard]] bool in_service(node_id peer) const override;
  /// Also not a suspect and, if it is of this site, in the site's gossip.
  [[nodiscard]] bool responsive(node_id peer) const;
  /// How long it has been a suspect, if it is one.
  [[nodiscard]] std::optional<millis> suspected_ms(node_id peer) const;
  /// When its last keepalive came, on the clock that leaves out stalls. Nothing if none ever has.
  [[nodiscard]] std::optional<millis> last_keepalive_ms(node_id peer) const;
  void for_each_last_keepalive(absl::FunctionRef<void(node_id, millis)> visit) const;
  /// A gap between its keepalives that is clearly longer than those which recur, and than other peers' now.
  [[nodiscard]] millis alarm_after_ms(node_id peer) const;
  /// A gap after which its viewers' hedges are served.
  [[nodiscard]] millis takeover_after_ms(node_id peer) const;
  /// Keepalives were coming from several other sites, and all have just stopped unannounced. So it is this
  /// site that has been cut off, which the feed takes longer to show.
  [[nodiscard]] bool just_cut_off() const;
  /// For how long it has been in service with its keepalives coming, and not overloaded.
  [[nodiscard]] millis keepalives_unbroken_ms(node_id peer) const;
  /// The silence that makes a site peer a suspect. It grows when this machine's own timers run late, since
  /// its peers are then likely to be waiting for a core too.
  [[nodiscard]] millis timeout_ms() const;

  void send_keepalives_to(std::vector<node_id> fallbacks) { fallbacks_ = std::move(fallbacks); }
  /// They then stop unannounced, as a frozen machine's do.
  void withhold_keepalives_while(std::function<bool()> stalled) { stalled_ = std::move(stalled); }
  /// It must outlive this.
  void carry(keepalive_cargo* cargo) { cargo_ = cargo; }
  /// Keepalives say whether their sender is overloaded.
  void report_overload(std::function<bool()> overloaded) { overloaded_ = std::move(overloaded); }
  /// It has said so for a whole period. By then this machine knows whether it is any better off.
  [[nodiscard]] bool overloaded(node_id peer) const;
  void on_keepalive(std::function<void()> handler) { on_keepalive_ = std::move(handler); }

 private:
  void tick();
  void send_keepalives(millis period_ms);
  void probe_suspects();
  [[nodiscard]] bool is_overdue(node_id peer) const;
  [[nodiscard]] millis common_gap_now_ms() const;
  /// As `alarm_after_ms`, by its own gaps alone.
  [[nodiscard]] millis overdue_after_ms(node_id peer) const;
  [[nodiscard]] millis stretch_ms(node_id peer) const;
  void take_keepalive(node_id from, bool overloaded, millis period_ms);
  void receive(node_id from, std::string_view message);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const map_view& view_;
  const gossip& site_;
  struct suspect {
    millis since_ms = 0;
    millis probed_ms = 0;
  };
  std::map<node_id, suspect> suspects_;
  std::map<node_id, suspect> unanswered_;  // since `probe` asked
  struct keepalive_run {
    millis first_ms = 0;
    millis last_ms = 0;
    std::optional<millis> overloaded_since_ms;
    millis stretch_ms = 0;  // by which its period exceeds `keepalive_every_ms`
    keepalive_gaps gaps;    // less that
    bool ended = false;     // on purpose
  };
  std::map<node_id, keepalive_run> keepalives_;  // ordered, so that a seed replays the probes
  std::vector<node_id> fallbacks_;
  std::vector<node_id> told_;  // those of them that were in service at the last tick
  std::function<void()> on_keepalive_;
  std::function<bool()> stalled_ = [] { return false; };
  std::function<bool()> overloaded_ = [] { return false; };
  keepalive_cargo* cargo_ = nullptr;
  mutable std::pair<millis, millis> common_gap_{-1, 0};  // when it was last worked out, and what it was
  panic_state panic_;
  util::timer ticker_;
  millis due_ms_;          // of the next tick
  double own_lag_ms_ = 0;  // the worst of the last few seconds
};

}  // namespace touchline::cluster
