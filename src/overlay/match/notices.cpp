#include "overlay/match/notices.h"

#include <algorithm>
#include <map>
#include <utility>

#include "overlay/input/events.h"

namespace touchline::overlay {
namespace {

/// Of each kind, and of each figure. The earlier ones are kept in case the later are deleted.
constexpr int remembered = 8;

template <class Notice>
using notice_list = google::protobuf::RepeatedPtrField<Notice>;

template <class Notice>
void keep_newest(notice_list<Notice>& list, int of_each_name) {
  std::map<std::string, int> kept;
  for (Notice& each : std::exchange(list, {})) {
    std::string name;
    if constexpr (std::is_same_v<Notice, supplied_figure>) {
      name = each.name();
    }
    if ((kept.size() < max_supplied_figures || kept.contains(name)) && ++kept[name] <= of_each_name) {
      list.Add(std::move(each));
    }
  }
}

/// What the event `seq` says now takes the place of what it said before.
template <class Notice>
void revise(notice_list<Notice>& list, std::vector<Notice> said, std::uint64_t seq) {
  if (said.empty() && std::ranges::count(list, seq, &Notice::seq) == 0) {
    return;
  }
  std::ranges::for_each(said, [seq](Notice& each) { each.set_seq(seq); });
  std::ranges::remove_copy(list, std::back_inserter(said), seq, &Notice::seq);
  std::ranges::stable_sort(said, std::greater{}, &Notice::seq);
  list.Assign(said.begin(), said.end());
  keep_newest(list, remembered);
}

}  // namespace

void apply_notices(match_state& state, const event_content& content, millis time_ms, std::uint64_t seq) {
  std::vector<added_time> added;
  if (content.added_minutes) {
    added.emplace_back().set_minutes(*content.added_minutes);
  }
  std::vector<var_check> checks;
  if (content.var_is_running) {
    checks.emplace_back().set_running(*content.var_is_running);
    checks.back().set_began_ms(time_ms);
  }
  revise(*state.mutable_added(), std::move(added), seq);
  revise(*state.mutable_var(), std::move(checks), seq);
  revise(*state.mutable_supplied(), content.figures, seq);
}

void keep_notices_in_force(match_state& state) {
  std::uint64_t verdict_seq = state.period().seq();
  for (const incident& each : state.incidents()) {
    verdict_seq = each.has_cancels() ? std::max(verdict_seq, each.seq()) : verdict_seq;
  }
  const bool time_is_added =
      !state.added().empty() && state.added(0).minutes() > 0 && state.added(0).seq() > state.period().seq();
  const bool var_is_running =
      !state.var().empty() && state.var(0).running() && state.var(0).seq() > verdict_seq;
  keep_newest(*state.mutable_added(), time_is_added ? 1 : 0);
  keep_newest(*state.mutable_var(), var_is_running ? 1 : 0);
  keep_newest(*state.mutable_supplied(), 1);
}

}  // namespace touchline::overlay
