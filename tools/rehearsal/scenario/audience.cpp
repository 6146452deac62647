#include "rehearsal/scenario/audience.h"

#include <algorithm>

namespace touchline::rehearsal {
namespace {

enum stream : std::uint8_t { slot_sites, occupants, favourites };

double curve_at(const std::vector<audience_point>& curve, double at_s) {
  const auto next = std::ranges::upper_bound(curve, at_s, {}, &audience_point::at_s);
  if (next == curve.begin() || next == curve.end()) {
    return (next == curve.begin() ? curve.front() : curve.back()).viewers;
  }
  const audience_point& last = *(next - 1);
  return std::lerp(last.viewers, next->viewers, (at_s - last.at_s) / (next->at_s - last.at_s));
}

}  // namespace

audience::audience(const scenario& settings)
    : settings_(settings),
      seeded_(settings.seed),
      sites_(settings.network.sites, settings.audience.site_skew),
      languages_(settings.match.languages, settings.audience.choice_skew),
      stats_(settings.match.stats, settings.audience.choice_skew),
      sponsors_(settings.match.sponsors, settings.audience.choice_skew) {}

std::uint64_t audience::slots_taken(double at_s) const {
  constexpr double ramp_s = 5;
  const double not_yet_joined = curve_at(settings_.audience.viewers, 0) * std::max(0.0, 1 - at_s / ramp_s);
  return static_cast<std::uint64_t>(
      std::max(0.0, curve_at(settings_.audience.viewers, at_s) - not_yet_joined));
}

std::uint64_t audience::slots() const {
  return static_cast<std::uint64_t>(
      std::ranges::max(settings_.audience.viewers, {}, &audience_point::viewers).viewers);
}

site_id audience::site_of(std::uint64_t slot) const {
  rng own = seeded_.fork(slot_sites).fork(slot);
  return sites_.draw(own);
}

rng audience::occupant(std::uint64_t slot, std::uint32_t nth) const {
  return seeded_.fork(occupants).fork(slot).fork(nth);
}

behaviour audience::draw_behaviour(rng& from) const {
  const double drawn = from.unit();
  if (drawn < settings_.audience.playlist_share) {
    return behaviour::stock;
  }
  if (drawn >= 1 - settings_.audience.one_url_share) {
    return behaviour::one_url;
  }
  return drawn < settings_.audience.playlist_share + settings_.audience.slow_share ? behaviour::slow
                                                                                   : behaviour::live;
}

combination audience::draw_choice(rng& from, site_id site) const {
  combination choice{languages_.draw(from), stats_.draw(from), sponsors_.draw(from)};
  if (from.chance(settings_.audience.local_taste)) {
    choice.language =
        static_cast<std::uint16_t>(seeded_.fork(favourites).fork(site).below(settings_.match.languages));
  }
  if (const double drawn = settings_.match.pictures ? from.unit() : 1;
      drawn < settings_.audience.clean_share) {
    choice.picture = picture_choice::clean;
  } else if (drawn < settings_.audience.clean_share + settings_.audience.moments_share) {
    choice.picture = picture_choice::moments;
  }
  return choice;
}

combination audience::draw_uniform_choice(rng& from) const {
  const auto any = [&](std::size_t count) { return static_cast<std::uint16_t>(from.below(count)); };
  return {any(settings_.match.languages), any(settings_.match.stats), any(settings_.match.sponsors)};
}

}  // namespace touchline::rehearsal
