// Asks every etcd member for a read each second. An origin works through any member that answers, so nothing
// else in it would notice that a single one has failed, and that the next fault will stop the video.
//
// A member decides how to start only before it becomes an etcd process (etcd_startup.h). So this also ends
// the one on its own machine when that has to decide again.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include <functional>
#include "cluster/config/settings.h"
#include "http/http_client.h"
#include "model/etcd_member.h"
#include "origin/etcd/member_list.h"
#include "util/metrics.h"

namespace touchline::origin {

class member_monitor {
 public:
  member_monitor(io::loop& loop, const cluster::node_settings& settings, http::http_client_options client,
                 std::function<void()> on_own_answer);

  void set_members(const member_list& listed, std::string learner_url = "");

  [[nodiscard]] const std::vector<etcd_member>& members() const { return members_; }
  /// The member on this machine runs, and has not answered since this origin started.
  [[nodiscard]] bool own_member_is_joining() const;

 private:
  void ask_all();
  void ask(const std::string& url);
  void end_own_member_unless_in(std::uint64_t working_etcd) const;
  void pass_on_recovery();

  util::scheduler& clock_;
  std::function<void()> on_own_answer_;
  std::string read_;
  std::vector<std::string> urls_;
  std::vector<etcd_member> members_;
  std::string own_url_;
  std::string learner_url_;
  bool own_has_answered_ = false;
  bool own_answers_ = true;
  std::optional<millis> recovery_seen_ms_;
  std::filesystem::path own_folder_;  // empty if the etcd is not the cluster's own
  /// For `rotate etcd`, which a firewall may keep from the members.
  prometheus::Gauge& own_keys_ = util::gauge(
      "touchline_etcd_member_keys",
      "A fingerprint of the keys that this machine's etcd member started with. 0 unless it answers.");
  http::http_client http_;
  util::timer asking_;
};

}  // namespace touchline::origin
