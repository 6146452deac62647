#include "congestion/send_window.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "util/running_clock.h"
#include "util/tunable.h"

namespace touchline::congestion {
namespace {

constexpr double probes_per_window = 64;
/// Of responses that meet an idle link. Each such probe wakes the loop a few times.
constexpr millis idle_probe_gap_ms = 200;
util::tunable<millis> delayed_ack_ms({"delayed_ack_ms", 80, "ms", 0, 1000,
                                      "Allowed for the acknowledgement of a response that is one packet. "
                                      "Linux holds it for 40 ms and some ticks."});
constexpr auto first_flight_packets = link_model::first_flight_packets;
constexpr auto first_flight_bytes = link_model::first_flight_bytes;
/// Its shortest time-out, doubled thrice.
constexpr double retransmit_ms = 3000;
/// Enough to keep the link busy through a timer of 1 ms, which can take 2.
constexpr double pace_lead_ms = 2;
constexpr millis downloads_span_ms = 2000;
/// A client that has read nothing for this long has paused, and says nothing about the link.
constexpr millis paused_ms = downloads_span_ms / 2;
constexpr millis max_follow_ms = 10'000;
/// TCP shares a full link by connections, so this leaves segments nearly all of it.
constexpr std::size_t clients_per_large_answer = 32;
constexpr std::size_t large_answer_bytes = 4 * first_flight_bytes;

/// Any radio link loses a packet or two of a flight. If more flights follow, TCP soon repeats them at no
/// cost.
std::size_t flight_bytes(std::size_t bytes, const io::tcp_progress& path) {
  const std::uint32_t packets = std::clamp(path.window_packets, 2U, first_flight_packets);
  const std::size_t needed = bytes > 2 * first_flight_bytes ? packets * 7 / 10 : packets;
  return std::min(bytes, needed * path.packet_bytes);
}

}  // namespace

send_window::send_window(util::scheduler& clock, std::uint32_t max_mbit_s, std::shared_ptr<stated_pace> link)
    : clock_(clock), timer_(clock, util::priority::writes), max_mbit_s_(max_mbit_s), link_(std::move(link)) {
  set_link_rate(0);
}

void send_window::set_link_rate(double mbit_s) {
  const auto ms_per_byte_at = [](double rate) { return rate == 0 ? 0 : 1 / (rate * 125); };
  least_ms_per_byte_ = std::max(ms_per_byte_at(max_mbit_s_), ms_per_byte_at(mbit_s));
}

void send_window::expect(std::size_t clients, double bytes_each, millis period_ms, millis answer_ms) {
  model_.expect(clients, bytes_each, period_ms);
  longest_head_ms_ = static_cast<double>(answer_ms) / static_cast<double>(2 * (clients + 1));
  answer_ms_ = answer_ms;
  most_large_answers_ = std::max<std::size_t>(clients / clients_per_large_answer, 1);
}

bool send_window::wants_probe(std::size_t ahead_bytes, millis now_ms) const {
  if (model_.idle(ahead_bytes, now_ms) &&
      (model_.wants_idle_probes() || now_ms - probed_ms_ >= idle_probe_gap_ms)) {
    return true;
  }
  const double gap_bytes = (0.5 + gap_phase_) * model_.window() / probes_per_window;
  return static_cast<double>(sent_ - std::max(probed_, passed_)) >= gap_bytes;
}

bool send_window::has_own_trouble(connection& to, const io::tcp_progress& past, millis now_ms) {
  const double repeats = static_cast<double>(past.retransmits) / std::max(past.packets_sent, 1U);
  const auto delay_ms = static_cast<double>(past.round_trip_ms - past.least_round_trip_ms);
  if (now_ms >= to.weighs_again_ms_) {
    to.weighs_again_ms_ = now_ms + (downloads_span_ms / 2);
    usual_repeats_.add(repeats);
    usual_delay_ms_.add(delay_ms);
  }
  // Anyone can lose one flight by chance.
  return past.retransmits > (2 * usual_repeats_.mean * past.packets_sent) + first_flight_packets ||
         delay_ms > std::max(2 * usual_delay_ms_.mean, link_model::harmless_ms());
}

bool send_window::video_under_way(std::uint32_t viewer) const {
  return std::ranges::any_of(probes_, [viewer](const probe& each) {
    if (each.viewer != viewer || each.traffic != traffic_class::video) {
      return false;
    }
    const auto seen = each.to->progress(each.serial);
    return seen && each.acknowledged_in(*seen) < each.bytes;
  });
}

double send_window::ms_per_byte(std::size_t bytes) const {
  // The pace of a bad moment must not hold a large response, and all behind it, for long after.
  const double slowest = static_cast<double>(downloads_span_ms) / static_cast<double>(bytes);
  return std::max(model_.congested() ? std::min(1 / model_.pace(), slowest) : 0, least_ms_per_byte_);
}

void send_window::charge_segment(connection& to, std::size_t bytes, millis now_ms) {
  const double slot_ms = static_cast<double>(bytes) * ms_per_byte(bytes);
  // A queue that holds only a few responses overflows whenever several servers send one at once.
  to.cap_pace(slot_ms > pace_lead_ms ? std::optional(1 / ms_per_byte(bytes)) : std::nullopt);
  slot_ms_per_byte_ = ms_per_byte(bytes);
  // Turns that came while the hypervisor had this core are made up for.
  const double from_ms = static_cast<double>(now_ms) - model_.host_delay_ms();
  paced_until_ms_ = std::max(paced_until_ms_, from_ms) + slot_ms;
  link_->all.take(from_ms, static_cast<double>(bytes) * least_ms_per_byte_);
}

void send_window::charge_answer(std::size_t bytes, millis now_ms) {
  if (heads_until_ms_ > static_cast<double>(now_ms + answer_ms_)) {
    return;
  }
  stats_.bytes += bytes;
  const auto size = static_cast<double>(bytes);
  const double head_ms =
      std::min({size / model_.full_pace(), longest_head_ms_, static_cast<double>(answer_ms_) / 2});
  heads_until_ms_ = std::max(heads_until_ms_, static_cast<double>(now_ms)) + (2 * head_ms);
  paced_until_ms_ =
      std::max(paced_until_ms_, static_cast<double>(now_ms)) + std::min(size * ms_per_byte(bytes), head_ms);
  link_->all.take(static_cast<double>(now_ms), std::min(size * least_ms_per_byte_, head_ms));
}

void send_window::sending(connection& to, std::uint64_t serial, std::size_t bytes, traffic_class traffic,
                          std::uint32_t viewer) {
  const millis now_ms = clock_.now_ms();
  model_.expire(now_ms);
  if (traffic == traffic_class::other) {
    charge_answer(std::min(bytes, first_flight_bytes), now_ms);
    const bool counts =
        bytes > large_answer_bytes && rations_answers() && !has_too_many_large_answers(now_ms);
    if (const auto before = counts ? to.progress(serial) : std::nullopt) {
      large_answers_.push_back({&to, serial, std::max(to.wire_bytes(), before->acknowledged_bytes) + bytes,
                                before->acknowledged_bytes, now_ms});
    }
    return;
  }
  charge_segment(to, bytes, now_ms);
  if (now_ms >= idle_from_ms_ && passed_ >= probed_) {
    passed_ = sent_;
  }
  idle_from_ms_ = now_ms + model_.allowed_ms(trip_ms_);
  const std::size_t ahead_bytes = in_flight();
  if (traffic != traffic_class::spare) {
    stats_.bytes += bytes;
    stats_.segment_bytes += traffic == traffic_class::pointer ? 0 : bytes;
  }
  sent_ += bytes;
  // Pairs need both of their responses probed, which costs little beside sending a large one.
  const bool may_pair =
      traffic == traffic_class::video && bytes > first_flight_bytes && ahead_bytes < 3 * bytes;
  const auto before = may_pair || wants_probe(ahead_bytes, now_ms) ? to.progress(serial) : std::nullopt;
  if (!before) {
    return;
  }
  const std::uint64_t start = std::max(to.wire_bytes(), before->acknowledged_bytes);
  const bool teaches =
      !has_own_trouble(to, *before, now_ms) && start - before->acknowledged_bytes <= before->packet_bytes;
  // The next one will do, unless this is so large that the window must hear of it.
  if (!teaches && bytes <= first_flight_bytes) {
    return;
  }
  const auto leaving_ms = [&](std::size_t part) {
    return static_cast<millis>(static_cast<double>(part) * ms_per_byte(bytes));
  };
  // A receiver may keep the first packet's acknowledgement until it has the second.
  trip_ms_ = before->least_round_trip_ms +
             (bytes <= before->packet_bytes ? delayed_ack_ms()
                                            : std::min(leaving_ms(before->packet_bytes), delayed_ack_ms()));
  const millis poll_ms = now_ms + before->least_round_trip_ms + 1;
  const std::size_t stands_for = sent_ - std::max(probed_, passed_);
  probes_.push_back(
      {.to = &to,
       .serial = serial,
       .bytes = bytes,
       .stands_for = stands_for,
       .offset = sent_,
       .start = start,
       .before = *before,
       .sample = teaches ? std::optional(model_.probe_sent(ahead_bytes, stands_for, now_ms)) : std::nullopt,
       .trip_ms = trip_ms_,
       .flight_bytes = flight_bytes(bytes, *before),
       .flight_ms = leaving_ms(std::min(bytes, std::size_t{first_flight_packets} * before->packet_bytes)),
       .sent_ms = now_ms,
       .unheard_at_ms = now_ms,
       .next_poll_ms = poll_ms,
       .traffic = traffic,
       .viewer = viewer,
       .behind_video = traffic == traffic_class::sound && video_under_way(viewer)});
  probed_ = sent_;
  probed_ms_ = teaches ? now_ms : probed_ms_;
  gap_phase_ = std::fmod(gap_phase_ + std::numbers::phi, 1);
  if (!timer_.pending() || poll_ms < next_poll_ms_) {
    next_poll_ms_ = poll_ms;
    timer_.once(poll_ms - now_ms, [this] { poll(); });
  }
}

bool send_window::is_open(millis early_ms) {
  // Without a probe to wait for, nothing would open it again.
  const bool window_full = static_cast<double>(in_flight()) >= model_.most_in_flight() && passed_ < probed_;
  const millis now_ms = clock_.now_ms();
  if (model_.pauses(now_ms, clock_.wall_ms())) {
    return false;
  }
  if (!window_full && busy_until_ms() <= static_cast<double>(now_ms + early_ms) + pace_lead_ms) {
    return true;
  }
  note_wait(now_ms);
  return false;
}

bool send_window::has_room_for_head() const {
  return heads_until_ms_ <= static_cast<double>(clock_.now_ms()) + pace_lead_ms;
}

bool send_window::rations_answers() const {
  return least_ms_per_byte_ == 0 && (model_.congested() || clock_.now_ms() < queue_known_until_ms_);
}

bool send_window::has_too_many_large_answers(millis now_ms) {
  constexpr millis look_every_ms = 20;
  if (now_ms - looked_at_answers_ms_ >= look_every_ms) {
    looked_at_answers_ms_ = now_ms;
    std::erase_if(large_answers_, [now_ms](large_answer& each) {
      const auto seen = each.to->progress(each.serial);
      if (seen && seen->acknowledged_bytes > std::exchange(each.acknowledged, seen->acknowledged_bytes)) {
        each.progress_ms = now_ms;
      }
      return !seen || each.acknowledged >= each.end || now_ms - each.progress_ms >= paused_ms;
    });
  }
  return large_answers_.size() >= most_large_answers_;
}

bool send_window::take_spare(std::size_t bytes) {
  const auto now_ms = static_cast<double>(clock_.now_ms());
  // A segment that is waiting asks again within that lead.
  if (std::max({spare_until_ms_, link_->spare.until_ms(), busy_until_ms()}) > now_ms + pace_lead_ms ||
      now_ms - static_cast<double>(shut_ms_) <= 2 * pace_lead_ms ||
      (rations_answers() && has_too_many_large_answers(clock_.now_ms()))) {
    return false;
  }
  const auto size = static_cast<double>(bytes);
  spare_until_ms_ =
      std::max(spare_until_ms_, now_ms) + (size * std::max(1 / model_.full_pace(), least_ms_per_byte_));
  spare_until_ms_ = std::min(spare_until_ms_, now_ms + downloads_span_ms);
  link_->spare.take(now_ms, std::min<double>(size * least_ms_per_byte_, downloads_span_ms - pace_lead_ms));
  return true;
}

void send_window::note_wait(millis now_ms) {
  model_.waited(now_ms);
  const millis since_ms = now_ms - std::exchange(shut_ms_, now_ms);
  std::uint64_t bytes = stats_.bytes - std::exchange(bytes_when_shut_, stats_.bytes);
  // Behind the stated pace, bytes leave at that pace. Those that were handed over meanwhile would say less,
  // since a short queue waits for a response that was handed over before it formed.
  if (least_ms_per_byte_ > 0 && slot_ms_per_byte_ <= least_ms_per_byte_ &&
      static_cast<double>(now_ms) < busy_until_ms()) {
    bytes = std::llround(static_cast<double>(since_ms) / least_ms_per_byte_);
  }
  if (since_ms < util::running_clock::max_turn_ms) {
    stats_.waited_ms += since_ms;
    stats_.bytes_while_waiting += bytes;
  }
}

void send_window::poll() {
  const millis now_ms = clock_.now_ms();
  std::erase_if(probes_, [&](probe& each) { return each.next_poll_ms <= now_ms && !follow(each, now_ms); });
  if (probes_.empty()) {
    passed_ = std::max(passed_, probed_);
    return;
  }
  next_poll_ms_ = std::ranges::min(probes_, {}, &probe::next_poll_ms).next_poll_ms;
  timer_.once(next_poll_ms_ - now_ms, [this] { poll(); });
}

bool send_window::follow(probe& each, millis now_ms) {
  const std::optional<io::tcp_progress> seen = each.to->progress(each.serial);
  const millis age_ms = now_ms - each.sent_ms;
  // With no word of anything for that long, this process was stopped or cut off. No link is that slow.
  if (!seen || age_ms > max_follow_ms || std::min(age_ms, now_ms - heard_ms_) >= paused_ms) {
    return false;
  }
  const std::size_t acknowledged = each.acknowledged_in(*seen);
  heard_ms_ = acknowledged > std::exchange(each.acknowledged, acknowledged) ? now_ms : heard_ms_;
  const bool heard = acknowledged + seen->out_of_order_bytes > 0;
  if (heard || age_ms > 2 * model_.allowed_ms(each.trip_ms)) {
    passed_ = std::max(passed_, each.offset);
  }
  if (each.sample && !each.settled) {
    learn(each, *seen, now_ms);
  }
  if (each.acknowledged >= each.bytes) {
    if (each.traffic == traffic_class::video) {
      downloads_.ended(each.download(now_ms), now_ms);
    }
    return false;
  }
  const millis overdue_ms = age_ms - each.before.least_round_trip_ms;
  each.next_poll_ms = now_ms + (each.settled || (heard && !each.sample) ? 5 : 1) + (overdue_ms / 8);
  return std::min(age_ms, seen->not_reading_ms) < paused_ms;
}

void send_window::learn(probe& each, const io::tcp_progress& seen, millis now_ms) {
  const std::size_t arrived = each.acknowledged + seen.out_of_order_bytes;
  const std::size_t before = std::exchange(each.arrived, std::max(each.arrived, arrived));
  each.progress_ms = arrived > before ? now_ms : std::max(each.progress_ms, each.sent_ms);
  if (arrived == 0) {
    each.unheard_at_ms = now_ms;
  } else if (before == 0) {
    const millis took_ms = std::max(each.unheard_at_ms - each.sent_ms, each.before.least_round_trip_ms);
    const millis delay_ms = std::max<millis>(took_ms - each.trip_ms, 0);
    if (each.traffic == traffic_class::video) {
      pairs_.heard({each.sent_ms, each.offset - each.bytes, each.bytes, delay_ms, each.viewer});
    }
    model_.arrived(*each.sample, std::min(each.trip_ms, took_ms),
                   each.behind_video ? std::min<millis>(delay_ms, std::lround(model_.queue_ms())) : delay_ms);
    if (model_.queue_ms() >= link_model::harmless_ms()) {
      queue_known_until_ms_ = now_ms + max_follow_ms;
    }
  }
  const bool flown = arrived >= each.flight_bytes;
  const bool repeated = seen.retransmits != each.before.retransmits || seen.stuck;
  const millis due_ms = model_.allowed_ms(each.trip_ms) +
                        std::lround(model_.queue_ms() + each.sample->host_may_hold_ms) + each.flight_ms;
  // On a short path a repeat has arrived by the next look, so this is remembered.
  each.late = each.late || (!flown && !each.behind_video && now_ms - each.sent_ms > due_ms);
  // One that keeps arriving, and of which nothing is repeated, is only on a slow line.
  const bool overtaken =
      passed_ >= each.offset && now_ms - each.progress_ms > model_.allowed_ms(each.trip_ms);
  if (each.late && (repeated || overtaken) && !std::exchange(each.overdue, true)) {
    model_.overdue(*each.sample);
  }
  // TCP also repeats a packet that is only a little late, which costs nobody anything.
  const bool lost = each.overdue && repeated;
  if (flown || lost) {
    each.settled = true;
    model_.settled(*each.sample, lost);
  }
}

millis send_window::queue_ms() const {
  if (shut_ms_ == 0 || clock_.now_ms() - std::min(probed_ms_, shut_ms_) >= downloads_span_ms) {
    return 0;
  }
  // What is lost waits for TCP's time-out, and the more is lost, the more often that doubles.
  return std::lround(model_.queue_ms() + (model_.missing() * model_.missing() * retransmit_ms));
}

download_stats send_window::downloads() const {
  const millis now_ms = clock_.now_ms();
  std::vector<download_times::download> under_way;
  std::size_t unacknowledged = 0;
  for (const probe& each : probes_) {
    unacknowledged += each.stands_for * (each.bytes - std::min(each.acknowledged, each.bytes)) / each.bytes;
    if (each.traffic == traffic_class::video) {
      under_way.push_back(each.download(now_ms));
    }
  }
  download_stats stats = downloads_.stats(under_way, now_ms);
  stats.unacknowledged_bytes = unacknowledged;
  return stats;
}

}  // namespace touchline::congestion
