#include "origin/metadata/group_commit.h"

#include <algorithm>
#include <set>

#include "origin/metadata/record_keys.h"
#include "util/assert.h"

namespace touchline::origin {
namespace {

/// Events leave room for video. Both stay within the calls that etcd_gateway keeps open at one member.
constexpr int max_open_for_events = 1;
constexpr int max_open_for_video = 3;
/// Far from etcd's leader, one more may be open for each such stretch of the round trip.
constexpr millis distance_a_group_ms = 50;
constexpr int max_open_for_distance = 4;
/// etcd counts a group's members, and the operations of the largest, against its 128.
constexpr std::size_t max_members = 96;
constexpr std::size_t max_member_operations = 32;
/// A larger group would hold up seals in etcd's log.
constexpr std::size_t max_group_bytes = std::size_t{256} << 10;
constexpr millis max_wait_ms = 2000;
/// A group of several shows that more are coming, so the next waits a millisecond for each, up to this.
/// Longer would save more, but etcd keeps its last 10,000 writes in memory, whatever their size.
constexpr millis max_gathering_ms = 8;
/// With more busy matches than these, tracking is held back by a millisecond for each of them all. That keeps
/// it to a thousand batches a second, which is what these send at ten frames a second.
constexpr millis matches_never_held = 100;
/// Well short of the silence after which a publisher tries another origin.
constexpr millis max_hold_ms = 300;

std::size_t bytes_of(const transaction& work) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : work.puts) {
    bytes += key.size() + value.size();
  }
  return bytes;
}

/// etcd tries all the members' conditions before any writes, so none may read another match's records.
bool may_share(match_id match, const transaction& work) {
  const auto is_own = [match](const std::string& key) {
    const auto parsed = parse_key(key);
    return parsed && parsed->match == match;
  };
  return work.puts.size() + work.erases.size() + work.reads.size() <= max_member_operations &&
         std::ranges::all_of(work.conditions, is_own, &unchanged::key) &&
         std::ranges::all_of(work.puts, [&](const auto& put) { return is_own(put.first); });
}

/// Any other event has a summary.
bool is_only_tracking(const transaction& work) {
  return std::ranges::all_of(work.puts, [](const auto& put) {
    const auto key = parse_key(put.first);
    return key && (key->kind == record::batch || key->kind == record::event_head);
  });
}

}  // namespace

bool writes_video(match_id match, const transaction& work) {
  return std::ranges::any_of(
      work.puts, [head = key_of(record::video_head, match)](const auto& put) { return put.first == head; });
}

group_commit::group_commit(util::scheduler& clock, sender send)
    : clock_(clock),
      send_(std::move(send)),
      expiry_(clock),
      gathering_(clock),
      tracking_due_(clock),
      census_(clock) {
  census_.every(1000, [this] {
    const millis busy = std::ssize(busy_matches_);
    tracking_hold_ms_ = busy > matches_never_held ? std::min(busy, max_hold_ms) : 0;
    busy_count_ = std::exchange(busy_matches_, {}).size();
  });
}

void group_commit::run(match_id match, transaction work, etcd::callback done, millis round_trip_ms) {
  if (!may_share(match, work)) {
    send_(std::move(work), std::move(done));
    return;
  }
  round_trip_ms_ = round_trip_ms;
  const urgency of_events = is_only_tracking(work) ? tracking : events;
  waiting_[writes_video(match, work) ? video : of_events].push_back(
      {match, std::move(work), std::move(done), clock_.now_ms()});
  send_due();
}

std::optional<millis> group_commit::wait_ms(urgency kind) const {
  return waiting_[kind].empty() ? std::nullopt
                                : std::optional(std::max<millis>(
                                      waiting_[kind].front().since_ms + hold_ms(kind) - clock_.now_ms(), 0));
}

std::vector<group_commit::write> group_commit::take_group() {
  std::vector<write> group;
  std::set<match_id> matches;
  std::size_t bytes = 0;
  for (const urgency kind : {video, events, tracking}) {
    std::deque<write>& queue = waiting_[kind];
    const millis due_since_ms = clock_.now_ms() - hold_ms(kind);
    for (auto next = queue.begin();
         next != queue.end() && next->since_ms <= due_since_ms && group.size() < max_members;) {
      if (!group.empty() && bytes + bytes_of(next->work) > max_group_bytes) {
        return group;
      }
      if (matches.insert(next->match).second) {
        bytes += bytes_of(next->work);
        group.push_back(std::move(*next));
        next = queue.erase(next);
      } else {
        ++next;
      }
    }
  }
  return group;
}

void group_commit::send_due() {
  const int for_distance =
      std::min(static_cast<int>(round_trip_ms_ / distance_a_group_ms), max_open_for_distance);
  const auto may_send = [&](urgency kind, int max_open) {
    return wait_ms(kind) == 0 && open_ < max_open + for_distance && !gathering_.pending();
  };
  while (may_send(video, max_open_for_video) || may_send(events, max_open_for_events) ||
         may_send(tracking, max_open_for_events)) {
    transaction together;
    std::vector<etcd::callback> waiters;
    for (write& each : take_group()) {
      together.group.push_back(std::move(each.work));
      waiters.push_back(std::move(each.done));
    }
    ++open_;
    if (waiters.size() > 1) {
      gathering_.once(std::min(std::ssize(waiters) + std::ssize(waiting_[tracking]), max_gathering_ms),
                      [this] { send_due(); });
    }
    send_(waiters.size() == 1 ? std::move(together.group.front()) : std::move(together),
          [this, waiters](outcome result) {
            --open_;
            const bool is_shared = result.answered() && waiters.size() > 1;
            TOUCHLINE_ASSERT(!is_shared || result.group.size() == waiters.size());
            for (std::size_t index = 0; index < waiters.size(); ++index) {
              waiters[index](is_shared ? std::move(result.group[index]) : result);
            }
            send_due();
          });
  }
  if (const millis left_ms = wait_ms(tracking).value_or(0); left_ms > 0 && !tracking_due_.pending()) {
    tracking_due_.once(left_ms, [this] { send_due(); });
  }
  if (!expiry_.pending() && !std::ranges::all_of(waiting_, &std::deque<write>::empty)) {
    expiry_.once(max_wait_ms / 4, [this] { fail_expired(); });
  }
}

void group_commit::fail_expired() {
  for (std::deque<write>& queue : waiting_) {
    while (!queue.empty() && queue.front().since_ms + max_wait_ms <= clock_.now_ms()) {
      const etcd::callback done = std::move(queue.front().done);
      queue.pop_front();
      done({.error = "too many writes are waiting for etcd"});
    }
  }
  send_due();
}

}  // namespace touchline::origin
