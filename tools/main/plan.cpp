// `touchline plan`: turns an audience, a ladder and a link's speed into machines.
#include <fmt/format.h>

#include <numeric>

#include "ctl/site_plane.h"
#include "edge/load/capacity.h"
#include "edge/load/sizing.h"
#include "main/command.h"
#include "main/tool_summaries.h"
#include "model/tunables.h"
#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::cli {
namespace {

constexpr const char* plan_examples = R"(Examples:
  touchline plan --viewers 200000 --sites 10 --ladder 1080:6000 --link-mbit-s 25000
  touchline plan --viewers 1200000 --sites 40 --ladder 1080:6000,720:3000,360:800 --mix 5,3,2 --link-mbit-s 25000

The processor's costs are those of one EPYC core that sends across a network. For your own hosts, read
touchline_viewer_cost_seconds and touchline_handshake_cost_seconds from a busy edge.
docs/overload.md has the arithmetic.)";

/// What a viewer takes of the event loop in a segment period, over HTTPS. They give the cost at which edges
/// filled across a network (journal/the-whole-final.md). Loopback costs a third to a half as much.
constexpr double usual_viewer_ms = 0.1;
constexpr double usual_ms_a_megabyte = 1.6;
/// The dearest that edges have shown (journal/room-to-reconnect.md). A viewer who turns up needs a handshake
/// for each of its connections, but a slot and a lease only once.
constexpr double usual_handshake_ms = 0.44;
constexpr double usual_takeover_ms = 0.33;

struct plan_options {
  edge::sizing_inputs inputs{.stock_share = 1};
  std::uint32_t sites = 0;
  std::uint32_t machines = 0;
  std::vector<std::string> ladder;
  std::vector<double> mix;
  double sound_kbit_s = ingest::commentary_kbit_s;
  std::optional<double> handshake_ms;
  bool json = false;
};

double media_bits_per_s(const plan_options& options) {
  std::vector<double> rates;
  rates.reserve(options.ladder.size());
  for (const std::string& rung : options.ladder) {
    rates.push_back(rehearsal::plan_rungs({rung}).front().kbit_s);
  }
  if (options.mix.empty()) {
    return 1000 * (std::ranges::max(rates) + options.sound_kbit_s);
  }
  const double total = std::reduce(options.mix.begin(), options.mix.end());
  if (options.mix.size() != rates.size() || total == 0) {
    throw std::runtime_error(fmt::format(
        "--mix needs one weight for each of the ladder's {} rungs, and they cannot all be 0", rates.size()));
  }
  return 1000 * ((std::inner_product(rates.begin(), rates.end(), options.mix.begin(), 0.0) / total) +
                 options.sound_kbit_s);
}

edge::sizing_inputs inputs_of(const plan_options& options) {
  edge::sizing_inputs inputs = options.inputs;
  const rehearsal::network_settings usual;
  for (const ctl::point& place : ctl::scatter_sites(options.sites, 1, usual.min_rtt_ms, usual.max_rtt_ms)) {
    inputs.sites.emplace_back().set_x(place.x);
    inputs.sites.back().set_y(place.y);
  }
  inputs.capacity_is_set = inputs.capacity != 0;
  if (!inputs.capacity_is_set) {
    inputs.capacity = static_cast<std::uint32_t>(tune::viewers_per_core());
  }
  inputs.media_bits_per_s = media_bits_per_s(options);
  inputs.sound_share = options.sound_kbit_s > 0 ? 1 : 0;
  // As an edge times it, which is the mean for a connection.
  inputs.handshake_ms = options.handshake_ms.value_or(
      usual_handshake_ms + (usual_takeover_ms / edge::handshakes_if_displaced(1, inputs.sound_share)));
  if (inputs.viewer_ms == 0) {
    inputs.viewer_ms =
        usual_viewer_ms +
        (usual_ms_a_megabyte *
         (edge::burst_bytes(inputs.media_bits_per_s, segment_period_ms) + edge::usual_overhead_bytes) / 1e6);
  }
  return inputs;
}

void print(const edge::sizing_inputs& inputs, const edge::sizing& sized, bool json) {
  const double bytes = inputs.viewer_bytes();
  const double least = std::min({sized.link_limit, sized.loop_limit, static_cast<double>(inputs.capacity)});
  const char* limited_by = "capacity";
  if (least < inputs.capacity) {
    limited_by = sized.link_limit <= sized.loop_limit ? "link" : "processor";
  }
  const std::size_t machines = inputs.sites.size() * sized.machines_per_site;
  const long burst_ms = std::lround(least * bytes / (inputs.link_mbit_s * 125));
  if (json) {
    fmt::print("{}\n", util::json{{"machines", machines},
                                  {"machines_per_site", sized.machines_per_site},
                                  {"admitted", sized.admitted},
                                  {"limited_by", limited_by},
                                  {"share", sized.share},
                                  {"link_limit", std::lround(sized.link_limit)},
                                  {"processor_limit", std::lround(sized.loop_limit)},
                                  {"capacity", inputs.capacity},
                                  {"burst_ms", burst_ms}}
                           .dump());
    return;
  }
  fmt::print("Edges: {}, or {} in each site. They admit {} viewers, and are limited by their {}.\n\n",
             machines, sized.machines_per_site, sized.admitted, limited_by);
  fmt::print("One viewer takes {:.0f} KB of the link and {:.2f} ms of the event loop in 2 s.\n", bytes / 1000,
             inputs.viewer_ms);
  fmt::print("Joins may fill {:.0f}% of an edge. The rest is kept for the viewers of lost machines.\n",
             100 * sized.share);
  fmt::print("An edge's link then admits {:.0f}, its processor {:.0f}, and its capacity {}.\n",
             sized.link_limit, sized.loop_limit, inputs.capacity);
  fmt::print("A full edge's link takes {} ms to send everyone a whole segment.\n", burst_ms);
}

int run(const plan_options& options) {
  if (options.machines == 0 && options.inputs.viewers == 0) {
    throw std::runtime_error("give --viewers to find the machines, or --machines to find the viewers");
  }
  const edge::sizing_inputs inputs = inputs_of(options);
  std::optional<edge::sizing> sized;
  if (options.machines == 0) {
    sized = edge::size_for(inputs);
  } else if (options.machines * options.sites <= edge::max_planned_machines) {
    sized = edge::size_with(inputs, options.machines);
  }
  if (!sized) {
    throw std::runtime_error(fmt::format("that takes over {} edges; try faster links or a lower ladder",
                                         edge::max_planned_machines));
  }
  print(inputs, *sized, options.json);
  return 0;
}

/// Unlike CLI::Range, it refuses "nan".
CLI::Validator between(double least, double most) {
  const std::string range = fmt::format("{} to {}", least, most);
  return {[=](const std::string& text) {
            double value = 0;
            const bool fits = CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
            return fits ? "" : "it must be a number from " + range;
          },
          range};
}

action declare_plan(CLI::App& app) {
  auto options = std::make_shared<plan_options>();
  edge::sizing_inputs& inputs = options->inputs;
  CLI::Option* viewers =
      app.add_option("--viewers", inputs.viewers, "The audience at its peak")->check(between(1, 1e9));
  app.add_option("--machines", options->machines, "Edges in each site, to find the viewers that they admit")
      ->check(between(1, edge::max_planned_machines))
      ->excludes(viewers);
  app.add_option("--sites", options->sites, "Sites of equal size")->required()->check(between(1, 200));
  app.add_option("--ladder", options->ladder, "Heights, each perhaps with its kbit/s: 1080:6000,720")
      ->required()
      ->delimiter(',');
  app.add_option("--link-mbit-s", inputs.link_mbit_s, "What one edge's link carries")
      ->required()
      ->check(between(1, 1e8));
  app.add_option("--mix", options->mix, "How viewers divide among the rungs: 5,3,2 (all on the highest)")
      ->delimiter(',')
      ->check(between(0, 1e9));
  app.add_option("--sound-kbit-s", options->sound_kbit_s, "The rate of one commentary")
      ->capture_default_str()
      ->check(between(0, 1e5));
  app.add_option("--segment-s", inputs.segment_s, "The length of a segment")
      ->capture_default_str()
      ->check(between(0.1, 60));
  app.add_option("--stock-share", inputs.stock_share, "The part of the audience that has stock players")
      ->capture_default_str()
      ->check(between(0, 1));
  app.add_option("--viewer-ms", inputs.viewer_ms,
                 "What a viewer takes of the event loop in 2 s (by the rate)")
      ->check(between(0.001, 2000));
  app.add_option("--handshake-ms", options->handshake_ms,
                 "What a new connection takes of it (0.6, or 0.77 with no sound)")
      ->check(between(0, 2000));
  app.add_option("--capacity", inputs.capacity, "The edges' setting of that name, if they have it")
      ->check(between(1, 1e8));
  app.add_flag("--json", options->json, "Print JSON");
  app.footer(plan_examples);
  return [options] { return run(*options); };
}

const command plan_command("plan", plan_summary, declare_plan);

}  // namespace
}  // namespace touchline::cli
