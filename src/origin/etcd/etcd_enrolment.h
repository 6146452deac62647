// How a member with no log joins an etcd that works: for the first time, from a new host, or
// again. Every call blocks.
#pragma once

#include <optional>
#include <string>

#include "origin/etcd/etcd.h"
#include "origin/etcd/etcd_membership.h"
#include "origin/etcd/etcd_wire.h"

namespace touchline::origin {

class etcd_enrolment {
 public:
  /// `url` is that of a working member.
  etcd_enrolment(const cluster::node_settings& settings, etcd_membership& members, std::string url)
      : settings_(settings), members_(members), url_(std::move(url)) {}

  /// Why this member may not join now, and the mend. If it is empty, it is this member's turn.
  [[nodiscard]] std::string await_turn();
  /// Removes this member's old identity and adds a new one. Returns the members as `--initial-cluster` lists
  /// them, or nothing if a step failed; it is then safe to try again.
  [[nodiscard]] std::optional<std::string> enrol() const;

 private:
  using listing = std::vector<listed_member>;

  [[nodiscard]] std::string objection_in(const cluster::cluster_map& map) const;
  [[nodiscard]] bool take_turn(const std::vector<key_value>& last_turn) const;
  [[nodiscard]] bool is_replaced(const listed_member& member) const;
  [[nodiscard]] bool keeps_quorum(listing members) const;
  [[nodiscard]] outcome run(const transaction& work) const;
  /// The "members" of the answer to a membership call.
  [[nodiscard]] std::optional<listing> change(const std::string& url, const std::string& verb,
                                              const util::json& body) const;
  [[nodiscard]] bool known_to_all(const listing& members) const;

  const cluster::node_settings& settings_;
  etcd_membership& members_;
  std::string url_;
  std::optional<cluster::cluster_map> map_;  // as etcd has it, if that names every member
};

}  // namespace touchline::origin
