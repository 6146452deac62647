// Many nodes on one simulated clock and network, so that a seed replays any run.
//
// Each node is its own scheduler and transport. Messages on one connection keep their order unless `reorder`
// is set. A paused node's timers and messages wait for it, as they would in its sockets. Tasks take no time
// unless they call spend_cpu(); work that then has to wait is ordered by priority class, as in the real loop.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "rpc/transport.h"
#include "util/lag_meter.h"
#include "util/running_clock.h"
#include "util/scheduler.h"

namespace touchline::testing {

struct network_conditions {
  double loss = 0;
  double duplication = 0;
  millis delay_ms = 1;   // one way
  millis jitter_ms = 0;  // up to this much more
  bool reorder = false;
  std::int64_t link_mbit_s = 0;  // if set, the speed of each connection: one for each pair of nodes and lane
  std::function<millis(node_id from, node_id to)> distance_ms;  // optional: added one way
};

class fake_world {
 public:
  class node final : public util::scheduler, public rpc::transport {
   public:
    node(fake_world& world, node_id id) : world_(world), id_(id) {}

    [[nodiscard]] bool runs_here() const override {
      return world_.running_ == nullptr || world_.running_ == this;
    }
    [[nodiscard]] millis now_ms() const override { return local_ms() + monotonic_offset_ms; }
    [[nodiscard]] millis wall_ms() const override { return local_ms() + wall_offset_ms; }
    [[nodiscard]] millis running_ms() const override {
      return (paused_ ? paused_ms_ : local_ms()) - stalled_ms_;
    }
    [[nodiscard]] millis busy_ms() const override { return (spent_us_ + put_off_us()) / 1000; }
    [[nodiscard]] millis lag_ms(util::priority level) const override {
      const auto& waiting = backlog_[index_of(level)];
      return std::max(lags_[index_of(level)].peak_ms(local_ms()),
                      waiting.empty() ? 0 : local_ms() - waiting.front().since_ms);
    }
    using scheduler::after;
    timer_id after(millis delay_ms, util::priority level, std::function<void()> task) override {
      // The id carries the class, so that std::function can hold the event without allocating.
      const timer_id id = (++last_timer_ * util::priority_count) + index_of(level);
      timers_.emplace(id, std::move(task));
      world_.at(local_ms() + std::max<millis>(delay_ms, 0), [this, id] {
        run(static_cast<util::priority>(id % util::priority_count), [this, id] { fire(id); });
      });
      return id;
    }
    /// The task is destroyed outside the table, since what it holds may set or cancel other timers.
    void cancel(timer_id id) override { timers_.extract(id); }

    bool send(node_id to, rpc::channel on, std::string_view bytes) override {
      if (queued_bytes(to, on) >= rpc::max_queued_bytes(lane_of(on))) {
        return false;
      }
      ++messages_sent;
      bytes_sent += bytes.size();
      contacted.insert(to);
      if (!killed_) {
        world_.transmit(id_, to, on, bytes, occupy_link(to, on, bytes.size()));
      }
      return true;
    }
    void on_drained(rpc::channel on, std::function<void(node_id)> handler) override {
      drain_handlers_[on] = std::move(handler);
    }
    void listen(rpc::channel on, receiver handler) override { receivers_[on] = std::move(handler); }
    [[nodiscard]] bool unreachable(node_id peer) const override {
      return world_[peer].killed_ && world_.connected(peer, id_);
    }
    [[nodiscard]] std::size_t queued_bytes(node_id peer, rpc::channel on) const override {
      const auto link = link_free_us_.find({peer, lane_of(on)});
      const std::int64_t busy_us = link == link_free_us_.end() ? 0 : link->second - local_us();
      return static_cast<std::size_t>(std::max<std::int64_t>(busy_us, 0) * world_.network.link_mbit_s / 8);
    }
    [[nodiscard]] bool receiving(rpc::channel on) const override {
      return std::ranges::any_of(arriving_, [on](const auto& each) { return each.second == on; });
    }
    [[nodiscard]] bool receiving_from(node_id peer, rpc::channel on) const override {
      return arriving_.contains({peer, on});
    }
    [[nodiscard]] std::uint64_t losses(node_id peer) const override {
      return world_.losses_[std::minmax(id_, peer)] + world_[peer].life_;
    }

    /// The running task takes this much longer. The node's clocks move on, and its other work waits.
    void spend_cpu(std::int64_t microseconds) {
      busy_until_us_ = local_us() + microseconds;
      spent_us_ += local_us() > put_off_until_us_ ? microseconds : 0;
    }
    /// Of the task that is running, or ran last.
    [[nodiscard]] util::priority running_class() const { return running_class_; }
    /// Counts the time from now as busy, until then or the next call.
    void put_off_work(millis for_ms) {
      spent_us_ += put_off_us();
      put_off_from_us_ = local_us();
      put_off_until_us_ = local_us() + (for_ms * 1000);
    }

    void pause() {
      if (!std::exchange(paused_, true)) {
        paused_ms_ = local_ms();
      }
    }
    void resume() {
      if (std::exchange(paused_, false)) {
        stalled_ms_ += local_ms() - paused_ms_;
      }
      run_backlog();
    }
    /// Drops its timers, receivers and the messages on their way to it. Then destroy what ran on it.
    void kill() {
      killed_ = true;
      paused_ = false;
      ++life_;
      std::exchange(timers_, {});
      receivers_.clear();
      drain_handlers_.clear();
      link_free_us_.clear();
      backlog_ = {};
      busy_until_us_ = 0;
    }
    /// Call before building its parts again.
    void revive() { killed_ = false; }
    [[nodiscard]] bool paused() const { return paused_; }
    [[nodiscard]] bool killed() const { return killed_; }

    millis monotonic_offset_ms = 0;             // change it only while the node is dead
    millis wall_offset_ms = 1'800'000'000'000;  // change it at any time, to skew or step
    std::uint64_t messages_sent = 0;
    std::uint64_t bytes_sent = 0;
    std::set<node_id> contacted;

   private:
    friend class fake_world;

    struct waiting_task {
      millis since_ms;
      std::function<void()> task;
    };

    [[nodiscard]] std::int64_t local_us() const { return std::max(world_.now_ms_ * 1000, busy_until_us_); }
    [[nodiscard]] std::int64_t put_off_us() const {
      return std::min(local_us(), put_off_until_us_) - put_off_from_us_;
    }
    [[nodiscard]] millis local_ms() const { return local_us() / 1000; }
    [[nodiscard]] util::priority_set ready_classes() const {
      util::priority_set ready;
      for (std::size_t level = 0; level < util::priority_count; ++level) {
        ready[level] = !backlog_[level].empty();
      }
      return ready;
    }

    void run(util::priority level, std::function<void()> task) {
      backlog_[index_of(level)].push_back({world_.now_ms_, std::move(task)});
      if (level == util::priority::peers && !wakeup_pending_) {
        run_backlog();
      } else {
        wake_when_free();  // behind whatever else is due at this moment, which may come first
      }
    }
    void wake_when_free() {
      if (!std::exchange(wakeup_pending_, true)) {
        world_.at(local_ms(), [this] {
          wakeup_pending_ = false;
          run_backlog();
        });
      }
    }
    void run_backlog() {
      for (auto level = arbiter_.next(ready_classes()); level && !paused_;
           level = arbiter_.next(ready_classes())) {
        if (local_ms() > world_.now_ms_) {
          wake_when_free();
          return;
        }
        const std::int64_t began_us = local_us();
        run_first_of(*level);
        const std::int64_t took_us = std::max<std::int64_t>(local_us() - began_us, 0);
        stalled_ms_ += std::max<millis>(took_us / 1000 - util::running_clock::max_turn_ms, 0);
        arbiter_.charge(*level, took_us, ready_classes());
        if (took_us > 0) {
          wake_when_free();  // so that what this task scheduled can compete for the next turn
          return;
        }
      }
    }
    void run_first_of(util::priority level) {
      auto& waiting = backlog_[index_of(level)];
      const waiting_task first = std::move(waiting.front());
      waiting.pop_front();
      lags_[index_of(level)].record(local_ms(), local_ms() - first.since_ms);
      running_class_ = level;
      const node* const outer = std::exchange(world_.running_, this);
      first.task();
      world_.running_ = outer;
    }
    /// When the message's last byte leaves.
    millis occupy_link(node_id to, rpc::channel on, std::size_t bytes) {
      if (world_.network.link_mbit_s == 0) {
        return local_ms();
      }
      const bool was_congested = congested(to, on);
      std::int64_t& free_us = link_free_us_[{to, lane_of(on)}];
      free_us =
          std::max(free_us, local_us()) + static_cast<std::int64_t>(bytes) * 8 / world_.network.link_mbit_s;
      if (!was_congested && congested(to, on)) {
        report_when_drained(to, on);
      }
      return free_us / 1000;
    }
    void report_when_drained(node_id to, rpc::channel on) {
      after(link_free_us_[{to, lane_of(on)}] / 1000 - local_ms(), [this, to, on] {
        if (congested(to, on)) {
          report_when_drained(to, on);
          return;
        }
        for (const auto& [listened, handler] : drain_handlers_) {
          if (lane_of(listened) == lane_of(on)) {
            handler(to);
          }
        }
      });
    }
    void fire(timer_id id) {
      if (auto due = timers_.extract(id)) {
        due.mapped()();
      }
    }
    void receive(std::uint64_t life, node_id from, rpc::channel on, std::string_view bytes) {
      if (const auto found = receivers_.find(on); life == life_ && found != receivers_.end()) {
        found->second(from, bytes);
      }
    }

    fake_world& world_;
    node_id id_;
    bool paused_ = false;
    bool killed_ = false;
    std::uint64_t life_ = 0;
    timer_id last_timer_ = 0;
    absl::flat_hash_map<timer_id, std::function<void()>> timers_;
    std::map<rpc::channel, receiver> receivers_;
    std::map<rpc::channel, std::function<void(node_id)>> drain_handlers_;
    std::map<std::pair<node_id, rpc::lane>, std::int64_t> link_free_us_;
    std::multiset<std::pair<node_id, rpc::channel>> arriving_;
    std::array<std::deque<waiting_task>, util::priority_count> backlog_;
    std::array<util::lag_meter, util::priority_count> lags_;
    util::priority_arbiter arbiter_;
    std::int64_t busy_until_us_ = 0;
    std::int64_t spent_us_ = 0;
    std::int64_t put_off_from_us_ = 0;
    std::int64_t put_off_until_us_ = 0;
    millis paused_ms_ = 0;
    millis stalled_ms_ = 0;
    bool wakeup_pending_ = false;
    util::priority running_class_ = util::priority::peers;
  };

  explicit fake_world(std::uint64_t seed) : random(seed) {}

  /// Made on first use. Its address is stable.
  node& operator[](node_id id) {
    while (nodes_.size() <= id) {
      nodes_.emplace_back(*this, static_cast<node_id>(nodes_.size()));
    }
    return nodes_[id];
  }

  [[nodiscard]] millis now_ms() const { return now_ms_; }
  /// The same as the running task sees it, which is later if that has spent processor time.
  [[nodiscard]] millis running_now_ms() const { return running_ != nullptr ? running_->local_ms() : now_ms_; }
  /// Runs a task outside any node, whatever is paused or dead.
  void at(millis when_ms, std::function<void()> task) {
    events_[std::max(when_ms, now_ms_)].tasks.push_back(std::move(task));
  }
  void run_for(millis span_ms) {
    const millis end_ms = now_ms_ + span_ms;
    while (!events_.empty() && events_.begin()->first <= end_ms) {
      auto& [when_ms, due] = *events_.begin();
      now_ms_ = when_ms;
      const std::function<void()> task = std::move(due.tasks[due.done++]);
      if (due.done == due.tasks.size()) {
        events_.erase(events_.begin());
      }
      task();
    }
    now_ms_ = end_ms;
  }
  /// How long it took to become true, or more than the limit.
  millis run_until(const std::function<bool()>& done, millis limit_ms) {
    millis waited_ms = 0;
    for (; !done() && waited_ms <= limit_ms; ++waited_ms) {
      run_for(1);
    }
    return waited_ms;
  }

  void cut_one_way(node_id from, node_id to) { cuts_.emplace(from, to); }
  void cut(const std::vector<node_id>& these, const std::vector<node_id>& those) {
    for (const node_id a : these) {
      for (const node_id b : those) {
        cut_one_way(a, b);
        cut_one_way(b, a);
      }
    }
  }
  /// Cuts these off from every other node that exists.
  void isolate(const std::vector<node_id>& these) {
    for (node_id other = 0; other < nodes_.size(); ++other) {
      if (std::ranges::find(these, other) == these.end()) {
        cut(these, {other});
      }
    }
  }
  void heal() { cuts_.clear(); }
  [[nodiscard]] bool connected(node_id from, node_id to) const { return !cuts_.contains({from, to}); }

  bool chance(double share) { return share > 0 && static_cast<double>(random() >> 11) * 0x1p-53 < share; }
  /// Both ends included.
  millis between(millis min_ms, millis max_ms) {
    return min_ms + static_cast<millis>(random() % static_cast<std::uint64_t>(max_ms - min_ms + 1));
  }

  network_conditions network;
  std::mt19937_64 random;
  /// Optional: sees every message as it is sent, and drops it by returning false.
  std::function<bool(node_id from, node_id to, rpc::channel on, std::string_view bytes)> filter;

 private:
  /// In the order in which they were scheduled.
  struct moment {
    std::vector<std::function<void()>> tasks;
    std::size_t done = 0;
  };

  void transmit(node_id from, node_id to, rpc::channel on, std::string_view bytes, millis left_ms) {
    if ((filter && !filter(from, to, on, bytes)) || !connected(from, to) || chance(network.loss)) {
      ++losses_[std::minmax(from, to)];
      return;
    }
    node& target = (*this)[to];
    if (target.killed_) {
      ++losses_[std::minmax(from, to)];
    }
    const auto deliver = [&target, life = target.life_, from, on, copy = share(std::string(bytes))] {
      target.run(util::priority::peers,
                 [&target, life, from, on, copy] { target.receive(life, from, on, *copy); });
    };
    for (int copies = chance(network.duplication) ? 2 : 1; copies > 0; --copies) {
      const millis arrived_ms = arrival_ms(from, to, on, left_ms);
      if (network.link_mbit_s > 0) {
        at(arrived_ms - (std::ssize(bytes) * 8 / network.link_mbit_s / 1000),
           [&target, from, on] { target.arriving_.emplace(from, on); });
        at(arrived_ms, [&target, from, on] { target.arriving_.erase(target.arriving_.find({from, on})); });
      }
      at(arrived_ms, deliver);
    }
  }

  millis arrival_ms(node_id from, node_id to, rpc::channel on, millis left_ms) {
    const millis when_ms = left_ms + network.delay_ms + between(0, network.jitter_ms) +
                           (network.distance_ms ? network.distance_ms(from, to) : 0);
    const bool own_connection = network.link_mbit_s > 0 && lane_of(on) == rpc::lane::bulk;
    millis& last_ms = last_arrival_ms_[(std::uint64_t{from} << 32 | to) * 2 + (own_connection ? 1 : 0)];
    last_ms = network.reorder ? when_ms : std::max(last_ms, when_ms);
    return last_ms;
  }

  millis now_ms_ = 1'000'000;
  const node* running_ = nullptr;
  std::deque<node> nodes_;
  absl::btree_map<millis, moment> events_;
  std::set<std::pair<node_id, node_id>> cuts_;
  std::map<std::pair<node_id, node_id>, std::uint64_t> losses_;  // as if their connection had broken
  std::unordered_map<std::uint64_t, millis> last_arrival_ms_;
};

}  // namespace touchline::testing
