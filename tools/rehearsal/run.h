// A rehearsal as a command: the cluster's and the workers' processes round one coordinator.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::rehearsal {

struct run_options {
  std::filesystem::path scenario_file;
  resizing changes;
  std::filesystem::path cluster_file;  // of a cluster that is already up; without it, one is started
  std::filesystem::path dir;           // for that one; a temporary folder if empty
  std::string listen;                  // for workers on other hosts; without it, they are started here
  std::size_t workers = 0;             // 0: enough for the audience
  std::uint32_t threads = 0;
  std::uint16_t first_port = 8100;
  std::vector<int> server_cores;
  std::vector<int> origin_cores;
  std::vector<int> worker_cores;
  millis start_at_ms = 0;
  bool no_distance = false;
  bool peer = false;
  bool released_player = false;
};

/// "0-3,8" is 0, 1, 2, 3 and 8. Nothing if it is not such a list.
std::optional<std::vector<int>> parse_cores(const std::string& text);

/// Enough that none runs out of files, and more while there are cores, so that a burst is read promptly.
std::size_t workers_needed(const scenario& settings, std::size_t cores, std::size_t files_per_process);

/// Prints progress and returns the report. Throws if the rehearsal cannot start.
util::json run_rehearsal(run_options options);

}  // namespace touchline::rehearsal
