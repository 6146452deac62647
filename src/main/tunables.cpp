#include "model/tunables.h"

#include <fmt/core.h>

#include "main/command.h"

namespace touchline::cli {
namespace {

action declare_tunables(CLI::App& app) {
  app.footer(
      "To try other values, set them in the nodes' environment:\n"
      "  TOUCHLINE_TUNABLES=render_deadline_ms=280,hedge_share=0 touchline rehearse scenarios/steady.toml");
  return [] {
    fmt::print("| Name | Value | Bounds | Reason |\n|---|---|---|---|\n");
    for (const util::tunable_info* each : util::all_tunables()) {
      fmt::print("| `{}` | {} {} | {} to {} | {} |\n", each->name, each->value, each->unit, each->min,
                 each->max, each->reason);
    }
    return 0;
  };
}

const command tunables("tunables", "List the numbers that decide what an edge does under load",
                       declare_tunables);

}  // namespace
}  // namespace touchline::cli
