#include "admin/status.h"

#include <fmt/format.h>

#include <deque>

#include "admin/shared_sessions.h"
#include "admin/status.pb.h"
#include "admin/wait_histogram.h"
#include "rpc/protocol.h"
#include "util/metrics.h"

namespace touchline::admin {
namespace {

constexpr std::size_t window_reports = 4;  // two whole segments, so that rates do not pulse with the bursts
constexpr std::size_t max_guest_sites = 8;
constexpr millis snapshot_lifetime_ms = 2500;
constexpr millis interest_ms = 10000;
constexpr millis max_hold_ms = 4000;
/// Video is promised to be no later than this.
constexpr millis max_feed_lag_ms = 2000;

struct reading {
  millis at_ms = 0;
  edge_figures figures;
};

struct held_request {
  http::response_handle reply;
  millis since_ms = 0;
};

/// Lacking the feed is left out, as the origins may be to blame.
std::string problem_of(const edge_figures& figures) {
  if (figures.has_stuck_loop) {
    return std::string(stuck_loop_problem);
  }
  if (figures.disk_failing) {
    return "Its disk is full, slow or broken, so it confirms nothing.";
  }
  if (!figures.store_ready) {
    return "Its shards have not caught up. If that lasts, check its disk and its log.";
  }
  if (figures.feed_lag_ms > max_feed_lag_ms) {
    return fmt::format("The newest segment took {:.1f} s to reach it. Check its links to the origins.",
                       static_cast<double>(figures.feed_lag_ms) / 1000);
  }
  return figures.painter_problem;
}

/// Since the first reading that has the match. The newest has.
match_audience audience_in(const std::deque<reading>& window, std::uint32_t match) {
  const auto first = std::ranges::find_if(
      window, [match](const reading& each) { return each.figures.matches.contains(match); });
  const match_audience& before = first->figures.matches.at(match);
  match_audience since = window.back().figures.matches.at(match);
  since.set_segments(since.segments() - before.segments());
  since.set_plain(since.plain() - before.plain());
  since.set_slow(since.slow() - before.slow());
  since.set_stalls(since.stalls() - before.stalls());
  return since;
}

/// The oldest reading comes first.
status_report summarise(const std::deque<reading>& window) {
  const reading& before = window.front();
  const reading& now = window.back();
  status_report report;
  report.set_viewers(now.figures.viewers);
  if (now.figures.census) {
    *report.mutable_census() = *now.figures.census;
  }
  report.set_capacity(now.figures.capacity);
  if (now.figures.limit < now.figures.capacity) {
    report.set_limit(now.figures.limit);
  }
  if (now.figures.limit_with_reserve < now.figures.capacity) {
    report.set_limit_with_reserve(now.figures.limit_with_reserve);
  }
  // The worst of the window, so that a machine near 300 ms does not change colour with every burst.
  const edge_figures& worst =
      std::ranges::max_element(window, {}, [](const reading& each) {
        return std::pair(each.figures.short_of != shortage::none, each.figures.delay_ms);
      })->figures;
  report.set_delay_ms(static_cast<std::uint32_t>(worst.delay_ms));
  report.set_short_of(static_cast<std::uint32_t>(worst.short_of));
  report.set_slowdown(static_cast<float>(now.figures.slowdown));
  report.set_judged_slow(now.figures.judged_slow);
  report.set_lingering(now.figures.lingering);
  report.set_holds_deliveries(now.figures.holds_deliveries);
  for (shared_session& each : most_shared(now.figures.shared)) {
    *report.add_shared() = std::move(each);
  }
  report.set_epoch(now.figures.epoch);
  report.set_current(now.figures.current);
  report.set_unready(!now.figures.healthy);
  if (now.figures.cluster_ms) {
    report.set_sent_ms(*now.figures.cluster_ms);
  }
  report.set_cut_off(now.figures.cut_off);
  report.set_feed_lag_ms(now.figures.feed_lag_ms);
  report.set_window_ms(static_cast<std::uint32_t>(now.at_ms - before.at_ms));
  report.set_segments(now.figures.segments_sent - before.figures.segments_sent);
  report.set_plain(now.figures.plain_sent - before.figures.plain_sent);
  report.set_joins(now.figures.joins - before.figures.joins);
  report.set_refused(now.figures.joins_refused - before.figures.joins_refused);
  for (const auto& [match, counted] : now.figures.matches) {
    (*report.mutable_matches())[match] = audience_in(window, match);
  }
  for (std::size_t i = 0; i < now.figures.waits.buckets.size(); ++i) {
    report.add_waits(
        static_cast<std::uint32_t>(now.figures.waits.buckets[i] - before.figures.waits.buckets[i]));
  }
  while (!report.waits().empty() && *report.waits().rbegin() == 0) {
    report.mutable_waits()->RemoveLast();
  }
  std::vector<std::pair<site_id, std::uint32_t>> guests(now.figures.guests.begin(), now.figures.guests.end());
  std::ranges::sort(guests, std::greater{}, [](const auto& entry) { return entry.second; });
  guests.resize(std::min(guests.size(), max_guest_sites));
  report.mutable_guests()->insert(guests.begin(), guests.end());
  return report;
}

}  // namespace

std::string protocol_problem(const cluster::map_view& view, const rpc::peer_protocols& foreign) {
  const auto [peer, protocol] = *foreign.begin();
  return fmt::format(
      "{} speaks protocol {} and is refused{}, since {} speaks protocol {}; install one release on every "
      "host, and "
      "restart those that had another",
      view.knows(peer) ? view.node(peer).name() : fmt::format("node {}", peer), protocol,
      foreign.size() > 1 ? fmt::format(" with {} more", foreign.size() - 1) : "",
      view.node(view.self()).name(), rpc::protocol_number);
}

struct edge_status::state {
  void report() {
    readings.push_back({clock.now_ms(), figures()});
    if (readings.size() > window_reports + 1) {
      readings.pop_front();
    }
    status_report message = summarise(readings);
    message.set_problem(required.missed() ? std::string(retired_keys_problem)
                                          : problem_of(readings.back().figures));
    message.set_keys_generation(keys.generation);
    message.set_has_wrapping_keys(!keys.wrapping_keys.empty());
    has_problem.Set(message.problem().empty() ? 0 : 1);
    message.set_snapshot_wanted(clock.now_ms() < wanted_until_ms);
    gossip.tell_origins(cluster::topic::status, message.SerializeAsString());

    while (!held.empty() && clock.now_ms() - held.front().since_ms > max_hold_ms) {
      const rpc::peer_protocols& foreign = readings.back().figures.foreign_peers;
      held.front().reply.problem(
          503, foreign.empty()
                   ? "This edge hears from no origin. Ask an origin or another edge."
                   : fmt::format("This edge hears from no origin: {}.", protocol_problem(view, foreign)));
      held.pop_front();
    }
  }

  void on_keys(node_id from, const status_report& said) {
    const bool by_edge = said.has_keys_generation();  // which origins do not announce
    required.hear(from, said, by_edge ? required_keys::source::edge : required_keys::source::mesh);
    if (const edge_figures now = figures(); !by_edge || !now.cut_off) {
      required.renew(said, now.cluster_ms);
    }
  }

  void on_snapshot(std::string_view bytes) {
    if (clock.now_ms() >= wanted_until_ms) {
      return;
    }
    snapshot = bytes;
    fresh_until_ms = clock.now_ms() + snapshot_lifetime_ms;
    for (const held_request& each : std::exchange(held, {})) {
      each.reply.json(200, snapshot);
    }
  }

  util::scheduler& clock;
  cluster::gossip& gossip;
  const cluster::map_view& view;
  cluster::keys& keys;
  std::function<edge_figures()> figures;
  required_keys required{clock, keys};
  prometheus::Gauge& has_problem =
      util::gauge("touchline_edge_problem", "1 while the status lists this machine as unhealthy.");
  util::timer reporting{clock};
  std::deque<reading> readings;
  std::string snapshot;
  millis fresh_until_ms = 0;
  millis wanted_until_ms = 0;
  std::deque<held_request> held;
};

edge_status::edge_status(util::scheduler& clock, cluster::gossip& gossip, const cluster::map_view& view,
                         cluster::keys& keys, std::function<edge_figures()> figures, refresher refresh)
    : state_(new state{clock, gossip, view, keys, std::move(figures)}) {
  state_->reporting.every(status_period_ms,
                          [this, refresh = std::move(refresh)] { refresh([this] { state_->report(); }); });
  gossip.on_broadcast(cluster::topic::status,
                      [this](node_id, std::string_view bytes) { state_->on_snapshot(bytes); });
  gossip.on_broadcast(cluster::topic::keys, [this](node_id from, std::string_view bytes) {
    if (status_report said; said.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      state_->on_keys(from, said);
    }
  });
}

edge_status::~edge_status() = default;

const required_keys& edge_status::required() const {
  return state_->required;
}

std::string edge_status::keys_note() const {
  status_report said = state_->required.own_report();
  said.set_keys_generation(state_->keys.generation);
  return said.SerializeAsString();
}

void edge_status::serve(http::response_handle reply) {
  const millis now_ms = state_->clock.now_ms();
  state_->wanted_until_ms = now_ms + interest_ms;
  if (now_ms < state_->fresh_until_ms) {
    const millis age_ms = now_ms + snapshot_lifetime_ms - state_->fresh_until_ms;
    reply.json(200, state_->snapshot, fmt::format("Touchline-Age: {}\r\n", age_ms));
  } else if (state_->held.size() < max_held_status_requests) {
    state_->held.push_back({reply, now_ms});
  } else {
    reply.problem(503, "Too many requests already wait for the status. Ask again.", "Retry-After: 1\r\n");
  }
}

}  // namespace touchline::admin
