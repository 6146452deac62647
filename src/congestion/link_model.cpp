#include "congestion/link_model.h"

#include <algorithm>
#include <cmath>

#include "util/tunable.h"

namespace touchline::congestion {
namespace {

using number = util::tunable<double>;

number link_queue_ms({"link_queue_ms", 15, "ms", 1, 10'000,
                      "The queue that a short burst may build in the network. The rest waits in the edge."});
number pressed_queue_ms({"pressed_queue_ms", 26, "ms", 0, 10'000,
                         "What a burst that takes a whole period may add to that."});
number window_cut({"window_cut", 0.5, "of the excess", 0.01, 1,
                   "What one round trip with too long a queue takes off the send window."});
number window_rise({"window_rise", 0.15, "of the shortfall", 0.01, 1,
                    "What one with too short a queue adds to it."});
number window_rise_if_empty({"window_rise_if_empty", 0.4, "of the window", 0, 1,
                             "What one with no queue at all adds as well."});
number window_rise_at_loss(
    {"window_rise_at_loss", 0.015, "of the window", 0.0001, 1,
     "The most that one adds on a link that drops packets, if a burst takes a period."});
number tolerated_loss(
    {"tolerated_loss", 0.01, "of responses", 0.0001, 1,
     "With less, such a burst's window grows faster again. A short burst tolerates a quarter."});

number restart_share(
    {"restart_share", 0.125, "of a burst", 0.01, 1,
     "What leaves before anything is heard of it. A link that has shrunk would drop the rest."});
number max_restart_trip_ms({"max_restart_trip_ms", 80, "ms", 0, 10'000,
                            "With a longer round trip, a burst cannot afford to wait for that."});

number max_idle_loss(
    {"max_idle_loss", 0.04, "of responses", 0, 1,
     "The most loss that is blamed on viewers' own links. More means a network that others fill."});

util::tunable<millis> window_life_ms(
    {"window_life_ms", 30'000, "ms", 2000, 3'600'000,
     "A window that nothing has cut for this long is forgotten. A full link cuts it in every burst."});

/// Less than a response, which is then paced as if it took several round trips.
constexpr double min_window = 2 << 10;
constexpr std::size_t idle_bytes = 32 << 10;
/// By then the network has let go of a burst.
constexpr millis idle_after_ms = 250;
/// Timers are no finer than this.
constexpr double min_trip_ms = 4;
/// News of a loss takes TCP's time-out, however short the round trip. Caution counts none as shorter than
/// this.
constexpr double min_cautious_round_ms = 40;
/// Of a period. Over less, one lost response of a few would count as a large share.
constexpr double missing_span = 0.04;
/// Of responses. Less costs less than falling behind does.
constexpr double heavy_loss = 0.25;
/// No receiver delays an acknowledgement for so long, and a shorter queue makes no video late.
constexpr double overfull_queue_ms = 250;
/// What a round trip may take longer on a host that has half of its time (journal/bugs/stolen-time.md).
constexpr double half_stolen_delay_ms = 150;
/// Stolen time is a mean over all cores and the last period, so one burst can meet this many times as much.
constexpr double host_delay_spread = 8;
/// Fewer do not fill a queue.
constexpr double min_restart_responses = 16;
/// By then a burst has shown the link's speed, or that nothing waits for it.
constexpr double periods_to_measure = 2;
/// Until then, beside others' queue, the clients may grow by this factor, and to this many in any case.
constexpr double unmeasured_growth = 1.25;
constexpr double min_clients_allowed = 80;
/// Of a period. A longer burst is about to fall behind.
constexpr double hard_pressed = 0.7;

}  // namespace

void link_model::average::add(double sample) {
  samples = std::min(samples + 1, span);
  mean += (sample - mean) / samples;
}

void link_model::expect(std::size_t clients, double bytes_each, millis period_ms) {
  burst_bytes_ = static_cast<double>(clients) * bytes_each;
  bytes_each_ = bytes_each;
  period_ms_ = static_cast<double>(period_ms);
}

void link_model::set_stolen_share(double share) {
  const double delay_ms =
      std::min(half_stolen_delay_ms * share / std::max(1 - share, 0.1), overfull_queue_ms);
  host_delay_ms_ = std::max(delay_ms, host_delay_ms_ / 2);
}

double link_model::newcomers_allowed(millis now_ms) const {
  const bool just_cut =
      congested_ && static_cast<double>(now_ms - first_cut_ms_) < periods_to_measure * period_ms_;
  return just_cut ? window() / 2 / std::clamp<double>(bytes_each_, 1, first_flight_bytes) : unbounded;
}

std::uint32_t link_model::clients_allowed(millis now_ms) const {
  if (others_queue_.first_ms == 0 ||
      static_cast<double>(now_ms - others_queue_.first_ms) >= periods_to_measure * period_ms_) {
    return std::numeric_limits<std::uint32_t>::max();
  }
  return static_cast<std::uint32_t>(
      std::max(unmeasured_growth * others_queue_.clients_at_first, min_clients_allowed));
}

void link_model::note_others_queue(const probe& sent) {
  if (others_queue_.first_ms == 0 || sent.sent_ms - others_queue_.last_ms >= window_life_ms()) {
    others_queue_.first_ms = sent.sent_ms;
    others_queue_.clients_at_first = burst_bytes_ / std::max(bytes_each_, 1.0);
  }
  others_queue_.last_ms = std::max(others_queue_.last_ms, sent.sent_ms);
}

void link_model::expire(millis now_ms) {
  if (static_cast<double>(now_ms - held_ms_) >= period_ms_) {
    owed_ = 1;
  }
  if (congested_ && now_ms - cut_ms_ >= window_life_ms()) {
    link_model fresh;
    fresh.window_ = std::max(fresh.window_, window_);
    fresh.sent_ = fresh.arrived_ = sent_;
    fresh.burst_bytes_ = burst_bytes_;
    fresh.bytes_each_ = bytes_each_;
    fresh.period_ms_ = period_ms_;
    fresh.others_queue_ = others_queue_;
    fresh.host_delay_ms_ = host_delay_ms_;
    *this = fresh;
  }
}

double link_model::harmless_ms() {
  return link_queue_ms();
}

double link_model::empty_trip_ms() const {
  return std::max(trip_ms_.mean + idle_delay_ms_.mean, min_trip_ms);
}

double link_model::needed_window() const {
  const double crossing_ms = std::min({round_ms(), static_cast<double>(idle_after_ms), period_ms_ / 2});
  return burst_bytes_ / (period_ms_ - crossing_ms) * round_ms();
}

double link_model::least_window() const {
  return owed_ * needed_window();
}

double link_model::most_in_flight() const {
  const bool unproven = owed_ >= 1 && window_ < needed_window();
  return window() * (unproven ? std::max(overfull_queue_ms / round_ms(), 1.0) : 1);
}

double link_model::usual_loss() const {
  return std::min(idle_loss_.mean, max_idle_loss());
}

double link_model::bytes_in(double periods) const {
  return periods * std::min(pace() * period_ms_, 4 * burst_bytes_);
}

double link_model::target_ms() const {
  // Where others keep a queue already, a server that added little to it would get little of the link.
  return link_queue_ms() + idle_delay_ms_.mean + host_delay_ms_ +
         (pressed_queue_ms() * std::min(pressure() * pressure(), std::cbrt(pressure())));
}

millis link_model::allowed_ms(millis trip_ms) const {
  return trip_ms + std::lround(idle_delay_ms_.mean + target_ms());
}

bool link_model::idle(std::size_t ahead, millis now_ms) const {
  return ahead < idle_bytes && now_ms - busy_ms_ > idle_after_ms;
}

bool link_model::pauses(millis now_ms, millis wall_ms) {
  const auto period_ms = static_cast<millis>(period_ms_);
  const millis left_ms = period_ms - (wall_ms % period_ms);
  const bool held_by_delay = window() < needed_window() && queue_ms_ > link_queue_ms();
  if (!held_by_delay || left_ms > std::min<millis>(std::lround(round_ms()), idle_after_ms)) {
    return false;
  }
  busy_ms_ = now_ms - idle_after_ms;
  idle_delay_ms_.samples = 1;  // the next is the only recent one, so it counts for half
  return true;
}

link_model::probe link_model::probe_sent(std::size_t ahead, std::size_t stands_for, millis now_ms) {
  if (idle(ahead, now_ms)) {
    delays_ms_ = {};
    queue_ms_ = 0;
    idle_ms_ = now_ms;
    probes_since_idle_ = 0;
    // Where others keep a queue, the start of a burst cannot show that the link is clear.
    if (burst_bytes_ > 0 && idle_delay_ms_.mean < link_queue_ms() &&
        empty_trip_ms() <= max_restart_trip_ms()) {
      // Only first flights leave unheard, so larger responses need it less.
      restart_ = std::max(restart_share() * burst_bytes_, min_restart_responses * bytes_each_) *
                 std::max(bytes_each_ / first_flight_bytes, 1.0);
    }
  }
  busy_ms_ = ahead < idle_bytes ? busy_ms_ : now_ms;
  sent_ += static_cast<double>(stands_for);
  return {
      .sent_ms = now_ms,
      .stands_for = static_cast<double>(stands_for),
      .offset = sent_,
      .ahead = static_cast<double>(ahead),
      .window = window(),
      .paced = congested_,
      .slowest = window() <= 2 * least_window(),
      .idle = idle(ahead, now_ms),
      .restarting = restart_ < window_,
      .host_may_hold_ms = probes_since_idle_++ < delays_ms_.size() ? host_delay_spread * host_delay_ms_ : 0};
}

bool link_model::waited_for(const probe& sent) const {
  return static_cast<double>(sent.sent_ms - waited_ms_) < min_trip_ms;
}

/// A burst that was not paced makes such runs by itself.
bool link_model::in_last_silence(const probe& sent) const {
  return sent.paced && sent.offset > silence_from_ && sent.offset < silence_to_;
}

double link_model::in_use(const probe& sent) const {
  if (waited_for(sent) && sent.ahead >= sent.window / 4) {
    return sent.window;
  }
  // Trouble that meets a small part of what is known to fit is somebody else's.
  const bool telling = waited_for(sent) || sent.ahead >= std::max<double>(proven_ / 4, idle_bytes);
  return telling ? std::min(sent.window, std::max(proven_, sent.ahead + sent.stands_for)) : 0;
}

double link_model::note_missing(const probe& sent, double missing) {
  const double span = std::max(std::max({in_use(sent), sent.ahead, min_window}) / 2, bytes_in(missing_span));
  const double weight = std::min(sent.stands_for / span, 0.25);
  missing_ += (missing - missing_) * weight;
  // The usual share counts twice, as the mean of a rare event is rough. Then three standard deviations.
  return missing_ - (2 * usual_loss()) - (3 * std::sqrt(usual_loss() * weight / 2));
}

void link_model::blame_host(double delay_ms) {
  if (delay_ms - idle_delay_ms_.mean > link_queue_ms()) {
    const double bytes_per_ms = window_ / empty_trip_ms();
    idle_delay_ms_.mean = delay_ms;
    idle_delay_ms_.samples = 1;
    window_ = std::max(window_, std::min(bytes_per_ms * empty_trip_ms(), burst_bytes_));
  }
}

void link_model::arrived(const probe& sent, millis trip_ms, millis delay_ms) {
  // A window may be smaller than one response.
  if (sent.offset - arrived_ > (sent.window / 2) + (3 * sent.stands_for)) {
    // A window that is far too large loses such a run in every round.
    const bool lone = arrived_ - silence_to_ > sent.window;
    silence_from_ = lone ? arrived_ : sent.offset;
    silence_to_ = sent.offset;
    missing_ = lone ? 0 : missing_;
  }
  arrived_ = std::max(arrived_, sent.offset);
  trip_ms_.add(static_cast<double>(trip_ms));
  note_missing(sent, 0);
  if (sent.idle) {
    idle_delay_ms_.add(static_cast<double>(delay_ms));
  }
  std::shift_right(delays_ms_.begin(), delays_ms_.end(), 1);
  delays_ms_.front() = static_cast<double>(delay_ms);
  auto sorted = delays_ms_;
  std::ranges::sort(sorted);
  const double median_ms = sorted[sorted.size() / 2];
  blame_host(std::min(median_ms, sent.host_may_hold_ms));
  queue_ms_ = std::max(median_ms - idle_delay_ms_.mean, 0.0);
  if (median_ms > 2 * link_queue_ms()) {
    deep_until_ms_ = sent.sent_ms + std::lround(2 * period_ms_);
    if (idle_delay_ms_.mean > link_queue_ms()) {
      note_others_queue(sent);
    }
  }

  if (median_ms > link_queue_ms() && window() < needed_window()) {
    held_ms_ = std::max(held_ms_, sent.sent_ms);
  }
  if (std::min(queue_ms_, static_cast<double>(delay_ms)) > overfull_queue_ms) {
    note_overfull(sent);
  }
  const double error = (target_ms() - queue_ms_) / round_ms();
  if (error >= 0) {
    grow(sent, error);
  } else if (const double used = std::min({in_use(sent), window_, restart_}); used > 0) {
    const double fitting = sent.ahead * (1 + error);  // by Little's law
    // A server that is behind gives way less than those who are not.
    const double cut = window_cut() / std::clamp(pressure(), 1.0, 2.0);
    cut_to(std::max(used + (cut * error * std::min(sent.stands_for, used / 2)), fitting), sent);
  }
}

bool link_model::needs_caution(const probe& sent) const {
  const bool just_lost = static_cast<double>(sent.sent_ms - lost_ms_) <= 10 * min_cautious_round_ms;
  return just_lost || sent.sent_ms >= deep_until_ms_ || pressure() <= hard_pressed;
}

void link_model::grow(const probe& sent, double error) {
  proven_ = std::max(proven_, sent.ahead);
  const double slack = 1 - (queue_ms_ / target_ms());
  if (restart_ < window_) {
    // If the start met no queue, the whole burst may follow.
    restart_ += ((1 / restart_share()) - 1) * sent.stands_for * std::pow(slack, 4);
    return;
  }
  restart_ = unbounded;
  // A burst's first round trip finds the queue empty, however large the window is.
  if (!waited_for(sent) || static_cast<double>(sent.sent_ms - idle_ms_) < empty_trip_ms()) {
    return;
  }
  constexpr double steeply = 16;
  const double emptiness = std::pow(slack, steeply);
  const double rise = (window_rise() * error) + (window_rise_if_empty() * emptiness);
  // A loss takes five round trips to hear of, so a link that drops packets is approached slowly.
  const double pressed = (1 + (3 * pressure())) / 4;
  const double tolerated = (tolerated_loss() * pressed) + usual_loss();
  loss_ = std::min(loss_, tolerated);
  const double caution = needs_caution(sent) ? std::pow(loss_ / tolerated, 2) : 0;
  // Where a response is larger than the window, it takes many rounds and is the only news of them.
  const double rounds =
      std::max(std::min(round_ms(), min_cautious_round_ms), sent.stands_for / pace()) / min_cautious_round_ms;
  const double cautious_rise = window_rise_at_loss() * std::sqrt(pressed) * rounds;
  window_ = full_window();
  window_ += std::min(sent.stands_for, window_ / 2) * rise / std::max(rise * caution / cautious_rise, 1.0);
}

void link_model::overdue(probe& sent) {
  if (in_last_silence(sent)) {
    return;
  }
  const double excess = note_missing(sent, 1);
  if (const double used = in_use(sent); used > 0 && excess > 0 && !sent.idle) {
    const double cut = excess / (1 + (pressure() * (1 - excess)));
    sent.fitting = used * (1 - (sent.paced ? std::min(cut, 0.5) : cut));
  }
}

void link_model::settled(const probe& sent, bool lost) {
  // The first of a burst find the link idle, but those of other servers are just behind them.
  if (sent.idle && busy_ms_ < sent.sent_ms) {
    idle_loss_.add(lost ? 1 : 0);
    return;
  }
  if (in_last_silence(sent) || (sent.paced && sent.offset > arrived_)) {
    return;
  }
  const bool overflowed = lost && sent.fitting;
  // A burst that was not paced does not show the speed at which a link drops packets.
  if (sent.paced) {
    loss_ += ((overflowed ? 1 : 0) - loss_) * sent.stands_for / std::max(bytes_in(1), 4 * sent.stands_for);
  }
  lost_ms_ = overflowed ? std::max(lost_ms_, sent.sent_ms) : lost_ms_;
  // A little loss at the start of a burst does not show that so small a window is too large.
  if (overflowed && (!sent.restarting || missing_ >= heavy_loss)) {
    if (missing_ >= heavy_loss) {
      note_overfull(sent);
    }
    cut_to(std::max(*sent.fitting, missing_ < heavy_loss ? needed_window() : 0), sent);
  }
}

void link_model::note_overfull(const probe& sent) {
  if (sent.offset > halved_at_ && sent.slowest) {
    halved_at_ = sent_;
    owed_ /= 2;
    held_ms_ = std::max(held_ms_, sent.sent_ms);
  }
}

void link_model::cut_to(double bytes, const probe& cause) {
  cut_ms_ = std::max(cut_ms_, cause.sent_ms);
  first_cut_ms_ = congested_ ? first_cut_ms_ : cause.sent_ms;
  window_ = std::max(std::min({bytes, window_, restart_}), min_window);
  restart_ = unbounded;
  proven_ = std::min(proven_, window_);
  held_ms_ = window() < needed_window() ? std::max(held_ms_, cause.sent_ms) : held_ms_;
  congested_ = true;
}

}  // namespace touchline::congestion
