#include "origin/archive/match_turns.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis turn_retry_ms = 2000;
constexpr int lasting_failures = 3;

}  // namespace

bool match_turns::try_begin(match_id match, page_number page) {
  const millis now_ms = context_.clock.now_ms();
  const auto [found, is_new] = turns_.try_emplace(match);
  turn& mine = found->second;
  if (mine.busy) {
    return false;
  }
  if (is_new || mine.page.value_or(page) != page) {
    const auto rank = [match](node_id origin) { return util::stable_hash(match, origin); };
    const auto is_ahead = [&](node_id other) { return rank(other) < rank(context_.view.self()); };
    mine = {.due_ms = now_ms + (std::ranges::count_if(context_.view.origins(), is_ahead) * turn_ms_)};
  }
  mine.page = page;
  mine.busy = now_ms >= mine.due_ms;
  return mine.busy;
}

void match_turns::end(const model::match_info& match, const std::string& error) {
  turn& mine = turns_.at(match.id());
  if (error.empty()) {
    mine = {};
    return;
  }
  mine = {mine.page, context_.clock.now_ms() + turn_retry_ms, false, mine.failures + 1, error};
  failures_.Increment();
  log::error(failure_, {{"match", match.name()}, {"cause", error}});
}

void match_turns::rest(match_id match) {
  if (const auto mine = turns_.find(match); mine != turns_.end() && !mine->second.busy) {
    turns_.erase(mine);
  }
}

std::string match_turns::lasting_error() const {
  const auto failing =
      std::ranges::find_if(turns_, [](const auto& each) { return each.second.failures >= lasting_failures; });
  return failing == turns_.end() ? "" : failing->second.error;
}

}  // namespace touchline::origin
