#include "rehearsal/scenario/audience.h"

#include <algorithm>

namespace touchline::rehearsal {
namespace {

enum stream : std::uint8_t { seat_sites, occupants, favourites };

double curve_at(const std::vector<audience_point>& curve, double at_s) {
  const auto next = std::ranges::upper_bound(curve, at_s, {}, &audience_point::at_s);
  if (next == curve.begin() || next == curve.end()) {
    return (next == curve.begin() ? curve.front() : curve.back()).viewers;
  }
  const audience_point& last = *(next - 1);
  return std::lerp(last.viewers, next->viewers, (at_s - last.at_s) / (next->at_s - last.at_s));
}

}  // namespace

audience::audience(const scenario& play)
    : play_(play),
      seeded_(play.seed),
      sites_(play.network.sites, play.audience.site_skew),
      languages_(play.match.languages, play.audience.choice_skew),
      stats_(play.match.stats, play.audience.choice_skew),
      sponsors_(play.match.sponsors, play.audience.choice_skew) {}

std::uint64_t audience::seats_taken(double at_s) const {
  constexpr double opening_s = 5;
  const double still_outside = curve_at(play_.audience.viewers, 0) * std::max(0.0, 1 - at_s / opening_s);
  return static_cast<std::uint64_t>(std::max(0.0, curve_at(play_.audience.viewers, at_s) - still_outside));
}

std::uint64_t audience::seats() const {
  return static_cast<std::uint64_t>(
      std::ranges::max(play_.audience.viewers, {}, &audience_point::viewers).viewers);
}

site_id audience::site_of(std::uint64_t seat) const {
  rng own = seeded_.fork(seat_sites).fork(seat);
  return sites_.draw(own);
}

rng audience::occupant(std::uint64_t seat, std::uint32_t nth) const {
  return seeded_.fork(occupants).fork(seat).fork(nth);
}

manner audience::draw_manner(rng& from) const {
  const double drawn = from.unit();
  if (drawn < play_.audience.playlist_share) {
    return manner::stock;
  }
  return drawn < play_.audience.playlist_share + play_.audience.slow_share ? manner::slow : manner::live;
}

combination audience::draw_choice(rng& from, site_id site) const {
  combination choice{languages_.draw(from), stats_.draw(from), sponsors_.draw(from)};
  if (from.chance(play_.audience.local_taste)) {
    choice.language =
        static_cast<std::uint16_t>(seeded_.fork(favourites).fork(site).below(play_.match.languages));
  }
  return choice;
}

combination audience::draw_uniform_choice(rng& from) const {
  const auto any = [&](std::size_t count) { return static_cast<std::uint16_t>(from.below(count)); };
  return {any(play_.match.languages), any(play_.match.stats), any(play_.match.sponsors)};
}

}  // namespace touchline::rehearsal
