// Simulated viewers and operators. They watch, change their minds, move, acknowledge and read totals at
// random, and show the checker everything that they are told.
#pragma once

#include <list>

#include "model/types.h"
#include "sessions/history_checker.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {

class simulated_viewers {
 public:
  simulated_viewers(sim_cluster& cluster, std::size_t viewers);

  /// Looks at every lease that the machine holds. Call it just before waking a paused one.
  void check_leases(node_id machine);
  /// No more segments or changes. Receipts are still repeated until they are confirmed.
  void stop_watching() { watching_ = false; }
  [[nodiscard]] bool all_confirmed() const;
  /// Every running node has exactly the totals that the checker expects.
  [[nodiscard]] bool totals_exact();
  /// Reads every session's preferences and runs. The count is of reads that are yet to succeed.
  std::shared_ptr<std::size_t> read_everything();

  /// Machines for which this is true must never lose a lease, nor show totals older than 5 s.
  std::function<bool(node_id)> must_be_healthy = [](node_id) { return false; };
  history_checker checker;

 private:
  struct viewer {
    session_claims session;
    std::vector<impression> unconfirmed;
    std::uint32_t attempts = 0;
  };
  /// A machine may still hold one after its viewer has moved on.
  struct attachment {
    viewer* of = nullptr;
    node_id machine = 0;
    std::uint64_t life = 0;
    sessions::lease_id lease = 0;
    millis since_ms = 0;
  };

  void step();
  void publish_segment();
  void join(viewer& joining);
  void attach(viewer& moving, node_id machine, bool just_joined);
  std::optional<sessions::preferences> check_lease(const attachment& held);
  void serve(const attachment& held);
  void act(viewer& acting, node_id machine);
  void change(viewer& changing, node_id machine);
  void deliver_change(const viewer& changing, node_id machine, const sessions::change_request& request,
                      millis sent_ms);
  void post_acks(viewer& acking, node_id machine);
  void read(const viewer& of, node_id machine, const std::function<void()>& on_success);
  void read_totals(node_id machine);
  sessions::loop_sessions& store_of(const attachment& held) {
    return cluster_[held.machine].owner_of(held.of->session.session);
  }
  sessions::loop_sessions& any_loop(node_id machine);
  std::optional<node_id> any_running_edge();
  combination new_choice();
  [[nodiscard]] millis now_ms() const { return cluster_.world.now_ms(); }

  sim_cluster& cluster_;
  std::size_t wanted_viewers_;
  std::list<viewer> viewers_;
  std::vector<attachment> attachments_;
  std::map<std::tuple<node_id, std::uint64_t, match_id>, std::uint64_t> last_totals_;
  bool watching_ = true;
  segment_number segment_ = 0;
  std::uint16_t choices_made_ = 0;
};

}  // namespace touchline::testing
