// The sockets and the processor of one of a simulated edge's loops. Reading and writing take the time that
// `edge_costs` says, and the edge's link carries bytes at a set speed.
#pragma once

#include <deque>

#include "edge/load/viewer_link.h"
#include "support/fake_mailbox.h"
#include "support/simulated_socket.h"

namespace touchline::testing {

struct edge_costs {
  double read_us = 10;
  double write_us = 9;
  double render_ms = 0.215;
  double connection_us = 0;  // accepting and closing one
  double overlay_us = 0;     // what the replicas do for a delivery and its receipt
  double join_us = 0;
  double slowdown = 1;     // of all those
  double handover_ms = 0;  // of a batch, to the compositing thread and back
  double link_mbit_s = 1e5;
  double stated_mbit_s = 0;  // what the edge is told of its link
};

/// What the server knows of a connection before it reads from it.
enum class input : std::uint8_t { request, prompt_request, new_connection };

class simulated_loop : public edge::viewer_link {
  /// What an edge's loops share.
  struct machine {
    bottleneck* queue = nullptr;
    edge_costs costs;
    bottleneck own_link;
    std::shared_ptr<congestion::stated_pace> pace = std::make_shared<congestion::stated_pace>();
  };
  std::shared_ptr<machine> machine_;

 public:
  /// An edge's first. With no queue, the edge has a link of its own.
  simulated_loop(fake_world& world, node_id id, bottleneck* queue)
      : machine_(std::make_shared<machine>(queue)), host(world[id]), inbox(world, host, 0), world_(world) {}
  /// Another of the same edge, at a place in the world that nobody sends to.
  simulated_loop(const simulated_loop& first, node_id id)
      : machine_(first.machine_),
        host(first.world_[id]),
        inbox(first.world_, host, 1),
        world_(first.world_) {}

  /// Whether its kernel would answer a SYN now.
  bool takes_call() {
    const bool backlog_full =
        host.now_ms() < backlog_limited_until_ms_ && std::ssize(accepts_.unread) >= max_backlog_;
    const bool ignored = backlog_full || (door_share < 1 && !world_.chance(door_share));
    ignored_ += ignored ? 1 : 0;
    return !ignored;
  }
  /// Any other input. `wanted` says whether its sender still waits.
  void enqueue(
      input kind, std::function<void()> handle, const std::function<bool()>& wanted = [] { return true; }) {
    if (kind == input::new_connection && !takes_call()) {
      // The caller's kernel tries again, if the caller is still waiting.
      world_.at(world_.now_ms() + 1000, [=, this] {
        if (wanted()) {
          enqueue(kind, handle, wanted);
        }
      });
      return;
    }
    enqueue_taken(kind, std::move(handle));
  }
  /// The same, once its call has been taken.
  void enqueue_taken(input kind, std::function<void()> handle) {
    const bool new_connection = kind == input::new_connection;
    backlogged_since_ms_ = accepts_.unread.empty() ? host.now_ms() : backlogged_since_ms_;
    reader& reading = kind == input::prompt_request ? prompt_reads_ : reads_;
    (new_connection ? accepts_ : reading)
        .unread.emplace_back([this, new_connection, handle = std::move(handle)] {
          accepted_ += new_connection ? 1 : 0;
          spend(costs.read_us + (new_connection ? costs.connection_us : 0));
          handle();
        });
    read_soon();
  }
  void spend(double microseconds) {
    spent_us_ += microseconds;
    io::class_time& spent = times_by_class_.at(index_of(host.running_class()));
    spent.processor_ms += microseconds / 1000;
    spent.elapsed_ms += microseconds * costs.slowdown / 1000;
    host.spend_cpu(std::lround(microseconds * costs.slowdown));
  }
  /// Work that other nodes' messages bring.
  void spend_later(double microseconds) {
    if (microseconds > 0) {
      host.after(40, [this, microseconds] { spend(microseconds); });
    }
  }

  /// Charges the loop and the link for a response. Returns when its last byte will have left.
  millis send(simulated_socket& socket, std::size_t bytes, bool media, std::uint32_t viewer = 0) {
    const auto left_ms = std::make_shared<millis>();  // a paced socket answers after this has returned
    send(socket, bytes, media, [left_ms](double at_ms) { *left_ms = std::lround(at_ms); }, viewer);
    return *left_ms;
  }
  /// The same through a queue that may drop it.
  void send(simulated_socket& socket, std::size_t bytes, bool media, const simulated_socket::passed& done,
            std::uint32_t viewer = 0) {
    spend(costs.write_us);
    window_.sending(socket, 0, bytes,
                    media ? congestion::traffic_class::video : congestion::traffic_class::other, viewer);
    socket.send(world_, link(), host.now_ms(), bytes, done);
  }
  bottleneck& link() {
    machine_->own_link.mbit_s = costs.link_mbit_s;
    return machine_->queue != nullptr ? *machine_->queue : machine_->own_link;
  }

  void defer_reading(millis for_ms, http::deferred which) override {
    host.put_off_work(for_ms);
    defer(reads_, for_ms);
    defer(prompt_reads_, which == http::deferred::all ? for_ms : 0);
    defer(accepts_, which == http::deferred::all ? for_ms : 0);
    read_soon();
  }
  void limit_backlog(int connections, millis for_ms) override {
    max_backlog_ = connections;
    backlog_limited_until_ms_ = host.now_ms() + for_ms;
  }
  void let_in(double share) override { door_share = share; }
  [[nodiscard]] std::uint64_t callers_ignored() const override { return ignored_; }
  congestion::send_window& window() override { return window_; }
  [[nodiscard]] millis accept_wait_ms() const override {
    return accepts_.unread.empty() ? 0 : host.now_ms() - backlogged_since_ms_;
  }
  [[nodiscard]] edge::link_rates rates() const override { return {.own_mbit_s = costs.stated_mbit_s}; }
  [[nodiscard]] io::class_times times_by_class() const override { return times_by_class_; }
  [[nodiscard]] double processor_ms() const override { return spent_us_ / 1000; }
  [[nodiscard]] std::uint64_t connections_accepted() const override { return accepted_; }

  fake_world::node& host;
  fake_mailbox inbox;
  edge_costs& costs = machine_->costs;
  double door_share = 1;

 protected:
  fake_world& world_;

 private:
  struct reader {
    std::deque<std::function<void()>> unread;
    util::timer timer;
    millis deferred_until_ms = 0;
  };

  void defer(reader& which, millis for_ms) const {
    if (std::exchange(which.deferred_until_ms, host.now_ms() + for_ms) > host.now_ms() || for_ms > 0) {
      which.timer.stop();
    }
  }

  void read_soon() {
    for (reader* each : {&prompt_reads_, &reads_, &accepts_}) {
      if (!each->unread.empty() && !each->timer.pending()) {
        each->timer.once(each->deferred_until_ms - host.now_ms(), [this, each] { read_some(*each); });
      }
    }
  }

  void read_some(reader& from) {
    for (const millis until_ms = host.now_ms() + 2; !from.unread.empty() && host.now_ms() < until_ms;) {
      const auto handle = std::move(from.unread.front());
      from.unread.pop_front();
      io::class_time& running = times_by_class_.at(index_of(host.running_class()));
      const io::class_time before = running;
      io::charged_class() = host.running_class();
      handle();
      const io::class_time after = std::exchange(running, before);
      io::class_time& charged = times_by_class_.at(index_of(io::charged_class()));
      charged.processor_ms += after.processor_ms - before.processor_ms;
      charged.elapsed_ms += after.elapsed_ms - before.elapsed_ms;
    }
    read_soon();
  }

  reader prompt_reads_{.timer = util::timer(host, util::priority::prompt_reads)};
  reader reads_{.timer = util::timer(host, util::priority::reads)};
  reader accepts_{.timer = util::timer(host, util::priority::handshakes)};
  double spent_us_ = 0;
  io::class_times times_by_class_{};
  std::uint64_t accepted_ = 0;
  std::uint64_t ignored_ = 0;
  millis backlogged_since_ms_ = 0;
  int max_backlog_ = 0;
  millis backlog_limited_until_ms_ = 0;
  congestion::send_window window_{host, 0, machine_->pace};
};

}  // namespace touchline::testing
