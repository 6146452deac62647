#include "edge/load/fit.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "util/assert.h"

namespace touchline::edge {
namespace {

/// Hands out one budget to the claims that `counts` picks. Returns where it ends, and leaves the rest in it.
template <class Filter>
fit::end hand_out(std::span<const claim> claims, double amounts::* kind, double& left, Filter counts) {
  double covered = 0;
  for (const claim& next : claims) {
    const double each = counts(next) ? next.each.*kind : 0;
    if (each > 0 && left < unlimited) {
      if (next.viewers * each > left) {
        return {covered + (std::max(std::exchange(left, 0.0), 0.0) / each), next.rank};
      }
      left -= next.viewers * each;
    }
    covered += next.viewers;
  }
  return {};
}

}  // namespace

fit who_fits(std::span<const claim> claims, const amounts& budget, double bytes_before_cdn) {
  TOUCHLINE_ASSERT(std::ranges::is_sorted(claims, {}, &claim::rank));
  amounts left = budget;
  const auto stays = [](const claim& each) { return !each.can_use_cdn; };
  const auto to_all = [&](double amounts::* kind) {
    return hand_out(claims, kind, left.*kind, [](const claim& /*each*/) { return true; });
  };
  fit found{.loop = std::ranges::min(
                {to_all(&amounts::loop_ms), to_all(&amounts::arrival_ms), to_all(&amounts::reconnecting_ms)},
                {}, &fit::end::viewers),
            .compositing = to_all(&amounts::compositing_ms),
            .link = hand_out(claims, &amounts::link_bytes, left.link_bytes, stays),
            .measured_link = hand_out(claims, &amounts::link_places, left.link_places, stays)};
  if (budget.link_bytes < unlimited) {
    double bytes = bytes_before_cdn - (budget.link_bytes - left.link_bytes);
    found.link_with_cdn = hand_out(claims, &amounts::link_bytes, bytes, std::not_fn(stays));
  }
  return found;
}

level fit::level_of(const claim& viewer) const {
  // One for whom there is no time to composite gets plain video, which takes no seat from anyone.
  if (!loop.covers(viewer.rank) || (!viewer.can_use_cdn && !link.covers(viewer.rank))) {
    return viewer.movable ? level::move : level::spare;
  }
  return viewer.can_use_cdn && !link_with_cdn.covers(viewer.rank) ? level::cdn : level::own;
}

}  // namespace touchline::edge
