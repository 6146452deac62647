#include "overlay/match/lower_thirds.h"

#include <algorithm>
#include <deque>
#include <ranges>
#include <utility>

namespace touchline::overlay {
namespace {

void end_turn(std::deque<lower_third>& queue) {
  lower_third& shown = queue.front();
  if (shown.players_size() <= players_a_page) {
    queue.pop_front();
    return;
  }
  shown.mutable_players()->DeleteSubrange(0, players_a_page);
  shown.clear_since_ms();
}

}  // namespace

void queue_lower_thirds(match_state& state, millis time_ms, millis oldest_ms, const match_state& previous,
                        std::uint64_t previous_feed_seq) {
  const auto known = std::exchange(*state.mutable_lower_thirds(), {});
  std::deque<lower_third> queue;
  for (lower_third queued : previous.lower_thirds()) {
    // Its event may have been amended or deleted.
    if (const auto now = std::ranges::find(known, queued.seq(), &lower_third::seq); now != known.end()) {
      queued.set_title(now->title());
      queued.set_text(now->text());
      queue.push_back(std::move(queued));
    }
  }
  for (const lower_third& each : known | std::views::reverse) {
    if (each.seq() > previous_feed_seq && each.time_ms() > oldest_ms) {
      queue.push_back(each);
    }
  }
  if (!queue.empty() && queue.front().has_since_ms() &&
      time_ms - queue.front().since_ms() >= millis{queue.front().duration_s()} * 1000) {
    end_turn(queue);
  }
  if (!queue.empty() && !state.banners().empty()) {
    queue.front().clear_since_ms();
  } else if (!queue.empty() && !queue.front().has_since_ms()) {
    queue.front().set_since_ms(time_ms);
  }
  state.mutable_lower_thirds()->Add(queue.begin(), queue.end());
}

}  // namespace touchline::overlay
