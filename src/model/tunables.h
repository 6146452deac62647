// The numbers that decide what an edge does under load, and that an experiment may set. Limits that only
// bound memory, and details of one algorithm, are constants beside their code.
#pragma once

#include <cstddef>

#include "model/types.h"
#include "util/running_clock.h"
#include "util/tunable.h"

namespace touchline {

/// From a base reaching a site to its viewers having it.
constexpr millis on_time_ms = 300;
/// Video is never more than 2 s later than that.
constexpr millis promised_ms = on_time_ms + 2000;
/// A live node begins its answer within this much of the end of a request's `wait`.
constexpr millis answer_within_ms = 350;

namespace tune {

using duration = util::tunable<millis>;
using ratio = util::tunable<double>;
using count = util::tunable<std::uint32_t>;

// Deadlines.
inline duration render_deadline_ms({"render_deadline_ms", promised_ms - 500, "ms", 100, 60'000,
                                    "A live segment goes out plain this long after its base arrived. The "
                                    "rest of the promise is for the network."});
inline duration abandoned_after_ms(
    {"abandoned_after_ms", 2000 - on_time_ms, "ms", 500, 10'000,
     "Origins close an open segment short this long after its newest part, from which lateness runs."});
inline duration late_track_ms(
    {"late_track_ms", 1500, "ms", 100, 20'000,
     "One track of a ladder may hold back the others this long. It covers one retry by a proxy."});
inline duration min_render_ms(
    {"min_render_ms", on_time_ms / 2.0, "ms", 60, 2000,
     "The least that a composite is waited for, by a viewer who asks near its deadline."});
inline duration old_render_ms(
    {"old_render_ms", segment_period_ms / 4.0, "ms", 60, 60'000,
     "The wait for an old segment's composite. A viewer who is behind must gain ground, and not give up."});
inline duration old_work_ms({"old_work_ms", 250, "ms", 0, 2000,
                             "Work on old segments that may be queued. They share few composites, so a crowd "
                             "could stay behind for good."});
inline duration lease_timeout_ms(
    {"lease_timeout_ms", 400, "ms", 50, 2000,
     "A viewer whose replicas have not answered in this time is redirected, if it can be."});

// The scheduler and the cache.
inline ratio batch_ms({"batch_ms", 3, "ms", 0.1, 100,
                       "Work handed to a compositing thread at once. More is cheaper to hand over, and holds "
                       "up what comes next."});
inline count batches_ahead({"batches_ahead", 5, "batches", 2, 100,
                            "Live work that a thread may hold if the machine has more cores than threads. It "
                            "then works on while the loop writes or waits for a core."});
inline duration review_every_ms({"review_every_ms", 25, "ms", 1, 200,
                                 "How often a burst's deadlines and late peers are looked at."});
inline util::tunable<std::size_t> cache_mib(
    {"cache_mib", 256, "MiB", 1, 65'536, "Composites and their sources. The least recently used go first."});
inline ratio unseen_video_mbit_s(
    {"unseen_video_mbit_s", 6.2, "Mbit/s", 0, 1000,
     "What a viewer reserves until its match's first segment, if the catalogue has no max_kbit_s."});

// Peers.
inline duration peer_timeout_ms({"peer_timeout_ms", on_time_ms / 2.0, "ms", 30, 2000,
                                 "A site peer that owes composites and is silent for this long is a suspect; "
                                 "one that is late is hedged."});
inline duration max_peer_timeout_ms(
    {"max_peer_timeout_ms", 700, "ms", 30, 5000,
     "The most that this grows to, and the longest that a silent peer is taken to be merely busy."});
inline duration keepalive_every_ms({"keepalive_every_ms", 100, "ms", 10, 1000,
                                    "How often a machine tells its viewers' fallbacks that it is alive."});
inline ratio alarm_after_gaps(
    {"alarm_after_gaps", 1.7, "times", 1.1, 1000,
     "A fallback tells standby requests that a machine is silent after this many of its usual gaps."});
inline duration panic_gap_ms(
    {"panic_gap_ms", 400, "ms", 0, 60'000,
     "An edge panics when a third of its peers' keepalives, in four sites, are this far apart."});
inline duration panic_calm_ms({"panic_calm_ms", 2 * segment_period_ms, "ms", 0, 600'000,
                               "Panic ends once they have not been for this long."});
inline ratio hedge_share({"hedge_share", 0.5, "of all work", 0, 1,
                          "The budget for rendering a late peer's work again."});
inline count steal_from_peers({"steal_from_peers", 3, "machines", 0, 100,
                               "A machine that has finished its share of a burst offers to help this many."});
inline ratio outlier_ratio(
    {"outlier_ratio", 4, "times", 1.5, 1000,
     "A machine this much slower than its site's median is ejected from compositing."});
inline ratio starved_ratio({"starved_ratio", 2, "times", 1.2, 1000,
                            "A site takes work off a machine whose slowdown is this far above its median, "
                            "once its delay shows that."});
inline duration slowdown_prior_ms(
    {"slowdown_prior_ms", 20, "ms", 1, 1000,
     "Added to both elapsed and processor time, so that one interruption of a short burst ejects nobody."});

// Overload.
inline ratio saturated_above(
    {"saturated_above", 0.9, "of the time", 0.1, 2,
     "A loop that has been busier than this for a segment period is not catching up."});
inline duration join_wait_ms(
    {"join_wait_ms", 500, "ms", 50, 10'000,
     "A join is refused once it has waited this long, beyond a burst, for the loop to have time."});
inline ratio viewers_per_core({"viewers_per_core", 4000, "viewers", 100, 1e6,
                               "The capacity of a machine that has no such setting."});
inline ratio max_link_fill(
    {"max_link_fill", 0.92, "of the link", 0.1, 1,
     "Joins stop where the link would be this full once the sites that may be lost have been."});
inline ratio max_loop_fill({"max_loop_fill", 0.7, "of the time", 0.1, 10,
                            "The same for the event loop. The rest is for hedges, catching up and joins."});
inline ratio lower_rendition_above({"lower_rendition_above", 0.85, "of the link", 0.1, 10,
                                    "A ladder's top rung is withdrawn when the link is this full."});
inline duration raise_rendition_after_ms(
    {"raise_rendition_after_ms", 20'000, "ms", 2000, 600'000,
     "It comes back once the link has had room for it, and a tenth more, for this long."});

// Placement.
inline duration search_hedge_ms({"search_hedge_ms", 80, "ms", 10, 1000,
                                 "After this the next machine is asked for a place as well. Another site "
                                 "gets half as long again, and its round trip."});
inline ratio asks_per_s({"asks_per_s", 16, "messages a second", 1, 1e6,
                         "The budget for asking other machines for places. Joins pay only if they fail."});
inline duration search_deadline_ms({"search_deadline_ms", 1500, "ms", 100, 10'000,
                                    "The longest search for a place."});
inline duration dwell_ms(
    {"dwell_ms", 30'000, "ms", 2000, 600'000,
     "A viewer stays this long between optional moves, none goes to a home that has been back for under "
     "half of it, and an empty machine takes this long to fill with them."});
inline ratio shed_share(
    {"shed_share", 0.02, "of viewers a second", 0, 1,
     "The rate at which a late machine gives viewers up. Twice this share of its capacity may go home."});

// Clocks.
inline duration clock_step_hold_ms({"clock_step_hold_ms", 61 * 60'000, "ms", 0, 86'400'000,
                                    "A step forward of cluster time closes no match for this long, which is "
                                    "as long as a bill takes to settle."});

// These follow from the promise, the segment period or a number above, so they cannot be set apart.

/// A segment that exists is waited for this long past `wait`, since a 204 costs as much and serves nobody.
constexpr millis wait_grace_ms() {
  return answer_within_ms - (2 * util::running_clock::max_turn_ms);
}
/// What each later segment of a backlog takes off the deadline, since viewers fetch them in turn.
constexpr millis backlog_step_ms() {
  return segment_period_ms / 8;
}
/// Requests for a segment that is still to come are gathered for this long before they go to their owners.
constexpr millis request_ahead_every_ms() {
  return segment_period_ms / 4;
}
/// An unused segment's composites are kept this long. Stock players run three to five segments behind.
constexpr millis cache_age_ms() {
  return 6 * segment_period_ms;
}
/// How long a measured cost, slowdown or lag is believed. An ejected machine is then tried again.
constexpr millis estimate_life_ms() {
  return 5 * segment_period_ms;
}
/// The wait that is suggested to viewers who will be served from what is spare.
constexpr millis max_patience_ms() {
  return 4 * segment_period_ms;
}
/// How often a suspect is probed.
inline millis probe_every_ms() {
  return 5 * keepalive_every_ms();
}
/// A fallback tells a hedging viewer to stay until it has had no keepalive for this long.
inline millis takeover_after_ms() {
  return 5 * keepalive_every_ms() / 2;
}
/// How many composites of the budget for hedges can be saved up.
inline double hedge_burst() {
  return 1000 * hedge_share();
}
/// A withdrawn rung comes back once the link would be less full than this with it.
inline double raise_rendition_below() {
  return lower_rendition_above() - 0.1;
}

}  // namespace tune
}  // namespace touchline
