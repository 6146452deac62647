#include "admin/totals_json.h"

#include <algorithm>
#include <numeric>

#include "ads/tracking.h"
#include "model/session_text.h"

namespace touchline::admin {
namespace {

util::json counts_json(const model::match_info& match, const std::vector<std::uint64_t>& by_sponsor) {
  std::uint64_t total = 0;
  util::json sponsors = util::json::object();
  for (int index = 0; index < match.choices().sponsors_size() && index < std::ssize(by_sponsor); ++index) {
    total += by_sponsor[index];
    if (by_sponsor[index] > 0) {
      sponsors[match.choices().sponsors(index)] = by_sponsor[index];
    }
  }
  util::json shown{{"total", total}, {"sponsors", std::move(sponsors)}};
  if (match.choices().has_advertising()) {
    shown["ads"] = ads::counts_json(match.choices().advertising(), by_sponsor);
  }
  return shown;
}

/// Otherwise this node's catalogue is behind the ledger.
bool can_name(const model::catalogue& choices, const std::vector<std::uint64_t>& by_sponsor) {
  for (std::size_t index = choices.sponsors_size(); index < by_sponsor.size(); ++index) {
    if (by_sponsor[index] > 0 && !ads::events_of(choices.advertising(), index)) {
      return false;
    }
  }
  return true;
}

/// Which match it is for, as of when, and whether it is final.
util::json heading_json(const model::match_info& match, const sessions::totals& counted) {
  util::json heading{
      {"match", match.name()}, {"complete_as_of", counted.complete_as_of_ms}, {"final", counted.is_final}};
  if (match.choices().bills_deliveries()) {
    heading["billing"] = "delivered";
  }
  return heading;
}

bool same_counts(std::vector<std::uint64_t> a, std::vector<std::uint64_t> b) {
  a.resize(std::max(a.size(), b.size()));
  b.resize(a.size());
  return a == b;
}

}  // namespace

std::optional<util::json> totals_json(const model::match_info& match, const sessions::totals& counted) {
  if (!can_name(match.choices(), counted.by_sponsor)) {
    return std::nullopt;
  }
  util::json shown = counts_json(match, counted.by_sponsor);
  shown.update(heading_json(match, counted));
  return shown;
}

std::optional<util::json> stretches_json(const model::match_info& match,
                                         const sessions::stretch_table& counted) {
  const auto& starts_ms = match.stretch_starts_ms();
  if (starts_ms.size() < std::min<std::ptrdiff_t>(std::ssize(counted), max_timed_stretches)) {
    return std::nullopt;
  }
  util::json shown = util::json::array();
  for (const std::vector<std::uint64_t>& by_sponsor : counted) {
    const auto index = static_cast<int>(shown.size());
    const std::size_t first = shown.size() * stretch_segments;
    shown.push_back({{"first", first},
                     {"last", first + stretch_segments - 1},
                     {"from_ms", index < starts_ms.size() ? util::json(starts_ms[index]) : util::json()}});
    shown.back().update(counts_json(match, by_sponsor));
  }
  return shown;
}

std::optional<util::json> survey_json(const model::match_info& match, sessions::totals counted,
                                      const sessions::stretch_table& table) {
  const std::vector<std::uint64_t> sums = sessions::sum_of(table);
  if (counted.is_final || counted.complete_as_of_ms == 0) {
    counted.is_final = counted.is_final && same_counts(counted.by_sponsor, sums);
    counted.by_sponsor = sums;
  } else if (std::reduce(sums.begin(), sums.end()) <
             std::reduce(counted.by_sponsor.begin(), counted.by_sponsor.end())) {
    return std::nullopt;  // a loss that is about to be reported
  }
  std::optional<util::json> shown = totals_json(match, counted);
  const std::optional<util::json> stretches = stretches_json(match, table);
  if (!shown || !stretches) {
    return std::nullopt;
  }
  (*shown)["stretches"] = *stretches;
  return shown;
}

std::optional<util::json> runs_json(const model::match_info& match,
                                    const std::vector<sessions::impression_run>& runs) {
  util::json shown{{"runs", util::json::array()}};
  for (const sessions::impression_run& run : runs) {
    const model::advertising& all = match.choices().advertising();
    if (const auto events = ads::events_of(all, run.sponsor)) {
      shown["ads"].push_back(
          {{"first", run.first},
           {"last", run.last},
           {"creative", all.creatives(events->creative).name()},
           {"events", std::vector(ad_events.begin() + events->first, ad_events.begin() + events->end)}});
      continue;
    }
    if (run.sponsor >= match.choices().sponsors_size()) {
      return std::nullopt;
    }
    shown["runs"].push_back(
        {{"first", run.first}, {"last", run.last}, {"sponsor", match.choices().sponsors(run.sponsor)}});
  }
  return shown;
}

std::optional<util::json> export_json(const model::match_info& match, const sessions::totals& counted,
                                      const sessions::session_page& page) {
  util::json listed = util::json::array();
  for (const sessions::session_runs& each : page.sessions) {
    std::optional<util::json> entry = runs_json(match, each.runs);
    if (!entry) {
      return std::nullopt;
    }
    for (const auto& [basis, runs] :
         {std::pair("delivered", &each.delivered), {"redirected", &each.redirected}}) {
      const std::optional<util::json> unacknowledged = runs_json(match, *runs);
      if (!unacknowledged) {
        return std::nullopt;
      }
      if (!runs->empty()) {
        (*entry)[basis] = *unacknowledged;
      }
    }
    (*entry)["session"] = session_text(each.session);
    listed.push_back(std::move(*entry));
  }
  util::json shown = heading_json(match, counted);
  if (match.choices().has_advertising()) {
    shown["has_ads"] = true;
  }
  shown["sessions"] = std::move(listed);
  shown["next"] = page.next ? util::json(*page.next) : util::json();
  return shown;
}

util::json deliveries_json(const model::match_info& match,
                           const std::optional<sessions::delivery_totals>& counted, bool by_stretch) {
  const auto figure = [&](const std::vector<std::uint64_t>& by_sponsor,
                          const sessions::stretch_table& table) {
    const std::optional<util::json> stretches = by_stretch ? stretches_json(match, table) : util::json();
    if (!can_name(match.choices(), by_sponsor) || !stretches) {
      return util::json();
    }
    util::json shown = counts_json(match, by_sponsor);
    if (by_stretch) {
      shown["stretches"] = *stretches;
    }
    if (counted->incomplete) {
      shown["incomplete"] = true;
    }
    if (counted->missing_viewer_s > 0) {
      shown["missing_viewer_s"] = counted->missing_viewer_s;
    }
    return shown;
  };
  util::json both{{"delivered", counted ? figure(counted->by_sponsor, counted->stretches) : util::json()}};
  if (counted && !counted->redirected.empty()) {
    both["redirected"] = figure(counted->redirected, counted->redirected_stretches);
  }
  return both;
}

}  // namespace touchline::admin
