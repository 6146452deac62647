#include "overlay/match/notices.h"

#include <algorithm>
#include <utility>

#include "overlay/input/events.h"

namespace touchline::overlay {
namespace {

void supply(match_state& state, supplied_figure figure, std::uint64_t seq) {
  figure.set_seq(seq);
  auto& all = *state.mutable_supplied();
  auto place = std::ranges::find(all, figure.name(), &supplied_figure::name);
  if (place == all.end() && std::cmp_equal(all.size(), max_supplied_figures)) {
    place = std::ranges::min_element(all, {}, &supplied_figure::seq);
  }
  if (place == all.end()) {
    all.Add(std::move(figure));
  } else if (seq >= place->seq()) {
    *place = std::move(figure);
  }
}

}  // namespace

void apply_notices(match_state& state, const event_content& content, millis time_ms, std::uint64_t seq) {
  if (seq == state.added().seq() || (content.added_minutes && seq > state.added().seq())) {
    state.mutable_added()->set_minutes(content.added_minutes.value_or(0));
    state.mutable_added()->set_seq(seq);
  }
  if (seq == state.var().seq() || (content.var_is_running && seq > state.var().seq())) {
    state.mutable_var()->set_running(content.var_is_running.value_or(false));
    state.mutable_var()->set_began_ms(time_ms);
    state.mutable_var()->set_seq(seq);
  }
  for (const supplied_figure& figure : content.figures) {
    supply(state, figure, seq);
  }
}

}  // namespace touchline::overlay
