#include "player/hedger.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace touchline::player {
namespace {

/// What a new connection may add to an answer, and what a lost packet may add to a body.
constexpr millis connect_ms = 250;
/// What a fallback may need to take a viewer over: a lease on the preferences, and a composite.
constexpr millis takeover_ms = 100;
constexpr millis hedge_wait_ms = 400;
/// An alarm is heeded no earlier than this before a segment is due, so a stall between bursts moves nobody.
constexpr millis alarm_lead_ms = 300;
constexpr millis recheck_ms = 200;
/// After this long without a byte, past `wait`, a request has failed.
constexpr millis dead_ms = 10'000;
constexpr std::size_t max_early_hedges = 2;
/// What a dial is given before another begins. It is probably in a queue of handshakes, to which a second
/// would only add. This leaves time within the promise for two sites that are silent.
constexpr millis dial_ms = 800;
constexpr unsigned max_doublings = 3;

}  // namespace

millis patience_of(const http::client_response& response) {
  const std::string_view text = response.header("Touchline-Wait");
  millis wait_ms = 0;
  return absl::SimpleAtoi({text.data(), text.size()}, &wait_ms) ? std::clamp<millis>(wait_ms, 0, dead_ms) : 0;
}

hedger::hedger(viewer_group& group, routes& urls, retry_budget& budget, const timeouts& learnt, owner& viewer,
               viewer_observer& observer)
    : clock_(group.loop()),
      routes_(urls),
      budget_(budget),
      timeouts_(learnt),
      viewer_(viewer),
      observer_(observer),
      timer_(clock_),
      standby_(
          group, urls,
          [this](const std::string& origin) {
            if (origin == kept_origin()) {
              return std::move(kept_);
            }
            return budget_.spend(need::optional) ? viewer_.open_connection(origin) : nullptr;
          },
          std::bind_front(&owner::session_path, &viewer), [this] { standby_ended(); }) {}

void hedger::watch(const edge_connection& own, const request_plan& plan, connection_source source) {
  const bool new_connection = source != connection_source::reused;
  own_ = &own;
  dials_ = source == connection_source::dialled ? 1 : 0;
  last_dial_ms_ = clock_.now_ms();
  wait_ends_ms_ = std::max(clock_.now_ms() + plan.wait_ms, plan.expected_ms);
  const millis silent_ms = wait_ends_ms_ + timeouts_.grace_ms() + (new_connection ? connect_ms : 0);
  deadline_ms_ = std::max(silent_ms, plan.expected_ms - plan.overdue_ms + plain_deadline_ms);
  expected_ms_ = plan.expected_ms;
  patient_until_ms_ = plan.patience_ms > 0 ? clock_.now_ms() + plan.patience_ms + stall_ms() : 0;
  // A hedge on a new connection waits until the standby has had time to raise the alarm.
  const millis alarm_ms = standby_.watching() ? expected_ms_ + stall_ms() : 0;
  wake_at(std::min(std::max(silent_ms, alarm_ms), expected_ms_ + plain_deadline_ms));
  if (standby_.alarmed()) {
    alarm_raised();
  }
}

void hedger::standby_ended() {
  if (standby_.alarmed()) {
    alarm_raised();
  } else if (own_ != nullptr && stay_at_.empty() && std::exchange(patient_until_ms_, 0) > 0) {
    wake_at(deadline_ms_);  // silence is all that there is to go by again
  }
}

void hedger::alarm_raised() {
  if (own_ != nullptr) {
    // A slow machine's viewer may be due late in the burst, and has no time to lose.
    const millis from_ms = patient_until_ms_ > 0 ? 0 : expected_ms_ - alarm_lead_ms;
    timer_.once(std::max<millis>(from_ms - clock_.now_ms(), 0), [this] { heed_alarm(); });
  }
}

void hedger::heed_alarm() {
  const millis progress_ms = last_progress_ms();
  if (progress_ms != 0) {
    deadline_ms_ = std::max(deadline_ms_, progress_ms + plain_deadline_ms);
    if (const millis left_ms = progress_ms + stall_ms() - clock_.now_ms(); left_ms > 0) {
      timer_.once(left_ms, [this] { heed_alarm(); });
      return;
    }
  }
  if ((progress_ms != 0 && pending() > 0) || (clock_.now_ms() >= deadline_ms_ && patient_until_ms_ == 0)) {
    suspect();
    return;
  }
  send(standby_.origin(), claim::silent);
  deadline_ms_ = std::max(deadline_ms_, clock_.now_ms() + (patient_until_ms_ > 0 ? stall_ms() : 0));
  wake_at(std::min(std::max(clock_.now_ms(), wait_ends_ms_) + stall_ms(), deadline_ms_));
}

void hedger::own_answered() {
  if (!hedges_.empty() || !failed_.empty()) {
    observer_.false_alarm();
  }
  standby_.clear_alarm();
  standby_.refresh_soon();
  stop();
}

bool hedger::outlasts_own() {
  own_broke_ = pending() > 0;
  return own_broke_;
}

void hedger::stop() {
  timer_.stop();
  own_ = nullptr;
  for (auto& each : hedges_) {
    if (!standby_.give_back(each) && !each->busy()) {
      keep(std::move(each));
    }
  }
  hedges_.clear();
  failed_.clear();
  stay_at_.clear();
  late_hedges_ = 0;
  own_broke_ = false;
}

void hedger::close() {
  stop();
  standby_.close();
  kept_.reset();
}

void hedger::keep(std::unique_ptr<edge_connection> idle) {
  if (idle->is_open()) {
    kept_ = std::move(idle);
  }
}

std::unique_ptr<edge_connection> hedger::take_connection(const std::string& origin) {
  return origin == kept_origin() ? std::move(kept_) : standby_.take(origin);
}

void hedger::segment_delivered() {
  standby_.refresh_soon();
}

void hedger::wake_at(millis at_ms) {
  timer_.once(std::max<millis>(at_ms - clock_.now_ms(), 0), [this] { suspect(); });
}

millis hedger::stall_ms() const {
  return timeouts_.grace_ms() + connect_ms;
}

/// A stream may be silent until `wait` ends, and after that for as long as it is overdue.
millis hedger::stalled_at_ms(millis progress_ms) const {
  const millis overdue_ms = std::min(progress_ms - wait_ends_ms_, max_poll_ms);
  return std::max(progress_ms + stall_ms(),
                  std::max(wait_ends_ms_, progress_ms + overdue_ms) + timeouts_.grace_ms());
}

millis hedger::last_progress_ms() const {
  millis last_ms = own_->last_input_ms();
  for (const auto& each : hedges_) {
    last_ms = std::max(last_ms, each->busy() ? each->last_input_ms() : 0);
  }
  return last_ms;
}

std::size_t hedger::pending() const {
  return static_cast<std::size_t>(std::ranges::count_if(hedges_, &edge_connection::busy));
}

bool hedger::has_failed(const std::string& origin) const {
  return std::ranges::find(failed_, origin) != failed_.end();
}

void hedger::suspect() {
  const millis now_ms = clock_.now_ms();
  const millis progress_ms = last_progress_ms();
  if (progress_ms != 0) {
    // A body that is arriving needs no hedge, however slowly it comes.
    deadline_ms_ = std::max(deadline_ms_, progress_ms + plain_deadline_ms);
    if (now_ms < stalled_at_ms(progress_ms)) {
      wake_at(stalled_at_ms(progress_ms));
      return;
    }
  }
  if (now_ms < patient_until_ms_ && (!standby_.alarmed() || !stay_at_.empty())) {
    wake_at(patient_until_ms_);
    return;
  }
  const millis dead_at_ms = std::max({wait_ends_ms_, progress_ms, patient_until_ms_}) + dead_ms;
  if (now_ms >= dead_at_ms) {
    // A silent request is better than none, so it stays open until another can be paid for.
    if (const millis wait_ms = budget_.wait_ms(need::essential); wait_ms > 0) {
      wake_at(now_ms + wait_ms);
    } else {
      stop();
      viewer_.request_died();
    }
    return;
  }
  hedge_if_allowed(dead_at_ms);
}

void hedger::hedge_if_allowed(millis dead_at_ms) {
  const millis now_ms = clock_.now_ms();
  const bool late = now_ms >= deadline_ms_;
  const millis latest_ms = late ? dead_at_ms : deadline_ms_;
  const std::string origin = next_fallback();
  if (!late && (origin.empty() || !stay_at_.empty() ||
                pending() + (standby_.watching() ? 1 : 0) >= max_early_hedges)) {
    wake_at(deadline_ms_);
  } else if (origin.empty()) {
    wake_at(std::min(now_ms + stall_ms(), latest_ms));
  } else if (const millis at_ms = allowed_at_ms(origin, late ? need::essential : need::optional);
             at_ms > now_ms) {
    wake_at(std::min(at_ms, latest_ms));
  } else if (late) {
    pay_and_send(origin, stay_at_.empty() ? claim::silent : claim::unreachable);
    wake_at(std::min(now_ms + (stall_ms() << std::min(late_hedges_++, max_doublings)), latest_ms));
  } else {
    const bool was_open = pay_and_send(origin, claim::silent);
    wake_at(std::min(now_ms + (was_open ? timeouts_.grace_ms() + takeover_ms : stall_ms()), latest_ms));
  }
}

std::string hedger::next_fallback() const {
  std::vector<std::string> origins = routes_.fallbacks(clock_.now_ms());
  if (standby_.watching()) {  // it has raised no alarm, so it would say "stay" or is silent itself
    std::ranges::stable_partition(origins,
                                  [&](const std::string& each) { return each != standby_.origin(); });
  }
  origins.insert(origins.begin(), stay_at_);
  std::erase_if(origins, [&](const std::string& origin) {
    return origin.empty() || std::ranges::any_of(hedges_, [&](const auto& each) {
             return each->busy() && each->origin() == origin;
           });
  });
  const auto untried = std::ranges::find_if_not(origins, std::bind_front(&hedger::has_failed, this));
  if (untried != origins.end()) {
    return *untried;
  }
  return origins.empty() ? "" : origins.front();
}

bool hedger::is_connected_to(const std::string& origin) const {
  return origin == kept_origin() || (!standby_.watching() && standby_.is_ready_at(origin)) ||
         std::ranges::any_of(hedges_, [&](const auto& each) {
           return !each->busy() && each->is_open() && each->origin() == origin;
         });
}

bool hedger::is_invited_to(const std::string& origin) const {
  return (origin == stay_at_ || (standby_.alarmed() && origin == standby_.origin())) &&
         is_connected_to(origin);
}

millis hedger::allowed_at_ms(const std::string& origin, need level) const {
  const millis paid_ms = clock_.now_ms() + (is_invited_to(origin) ? 0 : budget_.wait_ms(level));
  if (dials_ == 0 || is_connected_to(origin)) {
    return paid_ms;
  }
  // Two lost sites can swallow the request and one hedge, so the second must not wait past the deadline.
  const millis given_ms = last_dial_ms_ + (dial_ms << std::min(dials_ - 1, max_doublings));
  return std::max(paid_ms, pending() <= 1 && late_hedges_ == 0 ? std::min(given_ms, deadline_ms_) : given_ms);
}

bool hedger::pay_and_send(const std::string& origin, claim reason) {
  if (!is_invited_to(origin)) {
    budget_.spend(need::essential);
  }
  return send(origin, reason);
}

bool hedger::send(const std::string& origin, claim reason, unsigned redirects) {
  auto sent = std::ranges::find_if(
      hedges_, [&](const auto& each) { return !each->busy() && each->origin() == origin; });
  if (sent == hedges_.end()) {
    std::unique_ptr<edge_connection> ready = is_connected_to(origin) ? take_connection(origin) : nullptr;
    sent = hedges_.insert(hedges_.end(), ready ? std::move(ready) : viewer_.open_connection(origin));
  }
  const bool was_open = (*sent)->is_open();
  if (!was_open) {
    ++dials_;
    last_dial_ms_ = clock_.now_ms();
  }
  // A 204 from a fallback moves the viewer, so it must not come before that of a machine that is alive.
  std::string& target =
      viewer_.segment_target(hedge_wait_ms + std::max<millis>(wait_ends_ms_ - clock_.now_ms(), 0));
  target += fmt::format("&hedge={}&from={}", static_cast<int>(reason), host_of(own_->origin()));
  observer_.hedged(origin);
  (*sent)->send({.target = target, .timeout_ms = request_timeout_ms},
                std::bind_front(&hedger::answered, this, sent, reason, redirects, !was_open));
  return was_open;
}

void hedger::answered(hedge sent, claim reason, unsigned redirects, bool dialled,
                      const http::client_response& response) {
  dials_ -= dialled ? 1 : 0;
  const std::string origin = (*sent)->origin();
  if (!response.header("Touchline-Stay").empty()) {
    observer_.told_to_stay(origin);
    if (standby_.alarmed() && origin == standby_.origin()) {  // the next alarm may be true
      standby_.clear_alarm();
      standby_.refresh(std::move(*sent));
      hedges_.erase(sent);
    }
    stay(origin, patience_of(response));
    fail_if_nothing_is_left();
    return;
  }
  std::unique_ptr<edge_connection> connection = std::move(*sent);
  hedges_.erase(sent);
  const std::string location = http::split_url(response.header("Location")).origin;
  if (response.status == 200 || response.status == 204 || is_final_refusal(response.status)) {
    stop();
    routes_.mark_failed(routes_.current(), clock_.now_ms());
    routes_.move_to(origin);
    viewer_.hedge_won(std::move(connection), response);
  } else if (response.status == 307 && !location.empty() && redirects < max_redirects) {
    send(location, reason, redirects + 1);
  } else {
    if (response.status != 0) {
      keep(std::move(connection));
    }
    replace(origin, reason);
    fail_if_nothing_is_left();
  }
}

void hedger::fail_if_nothing_is_left() {
  if (own_broke_ && (pending() == 0 || !stay_at_.empty())) {
    stop();
    viewer_.request_died();
  }
}

void hedger::stay(const std::string& origin, millis patience_ms) {
  const millis now_ms = clock_.now_ms();
  patient_until_ms_ = std::max(patient_until_ms_, patience_ms > 0 ? now_ms + patience_ms : 0);
  const bool first = std::exchange(stay_at_, origin).empty();
  deadline_ms_ = std::max(deadline_ms_, now_ms + timeouts_.grace_ms());
  if (!first || patience_ms > 0 || standby_.watching() || now_ms + recheck_ms >= deadline_ms_) {
    wake_at(deadline_ms_);
    return;
  }
  // A machine may have gone silent so lately that the fallback did not know yet.
  timer_.once(recheck_ms, [this] {
    if (last_progress_ms() == 0 && is_invited_to(stay_at_)) {
      send(stay_at_, claim::silent);
    }
    wake_at(deadline_ms_);
  });
}

void hedger::replace(const std::string& origin, claim reason) {
  failed_.push_back(origin);
  routes_.mark_failed(origin, clock_.now_ms());
  if (const std::string next = next_fallback();
      !next.empty() && !has_failed(next) && allowed_at_ms(next, need::essential) <= clock_.now_ms()) {
    pay_and_send(next, reason);
    wake_at(clock_.now_ms() + stall_ms());
  }
}

}  // namespace touchline::player
