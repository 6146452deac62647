// What an etcd member can learn from the others, and ask of them, before it starts. Every call blocks.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "cluster/origin_timings.h"
#include "http/http_client.h"
#include "origin/etcd/etcd_startup.h"
#include "util/json.h"

namespace touchline::origin {

class etcd_membership {
 public:
  /// Throws if the settings do not list this member.
  explicit etcd_membership(const cluster::node_settings& settings);

  [[nodiscard]] const cluster::etcd_member_address& self() const { return self_; }
  [[nodiscard]] const std::vector<cluster::etcd_member_address>& others() const { return others_; }
  /// In the order of others(), as far as the first that is working.
  [[nodiscard]] std::vector<member_report> survey() const;
  /// How far a working member's log goes. Nothing if it does not answer.
  [[nodiscard]] std::optional<log_summary> log_of(const std::string& url) const;

  /// Removes this member's old identity and adds a new one. Returns the members as `--initial-cluster` lists
  /// them, or nothing if a step failed; it is then safe to try again.
  [[nodiscard]] std::optional<std::string> enrol_again(const std::string& url) const;

 private:
  [[nodiscard]] member_report probe(const cluster::etcd_member_address& other) const;
  [[nodiscard]] http::fetched post(const std::string& url, std::string_view target, const util::json& body,
                                   millis timeout_ms) const;
  /// The "members" of the answer to a membership call.
  [[nodiscard]] std::optional<util::json> change(const std::string& url, const std::string& verb,
                                                 const util::json& body) const;
  [[nodiscard]] bool known_to_all(const util::json& members) const;

  cluster::etcd_member_address self_;
  std::vector<cluster::etcd_member_address> others_;
  http::http_client_options client_;
  cluster::origin_timings timings_;
};

}  // namespace touchline::origin
