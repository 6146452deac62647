#include "edge/load/limits.h"

#include <algorithm>
#include <array>

#include "edge/load/fit.h"
#include "model/tunables.h"
#include "util/assert.h"

namespace touchline::edge {
namespace {

/// Those who have been timed, those who have come since, the next to come, and all who might follow.
std::array<claim, 4> list_of(const audience& has, const supply& given) {
  const loop_costs& costs = has.costs;
  const double mean_bytes = has.bytes > 0 && has.here > 0 ? has.bytes / has.here : has.dearest_bytes;
  // With a CDN, the link limits only those who cannot use it.
  const double staying = has.without_cdn.value_or(1);
  const double of_those_here = has.without_cdn.value_or(has.here / std::max<double>(has.viewers, 1));
  const auto needs = [&](double on_link, double bytes, double loop_ms) {
    // The displaced already had their replicas, so other nodes' messages do not grow as they arrive.
    const double arrival_ms = costs.requests_ms + ((1 - given.share) * costs.displaced_ms) +
                              (given.share * std::max(loop_ms - costs.newcomer_ms, 0.0));
    return amounts{.link_bytes = on_link * bytes,
                   .link_places = on_link,
                   .loop_ms = loop_ms,
                   .arrival_ms = costs.requests_ms > 0 ? arrival_ms : 0,
                   .reconnecting_ms = costs.reconnecting_ms,
                   .compositing_ms = given.compositing_ms};
  };
  const double timed = std::min(has.timed, has.viewers);
  return {{{.viewers = timed, .each = needs(of_those_here, mean_bytes, costs.viewer_ms)},
           {.viewers = has.viewers - timed, .each = needs(of_those_here, mean_bytes, costs.newcomer_ms)},
           {.viewers = 1, .each = needs(staying, has.dearest_bytes, costs.newcomer_ms)},
           {.viewers = no_limit, .each = needs(staying, mean_bytes, costs.newcomer_ms)}}};
}

double bytes_in_a_period(double mbit_s) {
  return mbit_s > 0 ? mbit_s * 125 * segment_period_ms : unlimited;
}

double places(std::uint32_t seen) {
  return seen == no_limit ? unlimited : seen;
}

/// What displaced viewers may fill, of something that others fill to `fill` of its `whole`. With none of the
/// slack, the last of them would find no edge that has a place.
double with_half_the_slack(double fill, double whole) {
  return std::max((whole + fill) / 2, fill);
}

std::uint32_t viewers_at(const fit::end& end) {
  constexpr double rounding_error = 1e-6;
  return whole_viewers(end.viewers + rounding_error);
}

}  // namespace

audience& audience::operator+=(const audience& other) {
  const auto mix = [](double& mean, double weight, double other_mean, double other_weight) {
    mean = ((mean * weight) + (other_mean * other_weight)) / (weight + other_weight);
  };
  // Each loop counts as one viewer more, so that an empty one has a weight.
  for (double loop_costs::* cost :
       {&loop_costs::viewer_ms, &loop_costs::newcomer_ms, &loop_costs::displaced_ms, &loop_costs::requests_ms,
        &loop_costs::reconnecting_ms}) {
    mix(costs.*cost, timed + loops, other.costs.*cost, other.timed + other.loops);
  }
  if (without_cdn && other.without_cdn) {
    mix(*without_cdn, viewers + loops, *other.without_cdn, other.viewers + other.loops);
  } else {
    without_cdn.reset();
  }
  loops += other.loops;
  viewers += other.viewers;
  timed += other.timed;
  watching += other.watching;
  loses_overlays = loses_overlays || other.loses_overlays;
  here += other.here;
  bytes += other.bytes;
  dearest_bytes = std::max(dearest_bytes, other.dearest_bytes);
  seen_for_joins = std::min(seen_for_joins + other.seen_for_joins, no_limit);
  seen_in_all = std::min(seen_in_all + other.seen_in_all, no_limit);
  seen_late = seen_late || other.seen_late;
  return *this;
}

void audience::add_reservations(std::uint32_t count) {
  viewers += count;
  watching += count;
  here += count;
  bytes += count * dearest_bytes;
}

supply supply::part(double of_it) const {
  supply less = *this;
  less.link_mbit_s *= of_it;
  less.compositing_share *= of_it;
  return less;
}

limits limits_for(const audience& has, const supply& given) {
  TOUCHLINE_ASSERT(given.share > 0 && given.share <= 1 && has.here <= has.viewers);
  const std::array<claim, 4> claims = list_of(has, given);
  const double link_bytes = bytes_in_a_period(given.link_mbit_s);
  const double loops_ms = static_cast<double>(has.loops) * segment_period_ms;
  // Viewers arrive only once, so that may take most of the slack.
  const double once_ms = loops_ms * std::max(tune::max_loop_fill(), tune::saturated_above());
  const fit joins = who_fits(
      claims, {.link_bytes = link_bytes * tune::max_link_fill() * given.link_share,
               .link_places = places(has.seen_for_joins),
               .loop_ms = loops_ms * tune::max_loop_fill() * given.share,
               .arrival_ms = once_ms * given.share,
               .reconnecting_ms = once_ms,
               // It keeps no room for lost sites, whose viewers can have plain video.
               .compositing_ms = given.compositing_share * segment_period_ms * tune::max_loop_fill()});
  const auto whole_edge = [&](double loop_fill) {
    amounts budget = no_budget;
    budget.link_bytes = link_bytes * with_half_the_slack(tune::max_link_fill(), payload_share);
    budget.link_places = places(has.seen_in_all);
    budget.loop_ms = loops_ms * loop_fill;
    return who_fits(claims, budget);
  };
  const fit reserve = whole_edge(tune::max_loop_fill());
  const std::uint32_t loops_with_slack =
      viewers_at(whole_edge(with_half_the_slack(tune::max_loop_fill(), 1)).loop);

  // However thin its link, an edge carries one viewer.
  const std::uint32_t least = has.viewers - has.here + 1;
  const auto on_link = [least](const fit& found, bool corrected) {
    return std::min(std::max(viewers_at(found.link), least),
                    corrected ? viewers_at(found.measured_link) : no_limit);
  };
  const std::uint32_t link = on_link(joins, true);
  const std::uint32_t loops = has.loses_overlays ? has.watching : std::max(viewers_at(joins.loop), has.timed);
  const std::uint32_t compositing = std::max(viewers_at(joins.compositing), has.timed);
  const std::uint32_t most = std::min({link, loops, compositing});
  shortage short_of = most == loops ? shortage::processor : shortage::network;
  short_of = most < std::min(link, loops) ? shortage::compositing : short_of;
  return {.on_link = link,
          .on_loops = viewers_at(joins.loop),
          .fitting = std::min(most, viewers_at(joins.loop)),
          .joins = most,
          .short_of = short_of,
          .on_whole_link = on_link(reserve, true),
          .with_reserve = std::min(viewers_at(reserve.loop), on_link(reserve, true)),
          .firm = std::min(loops, on_link(joins, has.seen_late)),
          .firm_with_slack = std::min(loops_with_slack, on_link(reserve, has.seen_late))};
}

}  // namespace touchline::edge
