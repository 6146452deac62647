#include "feed/origin/origin_clock_sync.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "util/log.h"

namespace touchline::feed {
namespace {

constexpr millis reading_lifetime_ms = 1000;
/// Outlasts a reading, so that two clocks which were wrong one after the other never seem to agree.
constexpr millis step_delay_ms = 2 * reading_lifetime_ms;

bool agree(millis a_ms, millis b_ms) {
  return std::abs(a_ms - b_ms) <= clock_tolerance_ms;
}

/// One clock is never enough.
bool enough_agree(const std::vector<millis>& offsets, millis with_ms, std::size_t needed) {
  return std::cmp_greater_equal(std::ranges::count_if(offsets, std::bind_front(agree, with_ms)),
                                std::max<std::size_t>(needed, 2));
}

millis median(std::vector<millis> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

prometheus::Gauge& clock_error_gauge() {
  return util::gauge("touchline_clock_error_seconds",
                     "How far this machine's clock is ahead of cluster time.");
}

origin_clock_sync::origin_clock_sync(util::scheduler& clock, rpc::transport& peers,
                                     const cluster::map_view& view, cluster::cluster_clock& time)
    : clock_(clock), peers_(peers), view_(view), time_(time) {
  probes_.every(heartbeat_period_ms, [this] { probe(); });
  probe();
}

void origin_clock_sync::probe() {
  wire::packet packet;
  packet.mutable_clock_probe()->set_sent_ms(clock_.now_ms());
  send(peers_, other_origins(view_), packet);
  vote();
  error_.Set(static_cast<double>(time_.wall_clock_error_ms().value_or(0)) / 1000);
  const std::string wrong = time_.now_ms() ? problem() : "";
  if (std::exchange(was_wrong_, !wrong.empty()) == was_wrong_) {
    return;
  }
  if (was_wrong_) {
    log::error("this origin's clock is wrong", {{"cause", wrong}});
  } else {
    log::info("this origin's clock is right again");
  }
}

void origin_clock_sync::on_probe(node_id from, const wire::clock_probe& probe) {
  wire::packet packet;
  wire::clock_reading& reading = *packet.mutable_clock_reading();
  reading.set_probed_ms(probe.sent_ms());
  reading.set_wall_ms(clock_.wall_ms());
  if (const std::optional<millis> cluster_ms = time_.now_ms()) {
    reading.set_cluster_ms(*cluster_ms);
    write_held_step(time_, reading);
  }
  send(peers_, from, packet);
}

void origin_clock_sync::on_reading(node_id from, const wire::clock_reading& reading) {
  const millis now_ms = clock_.now_ms();
  const millis trip_ms = now_ms - reading.probed_ms();
  if (view_.node(from).role() != cluster::origin || trip_ms < 0 || trip_ms > reading_lifetime_ms) {
    return;
  }
  const auto offset_of = [&](millis read_ms) {
    return cluster::offset_bounds{read_ms - now_ms, read_ms - reading.probed_ms()};
  };
  peer_clock& peer = peer_clocks_[from];
  peer.wall.add(offset_of(reading.wall_ms()), now_ms);
  peer.probed_ms = reading.probed_ms();
  if (reading.has_cluster_ms() && !time_.now_ms()) {
    time_.add_sample(offset_of(reading.cluster_ms()));
  }
  read_held_step(reading, time_);
  vote();
}

void origin_clock_sync::on_pulse(const wire::pulse& pulse) {
  if (!time_.now_ms() && pulse.has_cluster_ms() && agree(clock_.wall_ms(), pulse.cluster_ms())) {
    time_.set(clock_.wall_ms());
    read_held_step(pulse, time_);
  }
}

/// Each wall clock that has been read lately, this origin's too, minus the monotonic clock.
std::vector<millis> origin_clock_sync::wall_offsets() const {
  const millis now_ms = clock_.now_ms();
  std::vector<millis> offsets{clock_.wall_ms() - now_ms};
  for (const auto& [origin, peer] : peer_clocks_) {
    if (const auto wall = peer.wall.bounds(now_ms); wall && now_ms - peer.probed_ms <= reading_lifetime_ms) {
      offsets.push_back(wall->middle_ms());
    }
  }
  return offsets;
}

// A clock's estimate comes from its quickest reading, and is as wide as that reading took.
millis origin_clock_sync::longest_round_trip_ms() const {
  const millis now_ms = clock_.now_ms();
  millis longest_ms = 0;
  for (const auto& [origin, peer] : peer_clocks_) {
    if (const auto wall = peer.wall.bounds(now_ms); wall && now_ms - peer.probed_ms <= reading_lifetime_ms) {
      longest_ms = std::max(longest_ms, wall->width_ms());
    }
  }
  return longest_ms;
}

void origin_clock_sync::vote_at_start(const std::vector<millis>& offsets) {
  const bool has_middle = offsets.size() == view_.origins().size() && offsets.size() % 2 == 1;
  if (const millis median_ms = median(offsets);
      has_middle || enough_agree(offsets, median_ms, view_.voters().size() / 2 + 1)) {
    time_.set_offset(median_ms);
    time_.hold_all();
  }
}

void origin_clock_sync::vote() {
  const std::vector<millis> offsets = wall_offsets();
  const std::optional<cluster::offset_bounds> carried = time_.offset();
  if (!carried) {
    vote_at_start(offsets);
    return;
  }
  const millis carried_ms = carried->middle_ms();
  std::vector<millis> votes = offsets;
  votes.resize(std::max(votes.size(), view_.origins().size()) | 1U, carried_ms);  // an odd number
  const millis median_ms = median(votes);
  const bool nearby = agree(median_ms, carried_ms);
  if (nearby || !enough_agree(offsets, median_ms, view_.origins().size())) {
    step_seen_ms_.reset();
    time_.set_offset(nearby ? median_ms : carried_ms);
    return;
  }
  step_seen_ms_ = step_seen_ms_.value_or(clock_.now_ms());
  if (clock_.now_ms() - *step_seen_ms_ >= step_delay_ms) {
    log::warn("cluster time steps, as every origin's clock has", {{"by_ms", median_ms - carried_ms}});
    time_.set_offset(median_ms);
  }
}

std::string origin_clock_sync::problem() const {
  const std::optional<millis> error_ms = time_.wall_clock_error_ms();
  if (!error_ms) {
    return "This origin does not know cluster time, as no other origin's clock agrees with its own. Start "
           "the "
           "other origins, and check their clocks.";
  }
  if (agree(*error_ms, 0)) {
    return "";
  }
  return fmt::format("This origin's clock is {:.1f} s {} cluster time. Correct it{}.",
                     static_cast<double>(std::abs(*error_ms)) / 1000, *error_ms > 0 ? "ahead of" : "behind",
                     view_.origins().size() == 1 ? ", or restart the origin if the new time is right"
                                                 : ", or the other origins' clocks if this one is right");
}

}  // namespace touchline::feed
