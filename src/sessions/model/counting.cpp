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

run_list counted_by_delivery(const record& session) {
  return session.control->delivered.empty()
             ? run_list()
             : runs_without(counted(received_by(session)), counted(session.runs));
}

}  // namespace touchline::sessions
