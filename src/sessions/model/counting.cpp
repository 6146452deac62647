#include "sessions/model/counting.h"

#include "model/ad_play.h"

namespace touchline::sessions {
namespace {

/// Whether the runs hold every segment from `first` to the end of the last run. Their labels do not matter: a
/// segment that two ads share is labelled with the earlier.
bool reaches_back_to(std::span<const run> runs, segment_number first) {
  std::size_t index = runs.size() - 1;
  while (runs[index].first > first && index > 0 && runs[index - 1].last + 1 == runs[index].first) {
    --index;
  }
  return runs[index].first <= first;
}

}  // namespace

run_list counted(std::span<const run> runs, std::size_t from) {
  run_list worth;
  for (std::size_t index = from; index < runs.size(); ++index) {
    const run& each = runs[index];
    const std::optional<ad_play> play = ad_play::of(each.start());
    if (!play) {
      worth.push_back(each);
    } else if (reaches_back_to(runs.first(index + 1), play->begins_in())) {
      for (const impression& event : play->events()) {
        if (event.segment >= each.first && event.segment <= each.last) {
          worth.push_back(run::of(event));
        }
      }
    }
  }
  return worth;
}

counted_deliveries counted_by_delivery(const record& session, std::uint32_t bill) {
  const session_control& held = *session.control;
  if (bill != 0 && bill == held.billed.bill) {
    return {{held.billed.delivered.begin(), held.billed.delivered.end()},
            {held.billed.redirected.begin(), held.billed.redirected.end()}};
  }
  if (bill != 0 || held.delivered.empty()) {
    return {};
  }
  const run_list added = runs_without(counted(received_by(session)), counted(session.runs));
  run_list by_cdn;
  for (const segment_range& each : held.redirected) {
    by_cdn.push_back({each.first, each.last});
  }
  const run_list by_edge = runs_without(added, by_cdn);
  return {by_edge, runs_without(added, by_edge)};
}

}  // namespace touchline::sessions
