#include "http/send_window.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "util/running_clock.h"
#include "util/tunable.h"

namespace touchline::http {
namespace {

constexpr double probes_per_window = 64;
/// Of responses that meet an idle link. Each such probe wakes the loop a few times.
constexpr millis idle_probe_gap_ms = 200;
util::tunable<millis> delayed_ack_ms({"delayed_ack_ms", 80, "ms", 0, 1000,
                                      "Allowed for the acknowledgement of a response that is one packet. "
                                      "Linux holds it for 40 ms and some ticks."});
/// TCP's initial window.
constexpr std::size_t first_flight_bytes = 14'600;
/// Its shortest time-out, doubled thrice.
constexpr double retransmit_ms = 3000;
/// Enough to keep the link busy through a timer of 1 ms, which can take 2.
constexpr double pace_lead_ms = 2;
constexpr millis downloads_span_ms = 2000;
constexpr std::size_t max_downloads = 512;
/// A client that has read nothing for this long has paused, and says nothing about the link.
constexpr millis paused_ms = downloads_span_ms / 2;
constexpr millis max_follow_ms = 10'000;

/// Each time counts for its bytes, so that sound does not hide the video.
millis percentile_ms(std::vector<std::pair<millis, std::size_t>>& times_and_bytes, std::size_t percent) {
  std::ranges::sort(times_and_bytes);
  std::size_t total = 0;
  for (const auto& [took_ms, bytes] : times_and_bytes) {
    total += bytes;
  }
  std::size_t passed = 0;
  for (const auto& [took_ms, bytes] : times_and_bytes) {
    passed += bytes;
    if (passed * 100 > total * percent) {
      return took_ms;
    }
  }
  return 0;
}

}  // namespace

send_window::send_window(util::scheduler& clock, std::uint32_t max_mbit_s)
    : clock_(clock),
      timer_(clock, util::priority::writes),
      least_ms_per_byte_(max_mbit_s == 0 ? 0 : 1 / (max_mbit_s * 125.0)) {}

void send_window::expect(std::size_t clients, double bytes_each, millis period_ms, millis answer_ms) {
  model_.expect(static_cast<double>(clients) * bytes_each, period_ms);
  longest_head_ms_ = static_cast<double>(answer_ms) / static_cast<double>(2 * (clients + 1));
}

bool send_window::wants_probe(std::size_t ahead_bytes, bool media, millis now_ms) const {
  if (media && model_.idle(ahead_bytes, now_ms) &&
      (model_.wants_idle_probes() || now_ms - probed_ms_ >= idle_probe_gap_ms)) {
    return true;
  }
  const double gap_bytes = (0.5 + gap_phase_) * model_.window() / probes_per_window;
  return static_cast<double>(stats_.bytes - std::max(probed_, passed_)) >= gap_bytes;
}

void send_window::sending(connection& to, std::uint64_t serial, std::size_t bytes, bool media) {
  const millis now_ms = clock_.now_ms();
  if (now_ms >= idle_from_ms_ && passed_ >= probed_) {
    passed_ = stats_.bytes;
  }
  idle_from_ms_ = now_ms + model_.allowed_ms(trip_ms_);
  // The pace of a bad moment must not hold a large response, and all behind it, for long after.
  const double slowest = static_cast<double>(downloads_span_ms) / static_cast<double>(bytes);
  const double ms_per_byte =
      std::max(model_.congested() ? std::min(1 / model_.pace(), slowest) : 0, least_ms_per_byte_);
  double slot_ms = static_cast<double>(bytes) * ms_per_byte;
  if (media) {
    // A queue that holds only a few responses overflows whenever several servers send one at once.
    to.cap_pace(slot_ms > pace_lead_ms ? std::optional(1 / ms_per_byte) : std::nullopt);
  } else {
    const double head_ms = std::min(static_cast<double>(bytes) / model_.pace(), longest_head_ms_);
    heads_until_ms_ = std::max(heads_until_ms_, static_cast<double>(now_ms)) + (2 * head_ms);
    slot_ms = std::min(slot_ms, longest_head_ms_);
  }
  paced_until_ms_ = std::max(paced_until_ms_, static_cast<double>(now_ms)) + slot_ms;
  const std::size_t ahead_bytes = in_flight();
  stats_.bytes += bytes;
  const auto before = wants_probe(ahead_bytes, media, now_ms) ? to.progress(serial) : std::nullopt;
  if (!before) {
    return;
  }
  trip_ms_ = before->least_round_trip_ms + (bytes <= before->packet_bytes ? delayed_ack_ms() : 0);
  const millis poll_ms = now_ms + before->least_round_trip_ms + 1;
  const std::size_t stands_for = stats_.bytes - std::max(probed_, passed_);
  probes_.push_back(
      {.to = &to,
       .serial = serial,
       .bytes = bytes,
       .stands_for = stands_for,
       .offset = stats_.bytes,
       .before = *before,
       .sample = media ? std::optional(model_.probe_sent(ahead_bytes, stands_for, now_ms)) : std::nullopt,
       .trip_ms = trip_ms_,
       .flight_ms = std::lround(static_cast<double>(std::min(bytes, first_flight_bytes)) * ms_per_byte),
       .sent_ms = now_ms,
       .unheard_at_ms = now_ms,
       .next_poll_ms = poll_ms});
  probed_ = stats_.bytes;
  probed_ms_ = now_ms;
  gap_phase_ = std::fmod(gap_phase_ + std::numbers::phi, 1);
  if (!timer_.pending() || poll_ms < next_poll_ms_) {
    next_poll_ms_ = poll_ms;
    timer_.once(poll_ms - now_ms, [this] { poll(); });
  }
}

bool send_window::is_open() {
  // Without a probe to wait for, nothing would open it again.
  const bool window_full = static_cast<double>(in_flight()) >= model_.window() && passed_ < probed_;
  const millis now_ms = clock_.now_ms();
  if (model_.pauses(now_ms, clock_.wall_ms())) {
    return false;
  }
  if (!window_full && paced_until_ms_ <= static_cast<double>(now_ms) + pace_lead_ms) {
    return true;
  }
  note_wait(now_ms);
  return false;
}

bool send_window::has_room_for_head() const {
  return heads_until_ms_ <= static_cast<double>(clock_.now_ms()) + pace_lead_ms;
}

void send_window::note_wait(millis now_ms) {
  model_.waited(now_ms);
  const millis since_ms = now_ms - std::exchange(shut_ms_, now_ms);
  const std::uint64_t bytes = stats_.bytes - std::exchange(bytes_when_shut_, stats_.bytes);
  if (since_ms < util::running_clock::max_turn_ms) {
    stats_.waited_ms += since_ms;
    stats_.bytes_while_waiting += bytes;
  }
}

void send_window::poll() {
  const millis now_ms = clock_.now_ms();
  std::erase_if(probes_, [&](probe& each) { return each.next_poll_ms <= now_ms && !follow(each, now_ms); });
  while (downloads_.size() > max_downloads) {
    downloads_.pop_front();
  }
  if (probes_.empty()) {
    passed_ = std::max(passed_, probed_);
    return;
  }
  next_poll_ms_ = std::ranges::min(probes_, {}, &probe::next_poll_ms).next_poll_ms;
  timer_.once(next_poll_ms_ - now_ms, [this] { poll(); });
}

bool send_window::follow(probe& each, millis now_ms) {
  if (each.to->unwritten(each.serial)) {
    each.sent_ms = each.unheard_at_ms = now_ms;
    each.next_poll_ms = now_ms + 1;
    return true;
  }
  const std::optional<io::tcp_progress> seen = each.to->progress(each.serial);
  const millis age_ms = now_ms - each.sent_ms;
  // With no word of anything for that long, this process was stopped or cut off. No link is that slow.
  if (!seen || age_ms > max_follow_ms || std::min(age_ms, now_ms - heard_ms_) >= paused_ms) {
    return false;
  }
  const bool heard_before = each.acknowledged > 0;
  const bool repeated = seen->retransmits != each.before.retransmits || seen->stuck;
  const std::size_t acknowledged = seen->acknowledged_bytes - each.before.acknowledged_bytes;
  heard_ms_ = acknowledged > std::exchange(each.acknowledged, acknowledged) ? now_ms : heard_ms_;
  if (each.acknowledged > 0 || age_ms > 2 * model_.allowed_ms(each.trip_ms)) {
    passed_ = std::max(passed_, each.offset);
  }
  if (each.acknowledged == 0) {
    each.unheard_at_ms = now_ms;
  }
  if (!each.sample) {
    each.next_poll_ms = now_ms + 1 + (age_ms / 8);
    return passed_ < each.offset;
  }
  if (each.acknowledged > 0 && !heard_before && !each.settled) {
    const millis took_ms = std::max(each.unheard_at_ms - each.sent_ms, each.before.least_round_trip_ms);
    model_.arrived(*each.sample, std::min(each.trip_ms, took_ms),
                   std::max<millis>(took_ms - each.trip_ms, 0));
  }
  const bool flown = each.acknowledged >= std::min(each.bytes, first_flight_bytes);
  const millis due_ms = model_.allowed_ms(each.trip_ms) + std::lround(model_.queue_ms()) + each.flight_ms;
  const bool late = !flown && age_ms > due_ms;
  if (late && !each.settled && (repeated || passed_ >= each.offset) && !std::exchange(each.overdue, true)) {
    model_.overdue(*each.sample);
  }
  // TCP also repeats a packet that is only a little late, which costs nobody anything. On a short path the
  // repeat has arrived by the next look.
  const bool lost = each.overdue && repeated;
  if ((flown || lost) && !std::exchange(each.settled, true)) {
    model_.settled(*each.sample, lost);
  }
  if (each.acknowledged >= each.bytes) {
    downloads_.push_back({now_ms, age_ms, each.stands_for});
    return false;
  }
  const millis overdue_ms = age_ms - each.before.least_round_trip_ms;
  each.next_poll_ms = now_ms + (each.settled ? 5 : 1) + (overdue_ms / 8);
  return std::min(age_ms, seen->not_reading_ms) < paused_ms;
}

millis send_window::queue_ms() const {
  if (clock_.now_ms() - probed_ms_ >= downloads_span_ms) {
    return 0;
  }
  // What is lost waits for TCP's time-out, and the more is lost, the more often that doubles.
  return std::lround(model_.queue_ms() + (model_.missing() * model_.missing() * retransmit_ms));
}

download_stats send_window::downloads() const {
  const millis now_ms = clock_.now_ms();
  std::vector<std::pair<millis, std::size_t>> times;
  for (const download& each : downloads_) {
    if (now_ms - each.ended_ms < downloads_span_ms) {
      times.emplace_back(each.took_ms, each.bytes);
    }
  }
  // A burst that has only just been written would otherwise look quick.
  const millis usual_ms = percentile_ms(times, 50);
  std::size_t unacknowledged = 0;
  for (const probe& each : probes_) {
    unacknowledged += each.stands_for * (each.bytes - std::min(each.acknowledged, each.bytes)) / each.bytes;
    if (each.sample && now_ms - each.sent_ms >= usual_ms) {
      times.emplace_back(now_ms - each.sent_ms, each.stands_for);
    }
  }
  return {percentile_ms(times, 50), percentile_ms(times, 90), times.size(), unacknowledged};
}

}  // namespace touchline::http
