// What an etcd member can learn of the others before it starts. Every call blocks.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "cluster/origin_timings.h"
#include "http/http_client.h"
#include "origin/etcd/etcd.h"
#include "origin/etcd/etcd_startup.h"
#include "origin/etcd/member_list.h"
#include "util/json.h"

namespace touchline::origin {

class etcd_membership {
 public:
  /// Throws if the settings do not list this member.
  explicit etcd_membership(const cluster::node_settings& settings);

  /// Takes the other members from this map in place of the settings. False if it does not name them.
  bool follow(const cluster::cluster_map& map);
  /// The same for the copy that the origin beside this member keeps. False if that has removed this member.
  bool follow_saved(const cluster::node_settings& settings);

  [[nodiscard]] const cluster::origin_timings& timings() const { return timings_; }
  [[nodiscard]] const cluster::etcd_member_address& self() const { return self_; }
  [[nodiscard]] const std::vector<cluster::etcd_member_address>& others() const { return others_; }
  [[nodiscard]] bool is_learner(std::string_view member) const { return by_map_.is_learner(member); }
  /// In the order of others(), as far as the first that is working.
  [[nodiscard]] std::vector<member_report> survey();
  /// How far a working member's log goes. Nothing if it does not answer.
  [[nodiscard]] std::optional<log_summary> log_of(const std::string& url) const;

  [[nodiscard]] member_report probe(const cluster::etcd_member_address& other) const;
  [[nodiscard]] outcome run(const std::string& url, const transaction& work, const std::string& prefix,
                            millis timeout_ms) const;
  [[nodiscard]] http::fetched post(const std::string& url, std::string_view target, const util::json& body,
                                   millis timeout_ms) const;

 private:
  /// By name, or by URL if the map lacks them.
  [[nodiscard]] std::vector<std::string> voters_in(const std::string& listing) const;

  std::string own_origin_;  // empty if the settings do not pair members with origins
  cluster::etcd_member_address self_;
  std::vector<cluster::etcd_member_address> others_;
  wanted_members by_map_;
  std::map<std::string, std::chrono::steady_clock::time_point> running_since_;
  http::http_client_options client_;
  cluster::origin_timings timings_;
};

}  // namespace touchline::origin
