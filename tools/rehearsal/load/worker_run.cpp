#include "rehearsal/load/worker_run.h"

#include <fmt/format.h>

#include <ctime>

namespace touchline::rehearsal {
namespace {

constexpr millis tick_period_ms = 10;
constexpr millis burst_ms = 600;  // answers are left unjudged for this long
constexpr millis settle_patience_ms = 40'000;

scenario scenario_of(const wire::plan& plan) {
  return resized(parse_scenario(plan.scenario_text(), "the coordinator's scenario"),
                 {.sites = plan.sites(),
                  .machines = plan.machines(),
                  .density = plan.density(),
                  .duration_s = plan.duration_s(),
                  .cost = plan.cost(),
                  .seed = plan.seed()});
}

/// An address pair has only so many ports, so on loopback each worker connects from an address of its own.
http::http_client_options connection_options(const worker_options& options, const name_table& names,
                                             std::uint32_t number) {
  const bool loopback = names.url(names.edges().front()).find("://127.") != std::string::npos;
  return {.tls = options.tls,
          .source_address = loopback ? fmt::format("127.200.{}.{}", number / 250, number % 250 + 1) : ""};
}

}  // namespace

worker_run::worker_run(io::loop& owner, const worker_options& options, const wire::plan& plan,
                       const clock_offset& coordinator)
    : loop_(owner),
      play_(match_of(scenario_of(plan), plan.match_index())),
      names_(options.cluster, publishing::generate_catalogue(play_.match)),
      people_(play_),
      group_(owner, plan.match(), connection_options(options, names_, plan.worker_number())),
      time_(owner, group_.side(), names_, plan.measure_clocks() ? &coordinator : nullptr),
      referee_(names_, facts_, results_, plan.match(), plan.peer()),
      proofs_(owner, play_.match, results_),
      ground_{play_,
              people_,
              names_,
              facts_,
              group_,
              time_,
              referee_,
              results_,
              plan.peer(),
              plan.site_distances(),
              plan.released_player()},
      stand_(ground_, plan),
      tick_timer_(owner),
      judge_timer_(owner),
      ticked_ms_(owner.now_ms()) {
  for (site_id site = 0; site < play_.network.sites; ++site) {
    if (stand_.plays_at(site)) {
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
  if (finish_ms_ != 0) {
    emptied_ = stand_.empty_some();
  } else if (facts_.start_ms() != 0 && now_ms >= facts_.start_ms()) {
    results_.time(timing::loop_lag, lag_ms, facts_.steps(now_ms + lead_in_ms, segment_period_ms));
    stand_.follow_curve(std::min(static_cast<double>(now_ms - facts_.start_ms()) / 1000, play_.duration_s));
  }
  judge_some();
}

void worker_run::judge_some() {
  if (referee_.judge_some(std::min(told_until_ms_, time_.now_ms() - burst_ms), finish_ms_ != 0)) {
    judge_timer_.once(0, [this] { judge_some(); });
  }
}

void worker_run::hear(const wire::reply& reply) {
  for (const wire::news& news : reply.news()) {
    facts_.learn(news);
    if (news.has_cue()) {
      stand_.act(news.cue());
    } else if (news.has_finish()) {
      finish_ms_ = loop_.now_ms();
    }
  }
  told_until_ms_ = reply.now_ms();
  proof_checker::batch overlays;
  for (const wire::sighting& seen : reply.proofs_to_check()) {
    if (auto overlay = referee_.shelf().find(seen.segment(), seen.digest()); overlay && overlay->verdict) {
      overlays.push_back(std::move(overlay));
    }
  }
  proofs_.check(std::move(overlays));
}

bool worker_run::finished() const {
  return emptied_ && referee_.idle() &&
         ((ground_.unconfirmed == 0 && proofs_.idle()) || loop_.now_ms() - finish_ms_ > settle_patience_ms);
}

void worker_run::fill(wire::report& report) {
  report.set_stage(finished() ? wire::done : wire::ready);
  results_.drain(*report.mutable_tally());
  for (wire::sighting& seen : referee_.take_sightings()) {
    *report.add_sightings() = std::move(seen);
  }
  report.set_proofs_wanted(finished() ? 0 : proofs_.appetite());
  for (const auto& [node, viewers] : referee_.watch().viewers_by_node()) {
    (*report.mutable_viewers_by_node())[node] = viewers;
  }
  report.set_viewers(ground_.watching);
  report.set_cpu_s(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  report.set_clock_error_ms(time_.own_error_ms());
  report.set_server_clock_error_ms(time_.server_error_ms(sites_));
  if (finished()) {
    for (wire::session_record& session : stand_.sample_sessions()) {
      *report.add_sessions() = std::move(session);
    }
  }
}

}  // namespace touchline::rehearsal
