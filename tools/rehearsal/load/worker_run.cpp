#include "rehearsal/load/worker_run.h"

#include <ctime>

#include "pixels/modules.h"
#include "rehearsal/scenario/viewer_address.h"

namespace touchline::rehearsal {
namespace {

constexpr millis tick_period_ms = 10;
constexpr millis burst_ms = 600;  // answers are left unchecked for this long
constexpr millis settle_timeout_ms = 40'000;
constexpr std::size_t departures_per_ms = 3;

scenario scenario_of(const wire::plan& plan) {
  return resized(parse_scenario(plan.scenario_text(), "the coordinator's scenario"),
                 {.sites = plan.sites(),
                  .machines = plan.machines(),
                  .density = plan.density(),
                  .duration_s = plan.duration_s(),
                  .cost = plan.cost(),
                  .parts = std::max(plan.segment_parts(), 1U),
                  .seed = plan.seed(),
                  .ladder = {plan.ladder().begin(), plan.ladder().end()},
                  .commentaries = plan.commentaries(),
                  .pixels = plan.pixels()});
}

http::http_client_options connection_options(const worker_options& options, const name_table& names,
                                             site_id nearest, std::uint32_t number) {
  const bool loopback = names.url(names.edges().front()).find("://127.") != std::string::npos;
  return {.tls = options.tls,
          .source_address = loopback ? dotted(viewer_addresses(names.site_count()).of(nearest, number)) : ""};
}

}  // namespace

worker_run::worker_run(io::loop& owner, const worker_options& options, const wire::plan& plan,
                       const clock_offset& coordinator)
    : loop_(owner),
      settings_(match_of(scenario_of(plan), plan.match_index())),
      names_(options.cluster, publishing::generate_catalogue(settings_.match)),
      population_(settings_),
      group_(owner, plan.match(), connection_options(options, names_, 0, plan.worker_number())),
      http_(owner, group_.http()),
      time_(owner, http_, names_, plan.measure_clocks() ? &coordinator : nullptr),
      checker_(names_, facts_, results_, plan.match(), plan.peer(), settings_.ladder, settings_.match.pixels),
      proofs_(owner, settings_.match, results_),
      pictures_(owner, results_, plan),
      context_{settings_,
               population_,
               names_,
               facts_,
               group_,
               time_,
               checker_,
               results_,
               plan.peer(),
               plan.site_distances(),
               plan.released_player()},
      pool_(context_, plan),
      tick_timer_(owner),
      check_timer_(owner),
      ticked_ms_(owner.now_ms()) {
  // A host that lacks them says so before the start.
  if (settings_.match.pixels || longest_break_s(settings_) > 0) {
    pixels::load_decoder();
  }
  if (settings_.match.pixels) {
    pixels::load_painter();
  }
  if (plan.real_round_trips() && settings_.network.max_viewer_mbit_s > 0) {
    context_.line_for = [this, matches = plan.other_matches() + 1, index = plan.match_index()](
                            site_id nearest, std::uint64_t seat) {
      const std::uint32_t address =
          viewer_addresses(names_.site_count()).of(nearest, (seat * matches) + index);
      http::http_client_options from = group_.http();
      from.source_address = dotted(address);
      return std::make_unique<viewer_line>(viewer_mbit_s_of(settings_.network, address), loop_,
                                           group_.match(), from);
    };
  }
  for (site_id site = 0; site < settings_.network.sites; ++site) {
    if (plan.real_round_trips()) {
      context_.site_groups.emplace_back(owner, plan.match(),
                                        connection_options(options, names_, site, plan.worker_number()));
    }
    if (pool_.plays_at(site)) {
      sites_.push_back(site);
      for (const node_index node : names_.machines(site)) {
        time_.follow(node);
      }
    }
  }
  tick_timer_.every(tick_period_ms, [this] { tick(); });
}

void worker_run::tick() {
  const millis lag_ms = loop_.now_ms() - std::exchange(ticked_ms_, loop_.now_ms()) - tick_period_ms;
  const millis now_ms = time_.now_ms();
  if (lag_ms > 2 * tick_period_ms) {
    checker_.take_stall(now_ms, lag_ms);
  }
  if (finish_ms_ != 0) {
    // By the clock, so that a loop that is behind takes no longer over it.
    removed_ = pool_.remove(static_cast<std::size_t>(tick_period_ms + std::max<millis>(lag_ms, 0)) *
                            departures_per_ms);
  } else if (facts_.start_ms() != 0 && now_ms >= facts_.start_ms()) {
    results_.time(timing::loop_lag, lag_ms,
                  first_timed_segment(settings_) + facts_.steps(now_ms + lead_in_ms, segment_period_ms));
    pool_.follow_curve(
        std::min(static_cast<double>(now_ms - facts_.start_ms()) / 1000, settings_.duration_s));
  }
  check_some();
  for (sampled_answer& answer : checker_.tracks().take_samples()) {
    pictures_.check(std::move(answer));
  }
}

void worker_run::check_some() {
  if (checker_.check_some(std::min(updated_until_ms_, time_.now_ms() - burst_ms), finish_ms_ != 0)) {
    check_timer_.once(0, [this] { check_some(); });
  }
}

void worker_run::handle_reply(const wire::reply& reply) {
  for (const wire::update& update : reply.update()) {
    facts_.apply(update);
    if (update.has_audience_action()) {
      pool_.act(update.audience_action());
    } else if (update.has_finish()) {
      finish_ms_ = loop_.now_ms();
    }
  }
  updated_until_ms_ = reply.now_ms();
  proof_checker::batch overlays;
  for (const wire::overlay_seen& seen : reply.proofs_to_check()) {
    if (auto overlay = checker_.cache().find(seen.segment(), seen.digest()); overlay && overlay->verdict) {
      overlays.push_back(std::move(overlay));
    }
  }
  proofs_.check(std::move(overlays));
}

bool worker_run::finished() const {
  return removed_ && checker_.idle() &&
         ((context_.unconfirmed == 0 && proofs_.idle() && pictures_.idle()) ||
          loop_.now_ms() - finish_ms_ > settle_timeout_ms);
}

void worker_run::fill(wire::report& report) {
  report.set_stage(finished() ? wire::done : wire::ready);
  results_.drain(*report.mutable_counters_delta());
  for (wire::overlay_seen& seen : checker_.take_overlays_seen()) {
    *report.add_overlays_seen() = std::move(seen);
  }
  report.set_proofs_wanted(finished() || settings_.match.pixels ? 0 : proofs_.spare_capacity());
  for (const auto& [node, viewers] : checker_.watch().viewers_by_node()) {
    (*report.mutable_viewers_by_node())[node] = viewers;
  }
  report.set_viewers(context_.watching);
  report.set_cpu_s(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  report.set_clock_error_ms(time_.own_error_ms());
  report.set_server_clock_error_ms(time_.server_error_ms(sites_));
  if (finished()) {
    for (wire::session_record& session : pool_.sample_sessions()) {
      *report.add_sessions() = std::move(session);
    }
  }
}

}  // namespace touchline::rehearsal
