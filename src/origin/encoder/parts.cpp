#include "origin/encoder/parts.h"

#include "origin/encoder/ladder.h"
#include "origin/encoder/tracks.h"
#include "origin/encoder/twins.h"

namespace touchline::origin::encoder {
namespace {

void extend_run(encoder_run& run, const staged_segment& closed, millis closed_ms, millis now_ms) {
  media_span grown = run.sealed();
  const millis added_ms = std::max<millis>(closed_ms - duration_ms(grown), 0);
  // The rest counts as having come at its own pace, so a late close says nothing about the encoder.
  const auto later = [&](millis at_ms) { return std::max(at_ms, std::min(at_ms + added_ms, now_ms)); };
  grown.set_end_ms(grown.end_ms() + added_ms);
  grown.set_arrived_ms(later(grown.arrived_ms()));
  for (media_span& span : *run.mutable_spans()) {
    if (span.fingerprint() == grown.fingerprint()) {  // a twin's can start before what was sealed of it
      span.set_end_ms(grown.end_ms());
      span.set_arrived_ms(grown.arrived_ms());
    }
  }
  *run.mutable_sealed() = grown;
  run.set_sealed_sequence(closed.last_sequence());
  if (staged_segment& newest = *run.mutable_newest(); identity_of(newest).starts_with(grown.fingerprint())) {
    newest.set_size(closed.size());
    newest.set_last_sequence(closed.last_sequence());
    newest.set_arrived_ms(grown.arrived_ms());
    run.set_heard_ms(later(run.heard_ms()));
  }
}

}  // namespace

bool is_one_stream(encoder_state& state) {
  return active_ladder(state).size() == 1;
}

bool may_open(encoder_state& state, std::uint64_t staged_id, const std::vector<model::part>& open,
              millis newest_part_ms) {
  const staged_segment* parts =
      find_in(state.staged(), [staged_id](const staged_segment& each) { return each.id() == staged_id; });
  const encoder_run* run = parts == nullptr ? nullptr : find_run(state, parts->run());
  if (run == nullptr) {
    return false;
  }
  const auto span = span_of(*parts, run->init());
  if (const auto until_ms = shown_until_ms(state, *run); until_ms && span) {
    const millis grown_ms =
        open.empty() ? 0 : length_ms(open, 0) - duration_ms(find_run(state, state.sealed_run())->sealed());
    const millis waited_ms =
        span->end_ms() - newest_part_ms - std::max(*until_ms + grown_ms, span->start_ms());
    return waited_ms >= twin_wait_ms + state.distance_ms();
  }
  return run->id() == state.active_run() && run->id() == state.sealed_run() && is_one_stream(state);
}

std::vector<model::track> close_open_segment(encoder_state& state, const staged_segment& closed,
                                             const std::vector<model::part>& parts, millis now_ms) {
  if (encoder_run* run = find_run(state, state.open_run())) {
    extend_run(*run, closed, length_ms(parts, 0), now_ms);
  }
  state.clear_open_run();
  return extend_tracks(state, closed, parts);
}

}  // namespace touchline::origin::encoder
