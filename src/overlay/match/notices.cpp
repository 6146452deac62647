#include "overlay/match/notices.h"

#include <algorithm>
#include <map>
#include <utility>

#include "overlay/input/events.h"

namespace touchline::overlay {
namespace {

/// The newest come first. Each name keeps its last value but one too, in case the last is deleted.
void supply(match_state& state, const std::vector<supplied_figure>& figures, std::uint64_t seq) {
  constexpr int kept_a_name = 2;
  std::vector<supplied_figure> all = figures;
  std::ranges::for_each(all, [seq](supplied_figure& each) { each.set_seq(seq); });
  std::ranges::remove_copy(state.supplied(), std::back_inserter(all), seq, &supplied_figure::seq);
  std::ranges::stable_sort(all, std::greater{}, &supplied_figure::seq);
  state.clear_supplied();
  std::map<std::string, int> kept;
  for (supplied_figure& each : all) {
    if ((kept.size() < max_supplied_figures || kept.contains(each.name())) &&
        ++kept[each.name()] <= kept_a_name) {
      *state.add_supplied() = std::move(each);
    }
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
  if (!content.figures.empty() || content.amends != 0) {
    supply(state, content.figures, seq);
  }
}

}  // namespace touchline::overlay
