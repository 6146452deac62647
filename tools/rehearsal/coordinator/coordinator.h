// Runs one rehearsal from start to finish: gathers the workers, publishes the match, has the happenings
// happen, shows progress, waits for the last impression to be counted, and makes the report.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "http/http_client.h"
#include "local/local_cluster.h"
#include "rehearsal/coordinator/ladder_video.h"
#include "rehearsal/coordinator/local_cdn.h"
#include "rehearsal/coordinator/shared_network.h"
#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::rehearsal {

struct coordinator_options {
  std::string scenario_text;
  resizing changes;
  std::shared_ptr<ladder_video> ladder;  // null if the scenario has none
  ctl::cluster_file cluster;
  local::local_cluster* own_cluster = nullptr;
  shared_network* network = nullptr;
  local_cdn* cdn = nullptr;
  std::string listen = "127.0.0.1:0";
  std::size_t workers = 1;
  bool many_hosts = false;  // so clocks must be measured
  bool peer = false;
  bool site_distances = false;  // are added to the round trips of viewers
  bool released_player = false;
  millis start_at_ms = 0;  // Unix time of second 0; 0 for as soon as it can
  std::shared_ptr<io::tls_client> tls;
  std::vector<std::string> conditions;
  std::function<void(const std::string& line)> print;
};

class coordinator {
 public:
  /// Throws if the scenario cannot be played on this cluster. The loop must not run after this has gone.
  coordinator(io::loop& owner, coordinator_options options);
  ~coordinator();

  /// Where workers reach it.
  [[nodiscard]] std::uint16_t port() const;
  /// Runs the loop to the end and returns the report. Throws if the rehearsal could not start.
  util::json run();
  /// Ends the run early, and still reports. After a second call it only ends its matches, and a third stops
  /// it.
  void abort(const std::string& why);

 private:
  class state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::rehearsal
