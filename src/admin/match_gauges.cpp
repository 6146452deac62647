#include "admin/match_gauges.h"

namespace touchline::admin {

void match_gauges::set(const match_figures& match, millis now_ms, bool totals_stale, bool lost_impressions) {
  if (match.totals_final && match.audience.viewers == 0 && !lost_impressions) {
    return;
  }
  const util::labels named{{"match", match.name}};
  const std::string_view state = match_state_names.at(static_cast<std::size_t>(match.state(now_ms)));
  state_.set({{"match", match.name}, {"state", std::string(state)}}, 1);
  viewers_.set(named, static_cast<double>(match.audience.viewers));
  plain_.set(named, match.audience.share_of(match.audience.plain));
  slow_.set(named, match.audience.share_of(match.audience.slow));
  stalls_.set(named, match.audience.stalls_per_s);
  breaks_.set(named, match.newest ? match.newest->source_discontinuities() -
                                        std::min(match.twin_takeovers, match.newest->source_discontinuities())
                                  : 0);
  silent_feeds_.set(named, static_cast<double>(match.silent_feeds(now_ms).size()));
  stale_.set(named, totals_stale ? 1 : 0);
  lost_.set(named, lost_impressions ? 1 : 0);
}

void match_gauges::remove_others() {
  for (util::gauge_family* each :
       {&state_, &viewers_, &plain_, &slow_, &stalls_, &breaks_, &silent_feeds_, &stale_, &lost_}) {
    each->remove_others();
  }
}

}  // namespace touchline::admin
