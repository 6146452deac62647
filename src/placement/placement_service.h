// Decides which machine serves which viewer: at the join, after a fault, and when the fault has passed.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "cluster/peer_health.h"
#include "model/types.h"
#include "rpc/transport.h"
#include "util/bytes.h"
#include "util/scheduler.h"

namespace touchline::placement {

/// A viewer who holds a place on this machine.
struct viewer_slot {
  session_claims session;
  combination choice;
  millis since_ms = 0;     // monotonic
  bool displaced = false;  // turned up with no place reserved
  bool movable = false;    // asks at the live edge and stays where a redirect points; a stock player does not
  std::optional<site_id> avoids;  // a healthy site that it could not hear
};

/// How this machine coped in one window of time, for all matches together.
struct pressure {
  std::uint32_t combinations = 0;  // distinct among its viewers
  millis write_ms = 0;             // spent writing
  millis compose_ms = 0;           // spent compositing, over the threads that did
  millis late_ms = 0;              // from a base arriving to the slowest 1% having their segment
};

/// Whether a machine can draw overlays into the picture. It finds out only while a match needs that.
enum class painter_state : std::uint8_t { untried, sound, impaired };

/// What a machine did about a viewer who has a place elsewhere.
enum class released : std::uint8_t { had_none, freed, kept };

/// The machine that viewers are placed on.
class viewer_host {
 public:
  virtual ~viewer_host() = default;

  /// Exact, reservations included.
  [[nodiscard]] virtual std::uint32_t viewer_count() const = 0;
  /// Whether it has the feed and could serve a new viewer.
  [[nodiscard]] virtual bool serving() const = 0;
  /// If not, it is sent no viewer, even as a last resort.
  [[nodiscard]] virtual bool takes_viewers() const { return true; }
  /// An impaired machine is the last resort for matches that need the painter, and as good as any for others.
  [[nodiscard]] virtual painter_state painter() const { return painter_state::untried; }
  [[nodiscard]] virtual bool needs_painter(match_id /*match*/) const { return false; }
  /// The viewers that its loop and the network can serve within the promise, whatever its capacity says.
  [[nodiscard]] virtual std::uint32_t limit() const = 0;
  /// The same for deciding who must go. An estimate of the link can be the machine's own throttled rate, so
  /// it counts here only while video is seen to be late.
  [[nodiscard]] virtual std::uint32_t firm_limit() const { return limit(); }
  /// As limit(), but it does not count viewers as fitting merely because they are here.
  [[nodiscard]] virtual std::uint32_t fitting() const { return limit(); }
  /// While its site judges it slow: the viewers whom it is to keep. It then takes others only as a last
  /// resort.
  [[nodiscard]] virtual std::optional<std::uint32_t> most_kept() const { return std::nullopt; }
  /// As failover_reserve::freed().
  [[nodiscard]] virtual double freed_share() const { return 0; }
  /// Its link's stated rate, and those of all edges by node, as last heard. 0 is unknown.
  [[nodiscard]] virtual double link_mbit_s() const { return 0; }
  virtual void set_link_rates(const std::vector<double>& /*mbit_s*/) {}
  /// Its limit with the room that it keeps for lost sites.
  [[nodiscard]] virtual std::uint32_t limit_with_reserve() const { return limit(); }
  /// Viewers whose own machines are lost take that room, so they keep no joiner from the place of one who has
  /// left. This is where such joins stop.
  [[nodiscard]] virtual std::uint32_t limit_beside_guests() const { return limit(); }
  /// Beyond it, displaced viewers are sent on to any machine that has some of its reserve left. It is firm.
  [[nodiscard]] virtual std::uint32_t limit_with_slack() const { return limit_with_reserve(); }
  [[nodiscard]] virtual bool on_time() const { return true; }
  /// It is at its limit, and the network sets that.
  [[nodiscard]] virtual bool network_is_full() const { return false; }
  /// Viewers that its share of the network has room for, or has too many. 0 unless it is short of network.
  [[nodiscard]] virtual std::int64_t link_room() const { return 0; }
  /// The sum of that over the other machines that may share a full link with this one, as last heard, and
  /// all viewers of those that have too many.
  virtual void set_others_link_room(std::int64_t /*viewers*/, std::uint32_t /*on_full_links*/) {}
  /// It takes nobody new until those who have just joined are being served, and a join may wait for that.
  [[nodiscard]] virtual bool joins_must_wait() const { return false; }
  /// How long a join may wait for its turn.
  [[nodiscard]] virtual millis join_patience_ms() const = 0;
  /// A viewer who is sent here could connect in time for its next segment.
  [[nodiscard]] virtual bool accepts_promptly() const { return true; }
  /// Once for each segment period that has ended.
  virtual std::optional<pressure> take_window() = 0;
  /// The machine of this site that renders that combination, if it is known.
  [[nodiscard]] virtual std::optional<node_id> owner_of(match_id /*match*/, combination /*choice*/) const {
    return std::nullopt;
  }
  /// Visits the slots, reservations included, that are not already being moved,
  /// until the visitor returns false.
  virtual void for_each_slot(const std::function<bool(const viewer_slot&)>& visit) const = 0;

  /// The random part of a new session, which decides its viewer loop. The joiner may be connected to one.
  virtual std::uint64_t draw_random(std::optional<std::uint32_t> /*loop*/) { return util::random_u64(); }
  /// Holds a place for a viewer who is about to come: from a join, or moved from another machine.
  virtual void reserve(const viewer_slot& viewer, bool just_joined) = 0;
  /// The viewer's next request between segments gets a redirect, and its place here is freed. So does the one
  /// that a displaced viewer has waiting, so that it is gone before the next burst.
  virtual void move(const session_id& session, node_id to) = 0;
  /// The viewer is no longer displaced: it stays here.
  virtual void settle(const session_id& session) = 0;
  /// A displaced viewer stops avoiding the site that it left, if that has since been seen to have had a
  /// fault.
  virtual void review_avoidance(const session_id& /*session*/) {}
  /// The viewer has a place elsewhere. Frees the one here, if any, unless it has a request held here or has
  /// made one within a segment's time. `done` may be empty, and may run before this returns.
  virtual void release(const session_id& session, std::function<void(released)> done) = 0;
  /// The viewer has left. Frees its place, and says whether it had one.
  virtual bool vacate(const session_id& session) = 0;
};

/// Viewers who turn up beyond this are sent on. A machine's files allow twice its capacity.
constexpr std::uint64_t most_carried(std::uint32_t limit_with_slack, std::uint32_t capacity) {
  return std::min<std::uint64_t>(limit_with_slack, 2ULL * capacity);
}

struct placed {
  session_claims session;
  node_id machine = 0;
  millis standby_after_ms = 0;  // of a join: see join_surge.h
};

/// The site that a viewer could not be served by. A stock player does not say, so its session's is guessed.
struct site_left {
  std::optional<site_id> site;
  bool guessed = false;
  std::optional<node_id> machine;  // in whichever site
};

class placement_service {
 public:
  virtual ~placement_service() = default;

  /// Finds a machine with room, which makes the session and reserves the place. Nothing if there is none, or
  /// no time to look. `done` may run before this returns.
  virtual void join(match_id match, combination choice, std::function<void(std::optional<placed>)> done) = 0;
  /// Of the join that `done` is refusing: nobody was asked, and by the last reports some machine has room.
  [[nodiscard]] virtual bool refused_with_room() const = 0;
  /// For a refused join, spread out so that the refused do not come back together.
  virtual int retry_after_s() = 0;

  /// The machine, then fallbacks in the order to try.
  [[nodiscard]] virtual std::vector<node_id> route(const session_claims& session, node_id machine) const = 0;

  /// A viewer has turned up with no place. Nothing means serve it here; else redirect it to that machine.
  /// Hints of room can be wrong everywhere at once, so one who was `redirected` here is sent on only by a
  /// drain. `resource` tells a session's requests apart.
  virtual std::optional<node_id> redirect_unplaced(const session_claims& session, site_left left,
                                                   bool redirected, std::uint64_t resource) = 0;
  /// Where to send a viewer whom this machine cannot serve rightly just now, if anywhere. Never to a machine
  /// that it `doubts`.
  virtual std::optional<node_id> alternative(const session_claims& session,
                                             const std::function<bool(node_id)>& doubts) = 0;

  /// As viewer_host's, within the capacity.
  [[nodiscard]] virtual std::uint32_t firm_limit() const { return limit(); }
  /// For a viewer of a machine that has more than fit: one that would serve it on time, if any is known.
  virtual std::optional<node_id> relief(const session_claims& session) = 0;

  /// A viewer who had a place here has been marked as displaced, since it cannot be served on time.
  virtual void lost_place() = 0;
  /// A viewer who turned up here has gone on unserved, so any place that it has elsewhere must stand.
  virtual void passed_on(const session_id& session) = 0;

  /// Frees the viewer's place here and, unless that was its first place, at its session's replicas.
  virtual void leave(const session_id& session) = 0;

  /// It is impaired, and no more machines are than are sound. If most called themselves unhealthy, a load
  /// balancer would have too few left to send joins to.
  [[nodiscard]] virtual bool should_be_avoided() const { return false; }
  /// See viewer_host::most_kept().
  [[nodiscard]] virtual bool judged_slow() const { return false; }
  /// It is under its bound, and on time.
  [[nodiscard]] virtual bool has_time_in_hand() const { return false; }
  [[nodiscard]] virtual std::uint32_t capacity() const = 0;
  /// Where joins stop: the capacity, or fewer if the loop or the network is short.
  [[nodiscard]] virtual std::uint32_t limit() const = 0;
  /// What it can carry once others are lost.
  [[nodiscard]] virtual std::uint32_t limit_with_reserve() const = 0;
  /// Its free places, as a part of its limit or of the mean edge's, whichever is higher.
  [[nodiscard]] virtual double free_share() const = 0;
  /// The viewers that it can serve on time: the capacity, or fewer while it is running late.
  [[nodiscard]] virtual std::uint32_t bound() const = 0;
};

struct options {
  std::uint32_t capacity = 0;  // viewers that this machine admits; 0 works out a safe one from the next two
  double cores = 1;            // its share of the host
  std::uint64_t file_limit = 1024;
  std::uint64_t seed = 0;  // for jitter only: session ids never come from it
};

/// Listens on the placement channel and topic. The arguments must outlive it.
std::unique_ptr<placement_service> make_placement_service(util::scheduler& clock, rpc::transport& peers,
                                                          cluster::map_view& map, cluster::gossip& notes,
                                                          cluster::peer_health& health, viewer_host& machine,
                                                          options chosen);

}  // namespace touchline::placement
