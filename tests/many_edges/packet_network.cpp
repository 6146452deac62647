#include "many_edges/packet_network.h"

#include <cmath>

namespace touchline::testing {
namespace {

constexpr std::size_t mtu_bytes = 60'000;
constexpr double burst_packets = 20;

// These are Linux's.
constexpr millis first_syn_timeout_ms = 1000;
constexpr millis least_timeout_ms = 200;
constexpr millis delayed_ack_ms = 40;
constexpr int max_linear_timeouts = 6;
constexpr int max_orphan_timeouts = 8;
constexpr std::uint32_t window_packets = 10;

}  // namespace

std::optional<millis> packet_host::pass(millis now_ms, std::size_t packets, bool of_nodes) {
  (of_nodes ? counts.of_nodes : counts.of_viewers) += packets;
  if (packets_per_s == 0) {
    return std::max(now_ms, stalled_until_ms);
  }
  const double each_ms = 1000 / packets_per_s;
  const auto start_ms = static_cast<double>(std::max(now_ms, stalled_until_ms));
  free_ms_ = std::max(free_ms_, start_ms - (burst_packets * each_ms));
  if (free_ms_ - start_ms > queue_ms) {
    counts.dropped += packets;
    return std::nullopt;
  }
  free_ms_ += static_cast<double>(packets) * each_ms;
  return static_cast<millis>(std::max(free_ms_, start_ms));
}

struct tcp_socket::both_ends {
  tcp_socket caller;
  tcp_socket called;
};

std::shared_ptr<tcp_socket> tcp_socket::dial(fake_world& world, route path, const listener& called) {
  const auto ends = std::make_shared<both_ends>();
  for (tcp_socket* each : {&ends->caller, &ends->called}) {
    each->world_ = &world;
    each->owner_ = ends;
    each->called_ms_ = world.now_ms();
    each->least_round_trip_ms_ = 2 * path.one_way_ms;
  }
  tcp_socket& caller = *(ends->called.peer_ = &ends->caller);
  caller.peer_ = &ends->called;
  caller.path_ = path;
  ends->called.path_ = {path.to, path.from, path.one_way_ms};
  ends->called.listener_ = &called;
  caller.phase_ = phase::calling;
  caller.emit(flag::syn);
  caller.repeat_at_ms_ = world.now_ms() + first_syn_timeout_ms;
  caller.set_timer();
  return caller.shared();
}

std::shared_ptr<tcp_socket> tcp_socket::shared() {
  return {owner_.lock(), this};
}

void tcp_socket::write(std::string bytes, std::size_t wire_bytes, std::function<void()> on_acknowledged) {
  written_bytes_ += wire_bytes;
  writes_.push_back({std::move(bytes), wire_bytes, std::move(on_acknowledged)});
  send_new();
}

std::optional<std::string> tcp_socket::read() {
  if (input_.empty()) {
    return std::nullopt;
  }
  std::string first = std::move(input_.front());
  input_.erase(input_.begin());
  return first;
}

void tcp_socket::close() {
  on_ready = nullptr;
  if (phase_ == phase::open) {
    phase_ = phase::closing;
    write("", 0);
  } else if (phase_ != phase::closing) {
    end("closed");
  }
}

void tcp_socket::abort() {
  on_ready = nullptr;
  if (phase_ != phase::gone) {
    emit(flag::reset);
    end("reset");
  }
}

io::tcp_progress tcp_socket::progress() const {
  return {.acknowledged_bytes = acknowledged_bytes_,
          .retransmits = repeats_,
          .packet_bytes = mtu_bytes,
          .least_round_trip_ms = least_round_trip_ms_,
          .packets_sent = packets_sent_,
          .window_packets = repeating_ ? 1 : window_packets,
          .round_trip_ms = std::lround(round_trip_ms_)};
}

millis tcp_socket::stall_left_ms() const {
  return path_.from == nullptr ? 0 : path_.from->stalled_until_ms - world_->now_ms();
}

millis tcp_socket::timeout_ms() const {
  const int doublings = linear_timeouts ? std::max(timeouts_ - max_linear_timeouts, 0) : timeouts_;
  const millis first_ms =
      phase_ == phase::calling
          ? first_syn_timeout_ms
          : std::lround(round_trip_ms_ + std::max<double>(4 * variation_ms_, least_timeout_ms));
  return std::min(first_ms << std::min(doublings, max_orphan_timeouts), max_timeout_ms);
}

void tcp_socket::emit(flag says, std::uint32_t first, std::uint32_t end) {
  acknowledge_at_ms_ = 0;
  std::size_t bytes = 0;
  for (std::uint32_t index = first; index < end; ++index) {
    bytes += writes_[index - acknowledged_].wire_bytes;
  }
  const std::size_t packets = 1 + (bytes / mtu_bytes);
  packets_sent_ += first < end ? packets : 0;
  const bool of_nodes = path_.from != nullptr && path_.to != nullptr;
  const auto is_cut = [of_nodes](const packet_host* host) {
    return host != nullptr && (host->silent || (of_nodes && host->cut_from_nodes));
  };
  packet_host& charged = path_.from != nullptr ? *path_.from : *path_.to;
  const std::optional<millis> left_ms = charged.pass(world_->now_ms(), packets, of_nodes);
  if (left_ms && !is_cut(path_.from) && !is_cut(path_.to)) {
    peer_->arrive_in(*left_ms - world_->now_ms() + path_.one_way_ms, {first, end, received_, says});
  }
}

void tcp_socket::arrive_in(millis delay_ms, packet sent) {
  world_->at(world_->now_ms() + delay_ms, [self = shared(), sent] {
    if (const millis left_ms = self->stall_left_ms(); left_ms > 0) {
      self->arrive_in(left_ms, sent);
    } else {
      self->receive(sent);
    }
  });
}

void tcp_socket::send_new() {
  if ((phase_ != phase::open && phase_ != phase::closing) || repeating_ || sent_ == written() ||
      sent_ - acknowledged_ >= window_packets) {
    return;
  }
  const std::uint32_t first = std::exchange(sent_, written());
  for (std::uint32_t index = first; index < sent_; ++index) {
    writes_[index - acknowledged_].sent_ms = world_->now_ms();
  }
  emit(flag::none, first, sent_);
  if (repeat_at_ms_ == 0) {
    repeat_at_ms_ = world_->now_ms() + timeout_ms();
    set_timer();
  }
}

void tcp_socket::repeat() {
  ++repeats_;
  repeating_ = true;
  emit(flag::none, acknowledged_, sent_);
}

void tcp_socket::receive(const packet& got) {
  if (got.says == flag::reset) {
    end("connection reset");
    return;
  }
  if (phase_ == phase::gone) {
    if (got.says != flag::none || got.first < got.end) {
      emit(flag::reset);
    }
    return;
  }
  if (got.says == flag::syn) {
    answer_call();
    return;
  }
  if (got.says == flag::syn_ack) {
    emit(flag::none);
  }
  if (phase_ == phase::calling || phase_ == phase::answering) {
    sample_round_trip(std::min(world_->now_ms() - called_ms_, first_syn_timeout_ms));
    const bool was_called = std::exchange(phase_, phase::open) == phase::answering;
    connected_ = true;
    repeat_at_ms_ = 0;
    timeouts_ = 0;
    was_called ? listener_->accept(shared()) : notify();
  }
  take_acknowledgement(got);
  take_writes(got);
  send_new();
}

void tcp_socket::answer_call() {
  if (phase_ == phase::answering || (phase_ == phase::listening && listener_->takes_call())) {
    phase_ = phase::answering;
    called_ms_ = world_->now_ms();
    emit(flag::syn_ack);
  }
}

void tcp_socket::take_acknowledgement(const packet& got) {
  if (phase_ == phase::gone) {
    return;
  }
  if (got.acknowledges > acknowledged_) {
    const auto last = writes_.begin() + (got.acknowledges - acknowledged_);
    if (!std::exchange(repeating_, false)) {
      sample_round_trip(world_->now_ms() - (last - 1)->sent_ms);
    }
    for (auto each = writes_.begin(); each != last; ++each) {
      acknowledged_bytes_ += each->wire_bytes;
      if (each->on_acknowledged) {
        each->on_acknowledged();
      }
    }
    writes_.erase(writes_.begin(), last);
    acknowledged_ = got.acknowledges;
    timeouts_ = 0;
    repeat_at_ms_ = acknowledged_ < sent_ ? world_->now_ms() + timeout_ms() : 0;
    set_timer();
  }
  if (got.says == flag::gap && !repeating_ && got.acknowledges == acknowledged_ && acknowledged_ < sent_) {
    repeat();
  }
}

void tcp_socket::take_writes(const packet& got) {
  if (got.first == got.end || phase_ == phase::gone) {
    return;
  }
  if (got.first > received_ || got.end <= received_) {
    emit(got.first > received_ ? flag::gap : flag::none);
    return;
  }
  for (; received_ < got.end; ++received_) {
    unacknowledged_write& sent = peer_->writes_[received_ - peer_->acknowledged_];
    if (sent.wire_bytes == 0) {
      end_cause_ = "closed by the peer";
    } else if (phase_ == phase::closing) {
      abort();
      return;
    } else {
      input_.push_back(std::move(sent.bytes));
      last_input_ms_ = world_->now_ms();
    }
  }
  if (acknowledge_at_ms_ != 0) {  // every second packet is acknowledged at once
    emit(flag::none);
  } else {
    acknowledge_at_ms_ = world_->now_ms() + delayed_ack_ms;
    set_timer();
  }
  notify();
}

void tcp_socket::sample_round_trip(millis took_ms) {
  const auto sample_ms = static_cast<double>(took_ms);
  if (round_trip_ms_ == 0) {
    round_trip_ms_ = sample_ms;
    variation_ms_ = sample_ms / 2;
  } else {
    variation_ms_ += (std::abs(round_trip_ms_ - sample_ms) - variation_ms_) / 4;
    round_trip_ms_ += (sample_ms - round_trip_ms_) / 8;
  }
}

void tcp_socket::end(const char* cause) {
  if (std::exchange(phase_, phase::gone) != phase::gone) {
    end_cause_ = cause;
    repeat_at_ms_ = acknowledge_at_ms_ = 0;
    notify();
  }
}

void tcp_socket::notify() const {
  if (const auto tell = on_ready) {  // a copy, since it may close the socket
    tell();
  }
}

void tcp_socket::set_timer() {
  const bool may_give_up = user_timeout_ms > 0 && timeouts_ > 0 && acknowledged_ < sent_;
  millis due_ms = 0;
  for (const millis each :
       {repeat_at_ms_, acknowledge_at_ms_, may_give_up ? writes_.front().sent_ms + user_timeout_ms : 0}) {
    due_ms = each != 0 && (due_ms == 0 || each < due_ms) ? each : due_ms;
  }
  if (due_ms == 0 || phase_ == phase::gone || (timer_at_ms_ != 0 && timer_at_ms_ <= due_ms)) {
    return;
  }
  timer_at_ms_ = std::max(due_ms, world_->now_ms() + std::max<millis>(stall_left_ms(), 1));
  world_->at(timer_at_ms_, [self = shared()] {
    if (self->timer_at_ms_ == self->world_->now_ms()) {
      self->timer_at_ms_ = 0;
      self->check_timers();
      self->set_timer();
    }
  });
}

void tcp_socket::check_timers() {
  const millis now_ms = world_->now_ms();
  if (stall_left_ms() > 0 || phase_ == phase::gone) {
    return;
  }
  if ((user_timeout_ms > 0 && timeouts_ > 0 && acknowledged_ < sent_ &&
       now_ms >= writes_.front().sent_ms + user_timeout_ms) ||
      (phase_ == phase::closing && timeouts_ >= max_orphan_timeouts)) {
    end("connection timed out");
    return;
  }
  if (repeat_at_ms_ != 0 && now_ms >= repeat_at_ms_) {
    ++timeouts_;
    repeat_at_ms_ = now_ms + timeout_ms();
    phase_ == phase::calling ? emit(flag::syn) : repeat();
  }
  if (acknowledge_at_ms_ != 0 && now_ms >= acknowledge_at_ms_) {
    emit(flag::none);
  }
}

}  // namespace touchline::testing
