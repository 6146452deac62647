// Watches the request that a viewer has open at its own machine. If that stays silent, it asks fallbacks for
// the same segment too, and the first whole answer is the only one used. It never abandons a machine that may
// only be slow. web/hedging.js is the same for browsers, and docs/players.md gives the rules.
#pragma once

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "player/edge_connection.h"
#include "player/retry_budget.h"
#include "player/routes.h"
#include "player/standby.h"
#include "player/timeouts.h"
#include "player/viewer_observer.h"

namespace touchline::player {

/// An answer's Touchline-Wait, or 0.
millis patience_of(const http::client_response& response);

/// Where the connection for a request came from.
enum class connection_source : std::uint8_t {
  reused,   // it carried the viewer's last request
  adopted,  // it was the standby's, or had been kept
  dialled,
};

/// Redirects are the edges' decision, so this many in a row need no token.
constexpr unsigned max_redirects = 4;

class hedger {
 public:
  /// For the connection itself. The hedger ends a request long before, unless its bytes keep coming.
  static constexpr millis request_timeout_ms = 300'000;

  class owner {
   public:
    virtual ~owner() = default;
    virtual std::unique_ptr<edge_connection> open_connection(std::string origin) = 0;
    [[nodiscard]] virtual std::string_view session_path() const = 0;
    /// The path and query for the segment that is wanted.
    virtual std::string& segment_target(millis wait_ms) = 0;
    /// A fallback serves the viewer from now on, over this connection.
    virtual void hedge_won(std::unique_ptr<edge_connection> connection,
                           const http::client_response& response) = 0;
    /// No answer can be expected any more, from the viewer's own machine or from a hedge.
    virtual void request_died() = 0;
  };

  hedger(viewer_group& group, routes& urls, retry_budget& budget, const timeouts& learnt, owner& viewer,
         viewer_observer& observer);

  /// `own` must last until stop(), or until the owner is told how the request ended.
  void watch(const edge_connection& own, const request_plan& plan, connection_source source);
  /// The viewer's own machine has answered, which makes any hedge a false alarm.
  void own_answered();
  /// Its connection has broken. True if hedges are under way, which then decide how the request ends.
  bool outlasts_own();
  /// Drops every hedge.
  void stop();
  /// The viewer has left.
  void close();
  void segment_delivered();
  [[nodiscard]] bool has_standby() const { return standby_.watching(); }
  /// The standby's connection could carry a failover.
  [[nodiscard]] bool has_spare() const { return standby_.is_ready_at(standby_.origin()); }
  /// Keeps one connection that has been answered and is not needed now, in place of any other.
  void keep(std::unique_ptr<edge_connection> idle);
  /// Where that leads. Empty if there is none.
  [[nodiscard]] std::string kept_origin() const { return kept_ && kept_->is_open() ? kept_->origin() : ""; }
  /// The kept connection or the standby's, if it leads there. Otherwise null.
  std::unique_ptr<edge_connection> take_connection(const std::string& origin);
  void postpone_standby(millis for_ms) { standby_.postpone(for_ms); }
  /// The viewer has joined, or has been redirected and has finished with that connection.
  void machine_assigned(std::unique_ptr<edge_connection> old = nullptr) { standby_.refresh(std::move(old)); }

 private:
  /// What a hedge says of the viewer's own machine.
  enum class claim : std::uint8_t { silent = 1, unreachable = 2 };
  using hedge = std::list<std::unique_ptr<edge_connection>>::iterator;

  void standby_ended();
  void alarm_raised();
  void heed_alarm();
  void suspect();
  /// Otherwise it wakes when one may be, and by `dead_at_ms` at the latest.
  void hedge_if_allowed(millis dead_at_ms);
  /// A silence of this length is a stall, and is time enough for an alarm.
  [[nodiscard]] millis stall_ms() const;
  [[nodiscard]] millis last_progress_ms() const;
  /// When a body whose latest bytes came at that time has stopped arriving.
  [[nodiscard]] millis stalled_at_ms(millis progress_ms) const;
  [[nodiscard]] std::size_t pending() const;
  [[nodiscard]] bool has_failed(const std::string& origin) const;
  /// Empty if every fallback has a hedge pending.
  [[nodiscard]] std::string next_fallback() const;
  /// Whether a hedge there would need no dial.
  [[nodiscard]] bool is_connected_to(const std::string& origin) const;
  /// A hedge needs no token if it follows that fallback's alarm or its "stay", on the same connection.
  [[nodiscard]] bool is_invited_to(const std::string& origin) const;
  /// When the budget, and the dials that are under way, allow a hedge there.
  [[nodiscard]] millis allowed_at_ms(const std::string& origin, need level) const;
  /// As send(), for a token.
  bool pay_and_send(const std::string& origin, claim reason);
  /// Says whether the connection was already open.
  bool send(const std::string& origin, claim reason, unsigned redirects = 0);
  void answered(hedge sent, claim reason, unsigned redirects, bool dialled,
                const http::client_response& response);
  void fail_if_nothing_is_left();
  void stay(const std::string& origin, millis patience_ms);
  void replace(const std::string& origin, claim reason);
  void wake_at(millis at_ms);

  util::scheduler& clock_;
  routes& routes_;
  retry_budget& budget_;
  const timeouts& timeouts_;
  owner& viewer_;
  viewer_observer& observer_;
  util::timer timer_;
  standby standby_;
  std::unique_ptr<edge_connection> kept_;

  // Of the request that is being watched.
  const edge_connection* own_ = nullptr;
  std::list<std::unique_ptr<edge_connection>> hedges_;  // one that was told to stay is kept open, and idle
  std::vector<std::string> failed_;
  std::string stay_at_;  // the fallback that last said "stay"
  millis expected_ms_ = 0;
  millis wait_ends_ms_ = 0;
  millis deadline_ms_ = 0;  // from then on hedges are essential, and a "stay" is overruled
  millis patient_until_ms_ =
      0;  // the machine is known to be slow, so until then only an alarm brings a hedge
  millis last_dial_ms_ = 0;
  unsigned dials_ = 0;  // that have had no answer yet, the viewer's own included
  unsigned late_hedges_ = 0;
  bool own_broke_ = false;
};

}  // namespace touchline::player
