#include "origin/etcd/etcd_enrolment.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "cluster/stored_map.h"
#include "origin/etcd/enrolment_turn.h"
#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/store_locator.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

using namespace std::chrono_literals;
using util::json;

constexpr millis change_timeout_ms = 3000;
constexpr int checks_for_agreement = 40;
constexpr auto check_gap = 25ms;

/// A turn ends when its member works, or after this long.
constexpr millis max_turn_ms = 20'000;

millis wall_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

}  // namespace

outcome etcd_enrolment::run(const transaction& work) const {
  return members_.run(url_, work, settings_.etcd.prefix, change_timeout_ms);
}

std::string etcd_enrolment::await_turn() {
  const outcome read = run({.reads = {{.first = settings_.owner.cluster_id + "/" + map_key},
                                      {.first = map_key},  // of a store that predates their ids
                                      {.first = enrolment_turn::key}}});
  if (!read.answered()) {
    return "etcd does not answer. Start the other members, or read their logs.";
  }
  const std::vector<key_value>& stored = read.reads.at(read.reads.at(0).empty() ? 1 : 0);
  cluster::cluster_map map;
  if (!stored.empty() && cluster::parse_stored(stored.front().value, map)) {
    if (std::string objection = objection_in(map); !objection.empty()) {
      return objection;
    }
    if (members_.follow(map)) {
      map_ = std::move(map);
    }
  }
  const auto members = change(url_, "list", json::object());
  if (!members || !keeps_quorum(*members)) {
    return "etcd would have no quorum until this member had joined. Start the other members, or remove the "
           "origin that is lost.";
  }
  return take_turn(read.reads.at(2)) ? "" : "Another member is joining. Wait.";
}

std::string etcd_enrolment::objection_in(const cluster::cluster_map& map) const {
  const cluster::node_entry* own = origin_beside(settings_.roster, settings_.name);
  if (own == nullptr) {
    return "";
  }
  const auto listed = std::ranges::find(map.nodes(), own->name(), &cluster::node_entry::name);
  if (listed == map.nodes().end()) {
    return "The cluster does not know this machine yet. Run 'touchline add'.";
  }
  if (listed->state() == cluster::removed) {
    return std::string(removed_problem);
  }
  const bool has_moved =
      listed->has_etcd_member() && listed->etcd_member().peer_url() != members_.self().peer_url;
  return has_moved
             ? "The cluster has this member at another address. If this one is right, run 'touchline add'."
             : "";
}

bool etcd_enrolment::take_turn(const std::vector<key_value>& last_turn) const {
  const enrolment_turn last = enrolment_turn::in(last_turn);
  const auto holder = std::ranges::find(members_.others(), last.member, &cluster::etcd_member_address::name);
  if (holder != members_.others().end() && std::abs(wall_ms() - last.began_ms) < max_turn_ms &&
      members_.probe(*holder).phase !=
          (members_.is_learner(holder->name) ? member_phase::running : member_phase::working)) {
    return false;
  }
  const enrolment_turn own{settings_.name, wall_ms(), last.number + 1};
  return run({.conditions = {{enrolment_turn::key, last_turn.empty() ? 0 : last_turn.front().modified}},
              .puts = {{enrolment_turn::key, own.text()}}})
      .held;
}

/// This member's old identity, here or on the host that it has moved from.
bool etcd_enrolment::is_replaced(const listed_member& member) const {
  const std::string& peer_url = member.peer_url;
  const auto has_it = [&](const cluster::node_entry& node) {
    return node.etcd_member().peer_url() == peer_url;
  };
  return peer_url == members_.self().peer_url || (map_ && std::ranges::none_of(map_->nodes(), has_it));
}

/// A new voter counts towards the quorum from the moment that it is added, and it may never start.
bool etcd_enrolment::keeps_quorum(listing members) const {
  std::erase_if(members, [](const listed_member& each) { return each.learner; });
  if (members_.is_learner(settings_.name) ||
      std::ranges::count(members, members_.self().peer_url, &listed_member::peer_url) > 0) {
    return true;  // it adds no vote
  }
  if (members.size() == 1) {
    return true;  // a survivor that has gone on alone can get a second voter in no other way
  }
  const auto voters =
      1 + std::ranges::count_if(members, [this](const listed_member& each) { return !is_replaced(each); });
  return 2 * std::ranges::count_if(members_.others(),
                                   [this](const cluster::etcd_member_address& other) {
                                     return members_.probe(other).phase == member_phase::working;
                                   }) >
         voters;
}

std::optional<etcd_enrolment::listing> etcd_enrolment::change(const std::string& url, const std::string& verb,
                                                              const json& body) const {
  const auto answer = members_.post(url, "/v3/cluster/member/" + verb, body, change_timeout_ms);
  const auto parsed = util::parse_json(answer.body);
  if (answer.status != 200 || !parsed || !parsed->contains("members")) {
    log::warn("etcd refused a membership call", {{"call", verb}, {"at", url}, {"cause", answer.body}});
    return std::nullopt;
  }
  return read_members(parsed->at("members"));
}

/// etcd refuses to start if the member that it happens to ask has not yet heard of the change.
bool etcd_enrolment::known_to_all(const listing& members) const {
  return std::ranges::all_of(members_.others(), [&](const cluster::etcd_member_address& other) {
    const auto theirs =
        members_.is_learner(other.name) ? std::nullopt : change(other.client_url, "list", json::object());
    return !theirs ||
           std::ranges::is_permutation(*theirs, members, {}, &listed_member::id, &listed_member::id);
  });
}

std::optional<std::string> etcd_enrolment::enrol() const {
  const cluster::etcd_member_address& self = members_.self();
  const auto before = change(url_, "list", json::object());
  if (!before) {
    return std::nullopt;
  }
  for (const listed_member& member : *before) {
    if (is_replaced(member) && !change(url_, "remove", {{"ID", member.id}})) {
      return std::nullopt;
    }
  }
  const auto after =
      change(url_, "add",
             {{"peerURLs", json::array({self.peer_url})}, {"isLearner", members_.is_learner(self.name)}});
  if (!after) {
    return std::nullopt;
  }
  for (int check = 0; check < checks_for_agreement && !known_to_all(*after); ++check) {
    std::this_thread::sleep_for(check_gap);
  }
  std::vector<std::string> listed;
  for (const listed_member& member : *after) {
    const std::string& name = member.name.empty() ? member.id : member.name;
    listed.push_back(
        fmt::format("{}={}", member.peer_url == self.peer_url ? self.name : name, member.peer_url));
  }
  return fmt::to_string(fmt::join(listed, ","));
}

}  // namespace touchline::origin
