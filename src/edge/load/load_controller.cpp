#include "edge/load/load_controller.h"

#include <limits>
#include <numeric>

#include "util/log.h"

namespace touchline::edge {
namespace {

/// What one burst has shown lasts into the next, whose first writes would otherwise have to show it again.
constexpr millis lasts_ms = segment_period_ms + on_time_ms;

/// The viewers of the sites that may be lost must fit on the links and the loops that remain.
double share_after_worst_loss(const cluster::map_view& view) {
  const auto sites = static_cast<double>(view.map().sites_size());
  const auto machines = static_cast<double>(view.machines_of(view.own_site()).size()) * sites;
  const double lost = sites >= 5 ? 2 / sites : 1 / (sites >= 3 ? sites : std::max(machines, 1.0));
  return lost < 1 ? 1 - lost : 1;
}

}  // namespace

load_controller::load_controller(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
                                 const viewer_table& viewers, rendition_cap& renditions)
    : clock_(clock),
      view_(view),
      link_(link),
      viewers_(viewers),
      renditions_(renditions),
      busy_(clock, segment_period_ms),
      network_(link.window()),
      downloads_timer_(clock) {
  downloads_timer_.every(segment_period_ms / 4, [this] { network_.review_downloads(); });
}

void load_controller::wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms) {
  write_ms_ += elapsed_ms;
  loop_.wrote(responses, elapsed_ms, processor_ms);
  writes_.record(responses, elapsed_ms, viewers_.watching());
  // A lost site's viewers come in one wave that can still be served, and each who is turned away loses
  // seconds.
  if (plain_only() || (short_of_processor() && !accepts_promptly())) {
    limit_backlog();
  }
}

/// In a long queue every caller has given up by the time it is accepted, and then nobody new is ever served.
void load_controller::limit_backlog() {
  if (const millis now_ms = clock_.now_ms(); now_ms - backlog_limited_ms_ >= tune::review_every_ms()) {
    backlog_limited_ms_ = now_ms;
    link_.limit_backlog(writes_.responses_in(tune::accept_backlog_ms()), lasts_ms);
  }
}

void load_controller::segment_sent(millis duration_ms, std::optional<millis> wait_ms, bool plain) {
  segment_ms_ = duration_ms;
  loop_.segment_sent(duration_ms);
  network_.segment_sent(duration_ms, viewers_.watching());
  if (wait_ms) {
    ++waits_.at(static_cast<std::size_t>(std::min(*wait_ms, promised_ms) / bucket_ms));
    sending_plain_until_ms_ = plain ? clock_.now_ms() + lasts_ms : sending_plain_until_ms_;
  }
}

millis load_controller::plain_lead_ms(std::size_t responses, double slowdown) const {
  const millis write_ms = time_to_write_ms(responses);
  if (slowdown < tune::outlier_ratio()) {
    return write_ms;
  }
  // Compositing shows that the processor has been taken before any write does.
  const millis slowed_ms =
      std::max<millis>(write_ms, std::lround(static_cast<double>(responses) * loop_.write_ms() * slowdown));
  // To wait longer, the loop would have to send each viewer a 204, and read its next request, as well.
  const bool can_answer_twice = 3 * slowed_ms <= answer_within_ms;
  return slowed_ms + (can_answer_twice ? 0 : tune::render_deadline_ms() - on_time_ms - answer_within_ms);
}

millis load_controller::time_to_carry_ms(std::size_t responses) const {
  return std::lround(static_cast<double>(responses) * network_.ms_per_viewer());
}

millis load_controller::burst_ms() const {
  const std::uint32_t viewers = viewers_.watching();
  return std::max(time_to_write_ms(viewers), time_to_carry_ms(viewers)) + queue_ms();
}

millis load_controller::delay_ms(std::size_t backlog) const {
  // Only the first segment's requests were read before it came.
  const millis bursts_ms = burst_ms() * static_cast<millis>(1 + (2 * backlog));
  return std::max({measured_ms_ + queue_ms(), bursts_ms, downloads_fill_link() ? shared_download_ms() : 0});
}

std::uint32_t load_controller::viewers_that_fit(double network_ms) const {
  // A burst that is on time is mostly fixed cost, and sets no limit.
  const double written = time_to_write_ms(viewers_.watching()) < on_time_ms
                             ? std::numeric_limits<int>::max()
                             : writes_.responses_in(tune::max_write_ms());
  return static_cast<std::uint32_t>(
      network_ms > 0 ? std::clamp(segment_period_ms / network_ms, 1.0, std::max(written, 1.0)) : written);
}

bool load_controller::more_than_fit() const {
  return viewers_.watching() > viewers_that_fit(network_.ms_per_viewer());
}

std::uint32_t load_controller::viewers_to_admit() const {
  // Joins go by the renditions that viewers want, or they would use up the room that a lower one makes.
  return viewers_that_fit(network_.worst_ms_per_viewer() * wanted_over_served_ / link_share());
}

std::int64_t load_controller::link_room() const {
  const std::int64_t room =
      network_.bytes_per_ms() > 0 ? std::int64_t{viewers_to_admit()} - viewers_.count() : 0;
  // By its own measure alone, or two machines could keep each other full.
  const double fill = link_fill(network_.shared_download_ms());
  return fill > 1
             ? std::min(room, static_cast<std::int64_t>(viewers_.watching() / fill) - viewers_.watching())
             : room;
}

std::uint32_t load_controller::viewers_for_loop() const {
  return loop_.viewers_in(tune::max_loop_fill() * share_after_loss_);
}

millis load_controller::shared_download_ms() const {
  // A few lines can slow by themselves. Machines that share a link do not have quite as many viewers each.
  const bool believed = others_link_room_ < 0 && 2 * others_on_full_links_ >= viewers_.watching();
  return std::max(network_.shared_download_ms(), believed ? network_.download_if_shared_ms() : 0);
}

double load_controller::link_fill(millis download_ms) const {
  return static_cast<double>(download_ms) * wanted_over_served_ /
         (link_share() * static_cast<double>(std::max(segment_ms_, segment_period_ms)));
}

std::uint32_t load_controller::limit() const {
  // Machines that are short of network may share one bottleneck, where room gained by one is taken from
  // others.
  const auto owed = std::clamp<std::int64_t>(-others_link_room_, 0, std::max<std::int64_t>(link_room(), 0));
  const auto fitting = static_cast<std::uint32_t>(viewers_to_admit() - owed);
  // What fits is known only once those admitted have had a burst, so a period fills a third of it at most.
  const std::uint32_t shown =
      std::min({fitting, served_ + (fitting / 3) + 1, viewers_for_loop(), link_.window().clients_allowed()});
  // Slow writes alone keep nobody out, until they cost an overlay.
  const bool losing_overlays =
      short_of_processor() && (clock_.now_ms() < sending_plain_until_ms_ || plain_only());
  return losing_overlays || downloads_fill_link() ? std::min(shown, viewers_.watching()) : shown;
}

load_state load_controller::state() const {
  if (viewers_.count() >= limit()) {
    return load_state::full;
  }
  return delay_ms() > on_time_ms ? load_state::slow : load_state::on_time;
}

shortage load_controller::short_of() const {
  if (state() == load_state::on_time) {
    return shortage::none;
  }
  if (downloads_fill_link()) {
    return shortage::network;
  }
  const millis write_ms = time_to_write_ms(viewers_.watching());
  const millis carry_ms = time_to_carry_ms(viewers_.watching()) + queue_ms();
  if (viewers_for_loop() <= std::min(viewers_.count(), viewers_to_admit())) {
    return shortage::processor;
  }
  if (!short_of_processor() && 4 * std::max(write_ms, carry_ms) < measured_ms_) {
    return shortage::compositing;
  }
  return carry_ms > write_ms ? shortage::network : shortage::processor;
}

millis load_controller::patience_ms(millis base_ms, millis usual_ms) const {
  const millis now_ms = clock_.now_ms();
  // Those who are behind are served from what is spare, and nobody can say when that will be.
  if (usual_ms >= segment_period_ms || now_ms - base_ms >= segment_period_ms) {
    return tune::max_patience_ms();
  }
  return std::max(base_ms + usual_ms - now_ms, millis{0}) + (usual_ms / 2);
}

millis load_controller::extra_silence_ms() const {
  const millis loop_ms = (time_to_write_ms(viewers_.watching()) - on_time_ms) / 2;
  return std::min(std::max(loop_ms, 3 * queue_ms()), tune::max_peer_timeout_ms());
}

bool load_controller::short_of_processor() const {
  return time_to_write_ms(viewers_.watching()) > answer_within_ms;
}

bool load_controller::plain_only() const {
  return short_of_processor() &&
         (time_to_write_ms(viewers_.watching()) > tune::plain_only_above_ms() || saturated());
}

bool load_controller::saturated() const {
  return busy_.share(segment_period_ms) > tune::saturated_above();
}

bool load_controller::accepts_promptly() const {
  return link_.accept_wait_ms() <= tune::join_wait_ms();
}

bool load_controller::joins_must_wait() const {
  // Some who join do not begin to watch at once. If the loop and the link have time, it is not they who wait.
  constexpr double mostly = 0.75;
  // A link that goes on filling after joins have stopped is being filled by those that this machine spills.
  constexpr double well_over = 1.25;
  if (link_fill(network_.shared_download_ms()) > well_over) {
    return true;
  }
  return (time_to_write_ms(viewers_.arriving()) > tune::arrivals_ms() &&
          busy_.share(tune::join_wait_ms() / 2) > mostly) ||
         time_to_carry_ms(viewers_.arriving()) > on_time_ms ||
         (network_.bytes_per_ms() == 0 && viewers_.arriving() > link_.window().newcomers_allowed());
}

millis load_controller::slowest_percent_ms() const {
  std::uint32_t forgiven = std::reduce(waits_.begin(), waits_.end()) / 100;
  std::size_t bucket = waits_.size() - 1;
  for (; bucket > 0 && waits_.at(bucket) <= forgiven; --bucket) {
    forgiven -= waits_.at(bucket);
  }
  return static_cast<millis>(bucket) * bucket_ms;
}

placement::pressure load_controller::end_period() {
  measured_ms_ = slowest_percent_ms();
  waits_ = {};
  if (const double speed = network_.bytes_per_ms(); speed > 0) {
    speed_gauge_.Set(std::round(speed * 8000));
  }
  const link_use served = network_.end_period(viewers_.watching());
  const millis wanted_ms = renditions_.observe(served).busy_ms;
  wanted_over_served_ = static_cast<double>(wanted_ms + 1) / static_cast<double>(served.busy_ms + 1);
  share_after_loss_ = share_after_worst_loss(view_);
  if (network_.bytes_per_viewer() == 0) {
    writes_.fade();
  }
  if (saturated()) {
    limit_backlog();
  }
  served_ = viewers_.watching();
  loop_.end_period(link_.processor_ms(), link_.connections_accepted(), served_);
  was_overfull_ = more_than_fit();
  report();
  return {.write_ms = std::exchange(write_ms_, 0), .late_ms = measured_ms_ + queue_ms()};
}

void load_controller::report() {
  const load_state now = state();
  state_gauge_.Set(static_cast<double>(now));
  shortage_gauge_.Set(static_cast<double>(short_of()));
  delay_gauge_.Set(static_cast<double>(delay_ms()) / 1000);
  busy_gauge_.Set(busy_.share(segment_period_ms));
  overloaded_gauge_.Set(short_of_processor() ? 1 : 0);
  if (std::exchange(reported_, now) == now) {
    return;
  }
  (now == load_state::on_time ? log::info : log::warn)("the load state has changed",
                                                       {{"state", name_of(now)},
                                                        {"short_of", name_of(short_of())},
                                                        {"delay_ms", delay_ms()},
                                                        {"viewers", viewers_.count()},
                                                        {"limit", limit()}});
}

}  // namespace touchline::edge
