#include "many_edges/story.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "many_edges/faults.h"
#include "many_edges/timeline.h"

namespace touchline::testing {
namespace {

constexpr std::size_t joining_s = 16;
constexpr std::size_t settling_s = 6;
constexpr std::size_t window_s = 10;
constexpr std::size_t recovery_s = 10;
constexpr std::size_t watched_after_recovery_s = 6;
constexpr std::size_t decay_s = 60;
constexpr millis max_audit_ms = 120'000;

constexpr double max_calm_messages = 150;
constexpr double max_rise_in_fault = 1.5;
constexpr double max_rise_later = 1.1;
constexpr double max_links = 100;
constexpr double max_totals_age_s = 30;
constexpr double max_plain_percent = 1;
constexpr double collapsed_overdue_percent = 50;

class performance {
 public:
  performance(const story& told, std::ostream& table)
      : told_(told), table_(table), servers_(told.shape), viewers_(servers_, told.stock_share) {}

  verdict run() {
    table_ << timeline::heading() << '\n';
    begin();
    bool work_returns = true;
    for (const std::string& name : told_.faults) {
      if (!has_collapsed()) {
        ride_out(fault_named(name));
        work_returns = work_returns && !fault_named(name).leaves_more_work;
      }
    }
    if (work_returns) {
      let_decay();
    }
    judge("links", played_.most("most_links", 0, played_.now_s()), max_links);
    judge("age of totals", played_.most("totals_s", 0, played_.now_s()), max_totals_age_s);
    audit();
    return found_;
  }

 private:
  void begin() {
    if (told_.starved_throughout) {
      fault_named("starved").begin(servers_, viewers_, 3'600'000);
    }
    viewers_.add(told_.viewers * servers_.edge_count(), joining_s * 1000);
    run_s("joining", joining_s);
    run_s("settling", settling_s);
    const std::size_t from_s = played_.now_s();
    run_s("calm", window_s);
    calm_messages_ = played_.mean("messages", from_s, played_.now_s());
    judge("calm messages", calm_messages_, max_calm_messages);
    judge("late before any fault", static_cast<double>(viewers_.counts().late + viewers_.overdue()), 0);
  }

  void ride_out(const fault& trouble) {
    const std::size_t from_s = played_.now_s();
    trouble.begin(servers_, viewers_, static_cast<millis>(trouble.lasts_s) * 1000);
    run_s(trouble.name, trouble.lasts_s);
    fault_ended_s_ = played_.now_s();
    run_s("recovering", recovery_s);
    run_s("after", watched_after_recovery_s);
    double busiest = 0;
    for (std::size_t second = from_s; second + window_s <= played_.now_s(); ++second) {
      busiest = std::max(busiest, played_.mean("messages", second, second + window_s));
    }
    judge("rise of messages in a fault", busiest / calm_messages_, max_rise_in_fault);
    judge_recovery();
  }

  void let_decay() {
    while (played_.now_s() < fault_ended_s_ + decay_s && !has_collapsed()) {
      run_s("after", std::min(window_s, fault_ended_s_ + decay_s - played_.now_s()));
    }
    double rise = INFINITY;
    if (!has_collapsed()) {
      run_s("later", window_s);
      rise = played_.mean("messages", played_.now_s() - window_s, played_.now_s()) / calm_messages_;
    }
    judge("rise of messages a minute later", rise, max_rise_later);
    judge_recovery();
  }

  void judge_recovery() {
    std::size_t on_time_from_s = played_.now_s();
    while (on_time_from_s > fault_ended_s_ &&
           played_.most("late%", on_time_from_s - 1, on_time_from_s) == 0 &&
           played_.most("overdue%", on_time_from_s - 1, on_time_from_s) == 0) {
      --on_time_from_s;
    }
    judge("seconds until on time", static_cast<double>(on_time_from_s - fault_ended_s_), recovery_s);
    // It must not have come back on time by sending plain. One that is still late has already missed.
    if (on_time_from_s <= fault_ended_s_ + recovery_s) {
      judge("% plain after that", played_.mean("plain%", fault_ended_s_ + recovery_s, played_.now_s()),
            max_plain_percent);
    }
  }

  /// With packets to spare, since even a network that has collapsed must count exactly once it can.
  void audit() {
    for (node_id edge = 0; edge < servers_.edge_count(); ++edge) {
      servers_.host(edge).packets_per_s = 0;
    }
    viewers_.leave();
    const audience_counts& seen = viewers_.counts();
    fake_world& world = servers_.world();
    const util::scheduler& clock = servers_.viewers_clock();
    world.run_until([&seen] { return seen.confirmed == seen.acknowledged; }, max_audit_ms);
    const millis confirmed_ms = clock.wall_ms();
    const auto totals = [this] { return servers_.totals().value_or(sessions::totals{}); };
    while (totals().complete_as_of_ms < confirmed_ms && clock.wall_ms() < confirmed_ms + max_audit_ms) {
      world.run_for(200);
    }
    found_.wrong = viewers_.first_wrong();
    std::vector<std::uint64_t> counted = totals().by_sponsor;
    counted.resize(viewers_.acknowledged_by_sponsor().size());
    if (seen.confirmed != seen.acknowledged || counted != viewers_.acknowledged_by_sponsor()) {
      found_.wrong.push_back(fmt::format("{} receipts of {} were confirmed, and the totals are {} and not {}",
                                         seen.confirmed, seen.acknowledged, counted,
                                         viewers_.acknowledged_by_sponsor()));
    }
    if (played_.wrong_totals > 0) {
      found_.wrong.push_back(fmt::format("the totals were wrong in {} seconds", played_.wrong_totals));
    }
    table_ << fmt::format("{} segments, {} late, {} plain, {} wrong; {} impressions; {} joins failed\n",
                          seen.segments, seen.late, seen.plain, seen.wrong, seen.confirmed,
                          seen.joins_failed);
  }

  [[nodiscard]] bool has_collapsed() const {
    return played_.mean("overdue%", played_.now_s() - 4, played_.now_s()) > collapsed_overdue_percent;
  }

  void run_s(std::string_view label, std::size_t seconds) {
    for (const std::size_t end_s = played_.now_s() + seconds; played_.now_s() < end_s;) {
      const std::size_t from_s = played_.now_s();
      played_.run_s(std::min(told_.row_s, end_s - from_s));
      table_ << played_.row(label, from_s, played_.now_s()) << '\n' << std::flush;
    }
  }

  void judge(const std::string& name, double value, double allowed) {
    const auto earlier = std::ranges::find(found_.goals, name, &goal::name);
    if (earlier == found_.goals.end()) {
      found_.goals.push_back({name, value, allowed});
    } else {
      earlier->worst = std::max(earlier->worst, value);
    }
  }

  const story& told_;
  std::ostream& table_;
  edge_network servers_;
  audience viewers_;
  timeline played_{servers_, viewers_};
  double calm_messages_ = 0;
  std::size_t fault_ended_s_ = 0;
  verdict found_;
};

}  // namespace

verdict play(const story& told, std::ostream& table) {
  return performance(told, table).run();
}

}  // namespace touchline::testing
