#include "edge/load/load_controller.h"

#include "edge/load/backlog.h"
#include "edge/load/capacity.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// What one burst has shown lasts into the next, whose first writes would otherwise have to show it again.
constexpr millis lasts_ms = segment_period_ms + on_time_ms;
/// An overloaded machine lets as many connections wait to be accepted as it can write to in this time.
constexpr millis backlog_ms = 100;
/// Joins wait while writing to those who have joined, and not yet asked for a segment, would take longer.
constexpr millis arrivals_ms = 12;

/// In a long burst the other classes of work get their minimum shares, which come to half of the loop.
constexpr millis shared_loop_factor = 2;
/// So few are written to one by one, and what that costs says nothing of a burst.
constexpr std::size_t few_viewers = 250;
/// A player whose standby's site is silent too gets no alarm. If it expects to hear from its edge this soon
/// after a segment has come, it has time to notice silence and get that segment elsewhere.
constexpr millis heard_from_within_ms = 2 * on_time_ms;
/// A 204, with TCP's acknowledgement of the request that follows it.
constexpr double nothing_yet_bytes = 400;

double stock_share_of(const viewer_table& viewers) {
  double connected = 0;
  double stock = 0;
  for (const viewer_slot& each : viewers.slots()) {
    connected += each.taken && each.connected ? 1 : 0;
    stock += each.taken && each.connected && !each.place.movable ? 1 : 0;
  }
  return connected > 0 ? stock / connected : 0;
}

}  // namespace

load_controller::load_controller(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
                                 const viewer_table& viewers, rendition_cap& renditions,
                                 const machine_terms& terms)
    : clock_(clock),
      link_(link),
      viewers_(viewers),
      busy_(clock, segment_period_ms),
      terms_(terms),
      processor_(link, viewers),
      network_(clock, view, link, viewers, renditions, terms.given.link_share) {}

void load_controller::set_terms(const machine_terms& terms) {
  terms_ = terms;
  network_.set_share(terms.given.link_share);
  network_.set_others_room(terms.others_link_room, terms.on_full_links);
}

loop_load load_controller::figures() const {
  return {.has = describe(),
          .link_mbit_s = network_.firm_mbit_s(),
          .joins_allowed = joins_allowed(),
          .link_room = link_room(),
          .stated_mbit_s = stated_mbit_s(),
          .stock_share = stock_share_,
          .delay_ms = delay_ms(),
          .join_patience_ms = join_patience_ms(),
          .slowed_by = slowed_by(),
          .accepts_promptly = accepts_promptly()};
}

void load_controller::match_changed(const feed::match& match) {
  network_.match_changed(match);
  const std::size_t segments = backlog_of(match, clock_.now_ms() - (segment_period_ms / 2));
  const auto audience = viewers_.by_match().find(match.info.id());
  if (segments > 0 && audience != viewers_.by_match().end()) {
    backlogs_[match.info.id()] = {segments * audience->second,
                                  match.seals.back()->arrived_local_ms + promised_ms};
  }
}

void load_controller::burst_began() {
  processor_.burst_began();
  burst_began_ms_ = clock_.running_ms();
  burst_began_processor_ms_ = link_.processor_ms();
}

void load_controller::wrote(std::uint32_t responses, millis elapsed_ms, double processor_ms) {
  write_ms_ += elapsed_ms;
  processor_.wrote(responses, elapsed_ms, processor_ms);
  if (plain_only() && time_to_write_ms(viewers_.watching()) > tune::join_wait_ms()) {
    limit_backlog();
  }
}

/// In a long queue every caller has given up by the time it is accepted, and then nobody new is ever served.
void load_controller::limit_backlog() {
  if (const millis now_ms = clock_.now_ms(); now_ms - backlog_limited_ms_ >= tune::review_every_ms()) {
    backlog_limited_ms_ = now_ms;
    link_.limit_backlog(processor_.responses_in(backlog_ms), lasts_ms);
  }
}

void load_controller::segment_sent(millis duration_ms, std::optional<millis> wait_ms, bool plain) {
  processor_.segment_sent(duration_ms, plain);
  network_.segment_sent(duration_ms);
  if (wait_ms) {
    waits_.add(*wait_ms);
    sending_plain_until_ms_ = plain ? clock_.now_ms() + lasts_ms : sending_plain_until_ms_;
  }
}

placement::pressure load_controller::end_period(double compositing_ms) {
  measured_ms_ = waits_.end_period();
  compositing_ms_ = std::lround(compositing_ms);
  stock_share_ = stock_share_of(viewers_);
  sound_share_ = std::min(std::exchange(sounds_, 0) / std::max(viewers_.watching(), 1U), 1.0);
  network_.end_period();
  absl::erase_if(backlogs_, [this](const auto& each) { return each.second.due_ms <= clock_.now_ms(); });
  processor_.end_period(compositing_ms);
  if (saturated()) {
    limit_backlog();
  }
  was_overfull_ = more_than_fit();
  report();
  return {.write_ms = std::exchange(write_ms_, 0),
          .compose_ms = compositing_ms_,
          .late_ms = measured_ms_ + queue_ms()};
}

bool load_controller::loses_overlays() const {
  return plain_helps() && (clock_.now_ms() < sending_plain_until_ms_ || plain_only());
}

audience load_controller::describe() const {
  audience has{
      .viewers = viewers_.count(),
      .timed = processor_.served(),
      .watching = viewers_.watching(),
      .costs = processor_.costs(stock_share_, sound_share_),
      .loses_overlays = loses_overlays(),
      .without_cdn = admits_without_video_ ? std::optional(network_.share_without_cdn()) : std::nullopt,
      .seen_late = seen_late()};
  has.costs.reconnecting_ms *= keeps_time_for_reconnecting_ ? 1 : 0;
  network_.describe(has);
  return has;
}

limits load_controller::limits_of(const audience& has) const {
  supply given = terms_.given;
  given.link_mbit_s = network_.firm_mbit_s();
  return limits_for(has, given.part(part()));
}

limits load_controller::limits_without_cdn() const {
  audience has = describe();
  has.without_cdn.reset();
  return limits_of(has);
}

bool load_controller::seen_late() const {
  return std::max(measured_ms_ + queue_ms(), network_.full_download_ms()) > tune::render_deadline_ms();
}

bool load_controller::more_than_fit() const {
  return processor_.viewers_ms() > segment_period_ms ||
         viewers_.live_here() * network_.stated_ms_per_viewer() > segment_period_ms;
}

millis load_controller::join_patience_ms() const {
  return tune::join_wait_ms() + std::min(time_to_write_ms(viewers_.watching()), segment_period_ms);
}

bool load_controller::accepts_promptly() const {
  return link_.accept_wait_ms() <= join_patience_ms();
}

std::uint32_t load_controller::joins_allowed() const {
  // Some who join do not begin to watch at once. If the loop has time, it is not they who wait.
  constexpr double mostly = 0.75;
  const std::uint32_t by_loop =
      busy_.share(tune::join_wait_ms() / 2) > mostly
          ? until_over(processor_.responses_in(arrivals_ms + 1) - static_cast<double>(viewers_.arriving()))
          : no_limit;
  return std::min(by_loop, admits_without_video_ ? no_limit : network_.joins_allowed());
}

load_state load_controller::state() const {
  if (viewers_.count() >= limit()) {
    return load_state::full;
  }
  return delay_ms() > on_time_ms ? load_state::slow : load_state::on_time;
}

shortage load_controller::short_of() const {
  const edge::limits most = limits();
  return viewers_.count() >= most.joins ? most.short_of : slowed_by();
}

shortage load_controller::slowed_by() const {
  if (delay_ms() <= on_time_ms) {
    return shortage::none;
  }
  const millis write_ms = time_to_write_ms(viewers_.watching());
  const millis carry_ms =
      std::max(time_to_carry_ms(viewers_.watching_here()) + queue_ms(), network_.full_download_ms());
  if (!short_of_processor() && 4 * std::max(write_ms, carry_ms) < measured_ms_) {
    // Segments also wait for leases, which no more of anything here would shorten.
    return 4 * compositing_ms_ >= measured_ms_ ? shortage::compositing : shortage::none;
  }
  return carry_ms > write_ms ? shortage::network : shortage::processor;
}

millis load_controller::burst_ms() const {
  return std::max(time_to_write_ms(viewers_.watching()), time_to_carry_ms(viewers_.live_here())) + queue_ms();
}

millis load_controller::delay_ms() const {
  return std::max({measured_ms_ + queue_ms(), burst_ms(), network_.full_download_ms()});
}

millis load_controller::delay_ms(const feed::match& match) const {
  // Only the first segment's requests were read before it came.
  const std::size_t backlog = backlog_of(match, clock_.now_ms() - (2 * segment_period_ms));
  return std::max(delay_ms(), backlog == 0 ? 0 : burst_ms() * static_cast<millis>(1 + (2 * backlog)));
}

millis load_controller::patience_ms(millis base_ms, millis usual_ms) const {
  const millis now_ms = clock_.now_ms();
  // Those who are behind are served from what is spare, and nobody can say when that will be.
  const millis needed_ms = usual_ms >= segment_period_ms || now_ms - base_ms >= segment_period_ms
                               ? tune::max_patience_ms()
                               : std::max(base_ms + usual_ms - now_ms, millis{0}) + (usual_ms / 2);
  const bool can_tell_everyone =
      !short_of_processor() &&
      viewers_.watching() * nothing_yet_bytes * link_ms_per_byte() <= segment_period_ms / 100.0;
  const millis until_heard_ms = base_ms + heard_from_within_ms - now_ms;
  return can_tell_everyone && until_heard_ms > 0 ? std::min(needed_ms, until_heard_ms) : needed_ms;
}

millis load_controller::extra_silence_ms() const {
  const millis loop_ms = (time_to_write_ms(viewers_.watching()) - on_time_ms) / 2;
  return std::min(std::max(loop_ms, 3 * queue_ms()), tune::max_peer_timeout_ms());
}

millis load_controller::plain_lead_ms(std::size_t responses, double slowdown,
                                      absl::FunctionRef<std::size_t()> impatient) const {
  const millis write_ms = time_to_write_ms(responses);
  if (plain_only()) {
    return tune::render_deadline_ms();
  }
  if (slowdown < tune::outlier_ratio() || !processor_.plain_saves_time()) {
    return write_ms;
  }
  // Compositing shows that the processor has been taken, where writes do not: a loop that waits for
  // composites sleeps through the loss. But batches also wait for a loop that is busy, so the loop must have
  // gone without the processor too.
  const auto prior_ms = static_cast<double>(tune::slowdown_prior_ms());
  slowdown = std::min(slowdown, (static_cast<double>(clock_.running_ms() - burst_began_ms_) + prior_ms) /
                                    (link_.processor_ms() - burst_began_processor_ms_ + prior_ms));
  if (slowdown < tune::outlier_ratio()) {
    return write_ms;
  }
  const auto slowed_ms = [&](std::size_t count) {
    return shared_loop_factor * std::lround(static_cast<double>(count) * processor_.write_ms() * slowdown);
  };
  // To wait longer, the loop would have to send each of them a 204, and read its next request, as well. The
  // 204s begin late, since the timed cost of a write does not yet show the loss.
  const std::size_t count = impatient();
  const bool can_answer_twice = count < few_viewers || 3 * slowed_ms(count) <= answer_within_ms / 2;
  return can_answer_twice ? std::max(write_ms, slowed_ms(responses)) : tune::render_deadline_ms();
}

bool load_controller::short_of_processor() const {
  return time_to_write_ms(viewers_.watching()) > answer_within_ms;
}

bool load_controller::overloaded() const {
  return plain_helps() && saturated();
}

bool load_controller::plain_only() const {
  // Each composite has its own deadline (plain_lead_ms). All of them miss it only if the writes of those who
  // wait for a burst would alone outlast their `wait`. And a plain segment takes as long to write: all that
  // it can take off a burst is the time for which the loop waits for a processor, which compositing may be
  // using.
  const millis write_ms =
      std::lround(static_cast<double>(time_to_write_ms(viewers_.watching())) * (1 - stock_share_));
  const bool no_time_to_composite =
      write_ms > on_time_ms + answer_within_ms &&
      shared_loop_factor * processor_.denied_ms() > time_to_write_ms(viewers_.watching());
  return processor_.plain_saves_time() && (no_time_to_composite || over_budget());
}

bool load_controller::over_budget() const {
  double backlog_ms = 0;
  for (const auto& [match, owed] : backlogs_) {
    backlog_ms +=
        clock_.now_ms() < owed.due_ms ? static_cast<double>(owed.responses) * processor_.segment_ms() : 0;
  }
  return processor_.viewers_ms() + (shared_loop_factor * backlog_ms) >
         tune::saturated_above() * segment_period_ms;
}

bool load_controller::saturated() const {
  return busy_.share(segment_period_ms) > tune::saturated_above();
}

void load_controller::report() {
  const load_state now = state();
  state_gauge_.Set(static_cast<double>(now));
  shortage_gauge_.Set(static_cast<double>(short_of()));
  delay_gauge_.Set(static_cast<double>(delay_ms()) / 1000);
  const millis writing_ms = processor_.plain_saves_time() ? 0 : std::lround(processor_.viewers_ms());
  bytes_delay_gauge_.Set(
      static_cast<double>(std::max(writing_ms, time_to_carry_ms(viewers_.watching_here()))) / 1000);
  busy_gauge_.Set(busy_.share(segment_period_ms));
  overloaded_gauge_.Set(plain_helps() ? 1 : 0);
  share_gauge_.Set(terms_.given.share);
  viewer_cost_gauge_.Set(processor_.viewer_ms() / 1000);
  handshake_cost_gauge_.Set(processor_.handshake_ms() / 1000);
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
