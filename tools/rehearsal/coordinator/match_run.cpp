#include "rehearsal/coordinator/match_run.h"

#include <fmt/format.h>

#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

/// Servers stamp `complete_as_of` by clocks that the coordinator does not measure.
constexpr millis many_hosts_slack_ms = 250;

wire::plan make_plan(const coordinator_options& options, const scenario& whole, std::uint32_t index) {
  wire::plan plan;
  plan.set_scenario_text(options.scenario_text);
  plan.set_sites(whole.network.sites);
  plan.set_machines(whole.network.machines_per_site);
  plan.set_density(options.changes.density.value_or(1));
  plan.set_duration_s(whole.duration_s);
  plan.set_cost(whole.match.cost);
  plan.set_segment_parts(whole.match.parts);
  for (const std::string& rung : rung_names(whole.ladder)) {
    plan.add_ladder(rung);
  }
  plan.set_commentaries(whole.ladder.commentaries);
  plan.set_pixels(whole.match.pixels);
  plan.set_seed(whole.seed);
  plan.set_match("rehearsal-" + util::to_hex(util::random_bytes(4)));
  plan.set_match_index(index);
  plan.set_other_matches(whole.other_matches);
  plan.set_peer(options.peer);
  plan.set_measure_clocks(options.many_hosts);
  plan.set_site_distances(options.site_distances);
  plan.set_real_round_trips(options.network != nullptr);
  plan.set_released_player(options.released_player);
  return plan;
}

}  // namespace

match_run::match_run(io::loop& owner, const coordinator_options& options, const scenario& whole,
                     std::uint32_t index, const name_table& names, worker_server& server,
                     http::http_client& http)
    : settings(match_of(whole, index)),
      plan(make_plan(options, whole, index)),
      workers(owner, options.workers, plan, names, results),
      context{owner,
              settings,
              names,
              plan.match(),
              workers,
              server,
              results,
              {.tls = options.tls},
              http,
              options.own_cluster,
              options.network,
              options.print,
              options.conditions,
              options.cdn},
      totals(context, options.many_hosts ? many_hosts_slack_ms : 0) {
  server.add(workers);
}

bool match_run::workers_finished() const {
  return workers.workers_at(wire::done) + workers.workers_lost() == workers.expected();
}

void match_run::end(std::function<void()> done) {
  context.ask_origins({.verb = "POST",
                       .target = fmt::format("/v1/matches/{}/end", context.match),
                       .token = context.names.file().publisher_token,
                       .done = [this, done = std::move(done)](const http::client_response& response) {
                         may_be_live = response.status / 100 != 2;
                         done();
                       }});
}

}  // namespace touchline::rehearsal
