// Moves etcd's leadership away from a slow disk. Every commit waits for the leader's own flush, and a leader
// whose flushes take less than the election timeout is never replaced by etcd itself. While answers are slow
// this compares the members' flush times, so if every disk is slow nothing moves.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "http/http_client.h"

namespace touchline::origin {

/// From a member's /metrics.
struct member_sample {
  std::uint64_t id = 0;  // 0 if it did not answer
  bool leads = false;
  double flushes = 0;  // since it started
  double flush_seconds = 0;
};

member_sample read_member_sample(std::string_view metrics);

/// The place of the member that should lead instead, judging by the flushes between two rounds of samples.
std::optional<std::size_t> better_leader(const std::vector<member_sample>& before,
                                         const std::vector<member_sample>& after);

class leader_monitor {
 public:
  /// It does nothing to an etcd that is not the cluster's own.
  leader_monitor(io::loop& loop, const cluster::node_settings& settings, http::http_client_options client);

  void note_answer(millis took_ms);

 private:
  void sample();
  void judge();
  void move(std::size_t from, std::uint64_t to);

  io::loop& loop_;
  std::vector<std::string> members_;
  millis slow_answer_ms_ = 0;  // when the last one came
  std::vector<member_sample> before_;
  std::vector<member_sample> after_;
  int verdicts_ = 0;  // in a row, against the leader
  http::http_client http_;
  util::timer next_round_;
};

}  // namespace touchline::origin
