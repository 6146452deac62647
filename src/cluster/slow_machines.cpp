#include "cluster/slow_machines.h"

#include <algorithm>
#include <limits>

#include "cluster/slow_machines.pb.h"
#include "model/tunables.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

constexpr millis sample_every_ms = segment_period_ms / 4;
/// The middle one is reported, so a stall that falls in one or two samples moves nothing.
constexpr std::size_t samples_kept = 5;
constexpr millis report_life_ms = 5 * segment_period_ms;
/// A verdict outlasts its cause by this, so that a host which is starved on and off is not refilled each
/// time.
constexpr millis verdict_life_ms = 5 * segment_period_ms;
constexpr std::size_t machines_for_each_verdict = 5;

}  // namespace

slow_machines::slow_machines(util::scheduler& clock, const map_view& view, gossip& site,
                             const peer_health& health, std::function<figures()> measure)
    : clock_(clock), view_(view), site_(site), health_(health), measure_(std::move(measure)) {
  site_.on_site_message(topic::speed, [this](node_id from, std::string_view bytes) {
    if (speed_note note; note.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      reports_[from] = {{std::max(1.0F, note.slowdown()), note.delay_ms()}, clock_.running_ms()};
    }
  });
  ticker_.every(sample_every_ms, [this] { tick(); });
}

slow_machines::figures slow_machines::own() const {
  const auto found = reports_.find(view_.self());
  return found != reports_.end() ? found->second.said : figures{};
}

std::optional<std::uint32_t> slow_machines::viewers_to_keep() const {
  if (!is_slow(view_.self())) {
    return std::nullopt;
  }
  std::vector<millis> delays;
  for (const auto& [slowdown, machine] : by_slowdown()) {
    delays.push_back(reports_.at(machine).said.delay_ms);
  }
  std::ranges::sort(delays);
  const millis allowed_ms = std::max(on_time_ms, delays.empty() ? 0 : delays[(delays.size() - 1) / 2]);
  // The delay is that of the last period, before any who have just left.
  const std::uint32_t had = std::ranges::max(samples_, {}, &figures::viewers).viewers;
  const millis delay_ms = own().delay_ms;
  return delay_ms <= allowed_ms ? std::numeric_limits<std::uint32_t>::max()
                                : static_cast<std::uint32_t>(had * allowed_ms / delay_ms * 3 / 4);
}

/// It reviews first, so that this machine acts on its own figures no sooner than its peers can.
void slow_machines::tick() {
  if (!health_.panicking()) {
    review();
  }
  judged_gauge_.Set(is_slow(view_.self()) ? 1 : 0);
  on_review_();
  announce();
}

void slow_machines::announce() {
  figures& now = samples_.emplace_back(measure_());
  // The kernel does not count the time for which a process is stopped.
  const millis elapsed_ms = clock_.now_ms() - std::exchange(sampled_ms_, clock_.now_ms());
  const millis ran_ms = clock_.running_ms() - std::exchange(sampled_running_ms_, clock_.running_ms());
  now.slowdown = std::max(now.slowdown, static_cast<double>(elapsed_ms) / static_cast<double>(ran_ms + 1));
  if (samples_.size() > samples_kept) {
    samples_.pop_front();
  }
  std::array<double, samples_kept> slowdowns{};
  std::ranges::transform(samples_, slowdowns.begin(), &figures::slowdown);
  std::ranges::sort(slowdowns);
  const figures said{std::max(slowdowns[samples_kept / 2], 1.0), now.delay_ms};
  reports_[view_.self()] = {said, clock_.running_ms()};
  slowdown_gauge_.Set(said.slowdown);

  speed_note note;
  note.set_slowdown(static_cast<float>(said.slowdown));
  note.set_delay_ms(static_cast<std::uint32_t>(said.delay_ms));
  site_.tell_site(topic::speed, note.SerializeAsString());
}

/// The slowest first.
std::vector<std::pair<double, node_id>> slow_machines::by_slowdown() const {
  std::vector<std::pair<double, node_id>> ranked;
  for (const node_id machine : view_.machines_of(view_.own_site())) {
    const auto found = reports_.find(machine);
    if (found != reports_.end() && clock_.running_ms() - found->second.heard_ms < report_life_ms) {
      ranked.emplace_back(found->second.said.slowdown, machine);
    }
  }
  std::ranges::sort(ranked, std::greater{});
  return ranked;
}

void slow_machines::review() {
  const auto ranked = by_slowdown();
  const std::size_t ceiling = std::max<std::size_t>(ranked.size() / machines_for_each_verdict, 1);
  const millis now_ms = clock_.now_ms();
  for (const auto& [slowdown, machine] : ranked) {
    const double times_usual = slowdown / ranked[ranked.size() / 2].first;
    if (is_slow(machine)) {
      // Half way back to the usual is not yet recovery.
      verdicts_[machine] = 2 * times_usual > tune::starved_ratio() + 1 ? now_ms : verdicts_[machine];
    } else if (times_usual >= tune::starved_ratio() && 2 * reports_.at(machine).said.delay_ms > on_time_ms &&
               verdicts_.size() < ceiling) {
      verdicts_[machine] = now_ms;
      log::warn("a machine is starved of processor, so its site takes work off it",
                {{"machine", view_.node(machine).name()}, {"slowdown", slowdown}});
    }
  }
  std::erase_if(verdicts_, [&](const auto& each) {
    const bool is_over = now_ms - each.second > verdict_life_ms;
    if (is_over) {
      log::info("a machine is no longer starved", {{"machine", view_.node(each.first).name()}});
    }
    return is_over;
  });
}

}  // namespace touchline::cluster
