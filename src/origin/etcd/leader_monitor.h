// Moves etcd's leadership away from a slow disk, and towards the encoders.
//
// Every commit waits for the leader's own flush, and a leader whose flushes take less than the election
// timeout is never replaced by etcd itself. While answers are slow this compares the members' flush times, so
// if every disk is slow nothing moves.
//
// A write from outside the leader's region costs a second round trip. So the origin that seals most video
// asks for its own member to lead, if that member's disk is quick. It asks just after a seal, when the next
// is furthest away.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "cluster/map_view.h"
#include "http/http_client.h"
#include "origin/etcd/video_writers.h"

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

/// Whether that member's flushes between the two rounds were too quick for better_leader() to replace it.
bool is_fit_to_lead(const member_sample& before, const member_sample& after);

class leader_monitor {
 public:
  /// It does nothing to an etcd that is not the cluster's own.
  leader_monitor(io::loop& loop, const cluster::node_settings& settings, const cluster::map_view& view,
                 http::http_client_options client);

  /// In the order of their origins.
  void set_endpoints(const std::vector<std::string>& urls);
  /// `term` is 0 if there was no answer.
  void note_answer(millis took_ms, std::int64_t term);
  void note_video_write(node_id origin);

 private:
  void watch();
  void sample();
  void judge();
  [[nodiscard]] bool wants_own_member() const;
  void move(std::size_t from, std::uint64_t to);

  io::loop& loop_;
  const cluster::map_view& view_;
  std::vector<std::string> members_;  // in the order of their origins
  video_writers writers_;
  std::int64_t term_ = 0;
  std::optional<std::size_t> leader_;        // its place, if it has been seen in this term
  std::optional<std::uint64_t> own_fit_id_;  // the own member's, if the last round found it fit to lead
  millis watch_until_ms_ = 0;
  std::vector<member_sample> before_;
  std::vector<member_sample> after_;
  int verdicts_ = 0;  // in a row, against the leader
  http::http_client http_;
  util::timer next_round_;
};

}  // namespace touchline::origin
