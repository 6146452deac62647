#include "rehearsal/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "util/bytes.h"

#include "rehearsal/scenario/rng.h"

namespace touchline::rehearsal {
namespace {

constexpr std::size_t max_tracks = 16;

void apply_ladder(scenario& settings, const resizing& to) {
  auto& [rungs, commentaries, range, surround] = settings.ladder;
  rungs = to.ladder.empty() ? rungs : plan_rungs(to.ladder);
  commentaries = std::min<std::size_t>(to.commentaries.value_or(commentaries), settings.match.languages);
  settings.match.pictures = settings.audience.clean_share + settings.audience.moments_share > 0;
  settings.match.pixels = settings.match.pixels || to.pixels || settings.match.pictures;
  // They need real video.
  if (rungs.empty() &&
      (settings.match.encrypted || settings.match.pictures || longest_break_s(settings) > 0)) {
    rungs = plan_rungs({"180"});
  }
  if (rungs.empty() && settings.match.pixels) {
    throw std::runtime_error("pixels need real video; give a ladder too, such as --ladder 720,480,360");
  }
  if (!rungs.empty() && rungs.size() + commentaries > max_tracks) {
    throw std::runtime_error(fmt::format("a match has at most {} rungs and commentaries", max_tracks));
  }
  if (!rungs.empty() && !settings.match.pixels) {  // proofs of a multiplex's parts cannot be checked
    settings.match.parts = 1;
  }
  const bool has_hevc = std::ranges::any_of(rungs, &ingest::rung::hevc);
  if (range != model::sdr_range && !has_hevc) {
    throw std::runtime_error(R"(hdr is for HEVC rungs; give one, such as "2160:20000:hevc")");
  }
  if (has_hevc && settings.match.pictures) {
    throw std::runtime_error(
        "HEVC has no clean picture; leave out those rungs, or the audience's choice of picture");
  }
  if (surround && (rungs.empty() || commentaries == 0 || settings.match.parts > 1)) {
    throw std::runtime_error("surround needs a ladder, a commentary and whole segments");
  }
}

}  // namespace

std::vector<ingest::rung> plan_rungs(const std::vector<std::string>& rungs) {
  ingest::ladder_options options;
  std::ranges::transform(rungs, std::back_inserter(options.rungs), ingest::parse_rung);
  const int highest = std::ranges::max(options.rungs, {}, &ingest::rung::height).height;
  return ingest::plan_ladder({.height = highest}, options).rungs;
}

std::vector<std::string> rung_names(const ladder_settings& ladder) {
  std::vector<std::string> names;
  std::ranges::transform(ladder.rungs, std::back_inserter(names), [](ingest::rung each) {
    return fmt::format("{}:{}{}", each.height, each.kbit_s, each.hevc ? ":hevc" : "");
  });
  return names;
}

scenario resized(scenario settings, const resizing& to) {
  const network_settings was = settings.network;
  network_settings& now = settings.network;
  const double density = to.density.value_or(1);
  now.sites = to.sites.value_or(was.sites);
  now.machines_per_site = to.machines.value_or(was.machines_per_site);
  now.capacity = to.capacity.value_or(static_cast<std::uint32_t>(std::ceil(was.capacity * density)));
  const double more_viewers = density * now.sites * now.machines_per_site / was.sites / was.machines_per_site;
  const double more_machines = 1.0 * now.sites * now.machines_per_site / was.sites / was.machines_per_site;
  now.shared_mbit_s *= more_machines;
  const double longer = to.duration_s.value_or(settings.duration_s) / settings.duration_s;

  settings.duration_s = to.duration_s.value_or(settings.duration_s);
  settings.seed = settings.match.seed = to.seed.value_or(settings.seed);
  settings.match.cost = to.cost.value_or(settings.match.cost);
  settings.match.parts = to.parts.value_or(settings.match.parts);
  apply_ladder(settings, to);
  publishing::require_room_for_parts(settings.match);
  for (audience_point& point : settings.audience.viewers) {
    point.at_s *= longer;
    point.viewers = std::round(point.viewers * more_viewers);
  }
  for (happening& each : settings.happenings) {
    each.at_s *= longer;
    each.mbit_s *= more_machines;
    each.viewers = std::round(each.viewers * more_viewers);
    if (each.for_s) {
      *each.for_s *= longer;
    }
    if (each.what == action::ad_break) {
      each.for_s = std::clamp(each.for_s.value_or(0), min_break_s, max_break_s);
    }
    if (each.target == target_kind::some_machines) {
      each.number = (each.number * now.machines_per_site + was.machines_per_site - 1) / was.machines_per_site;
    } else if (each.target == target_kind::numbered_site) {
      each.number %= now.sites;
    }
  }
  return settings;
}

double longest_break_s(const scenario& settings) {
  double longest = 0;
  for (const happening& each : settings.happenings) {
    longest = std::max(longest, each.what == action::ad_break ? each.for_s.value_or(0) : 0);
  }
  return longest;
}

bool cdn_is_down_at(const scenario& settings, double at_s) {
  constexpr double restart_s = 2;
  return std::ranges::any_of(settings.happenings, [&](const happening& each) {
    return each.target == target_kind::cdn && at_s >= each.at_s &&
           (!each.for_s || at_s < each.at_s + *each.for_s + restart_s);
  });
}

double viewer_mbit_s_of(const network_settings& network, std::uint32_t address) {
  return network.min_viewer_mbit_s *
         std::pow(network.max_viewer_mbit_s / network.min_viewer_mbit_s, rng(address).unit());
}

double shared_mbit_s_at(const scenario& settings, double at_s) {
  happening latest{.mbit_s = settings.network.shared_mbit_s};
  for (const happening& each : settings.happenings) {
    if (each.what == action::squeeze && each.at_s >= latest.at_s && each.at_s <= at_s &&
        (!each.for_s || at_s < each.at_s + *each.for_s)) {
      latest = each;
    }
  }
  return latest.mbit_s;
}

scenario match_of(scenario whole, std::uint32_t index) {
  constexpr double audience_share = 1.0 / 50;
  if (index > 0) {
    whole.seed = whole.match.seed = util::stable_hash(index, whole.seed);
    whole.happenings.clear();
    for (audience_point& point : whole.audience.viewers) {
      point.viewers = std::ceil(point.viewers * audience_share);
    }
  }
  return whole;
}

}  // namespace touchline::rehearsal
