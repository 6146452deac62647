#include "sessions/client/round_budget.h"

#include <algorithm>
#include <utility>

#include "sessions/client/round_schedule.h"
#include "sessions/model/quorum.h"

namespace touchline::sessions {
namespace {

constexpr millis least_gather_ms = 2;
constexpr millis least_gap_ms = 40;
/// Each also brings a reply.
constexpr millis request_cost_ms = 2 * cluster::message_spacing_ms;
/// How much of the budget can be saved up. It covers the seconds in which a lost machine's viewers arrive.
constexpr millis saved_up_ms = 6000;

}  // namespace

void round_budget::when_allowed(shard_id shard, std::function<void()> send) {
  called_.insert(shard);
  waiting_.push_back(std::move(send));
  if (!timer_.pending()) {
    timer_.once(std::max(not_before_ms_ - clock_.now_ms(), least_gather_ms), [this] { send_all(); });
  }
}

void round_budget::send_all() {
  std::set<node_id> written_to;
  for (const shard_id shard : std::exchange(called_, {})) {
    if (const cluster::shard_entry* entry = shards_.find(shard)) {
      for (const node_id member : members_of(*entry)) {
        written_to.insert(channel_.first_hop(member));
      }
    }
  }
  written_to.erase(channel_.self());
  const millis from_ms = clock_.now_ms() - saved_up_ms;
  spent_until_ms_ =
      std::max(spent_until_ms_, from_ms) + std::min(std::ssize(written_to) * request_cost_ms, wave_period_ms);
  not_before_ms_ = std::max(spent_until_ms_, clock_.now_ms() + least_gap_ms);
  for (const auto& send : std::exchange(waiting_, {})) {
    send();
  }
}

}  // namespace touchline::sessions
