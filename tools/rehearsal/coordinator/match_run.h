// The coordinator's state for one match of a rehearsal: its publisher, its workers, and what they have
// counted.
#pragma once

#include <optional>

#include "rehearsal/coordinator/coordinator.h"
#include "rehearsal/coordinator/match_publisher.h"
#include "rehearsal/coordinator/totals_poller.h"

namespace touchline::rehearsal {

struct match_run {
  /// Index 0 is the scenario's own match, and the others are its `other_matches`.
  match_run(io::loop& owner, const coordinator_options& options, const scenario& whole, std::uint32_t index,
            const name_table& names, worker_server& server, http::http_client& http);

  /// Whether every worker has finished with this match, or has been lost.
  [[nodiscard]] bool workers_finished() const;
  /// Tells the origins that no more segments follow.
  void end(std::function<void()> done);

  scenario settings;
  wire::plan plan;
  counters results;
  worker_registry workers;
  coordinator_context context;
  totals_poller totals;
  std::optional<match_publisher> feed;
  bool feed_ended = false;
  bool may_be_live = false;  // from when publishing begins until an origin has confirmed its end
};

}  // namespace touchline::rehearsal
