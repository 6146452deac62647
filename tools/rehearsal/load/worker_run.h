// What a worker does once it has its plan: plays its viewers, checks their answers between bursts, and times
// its own loop, so that a report can tell when the load generator was the bottleneck.
#pragma once

#include "rehearsal/checker/picture_sampler.h"
#include "rehearsal/checker/proof_checker.h"
#include "rehearsal/load/viewer_pool.h"
#include "rehearsal/load/worker.h"

namespace touchline::rehearsal {

class worker_run {
 public:
  worker_run(io::loop& owner, const worker_options& options, const wire::plan& plan,
             const clock_offset& coordinator);

  void handle_reply(const wire::reply& reply);
  /// Adds everything since the last report.
  void fill(wire::report& report);

 private:
  void tick();
  void check_some();
  [[nodiscard]] bool finished() const;

  io::loop& loop_;
  scenario settings_;
  name_table names_;
  audience population_;
  match_facts facts_;
  counters results_;
  player::viewer_group group_;
  http::http_client http_;
  clocks time_;
  response_checker checker_;
  proof_checker proofs_;
  picture_sampler pictures_;
  viewer_context context_;
  viewer_pool pool_;
  std::vector<site_id> sites_;
  util::timer tick_timer_;
  util::timer check_timer_;
  millis ticked_ms_;
  millis updated_until_ms_ = 0;  // the updates are complete up to here
  millis finish_ms_ = 0;         // when it was told to finish
  bool removed_ = false;
};

}  // namespace touchline::rehearsal
