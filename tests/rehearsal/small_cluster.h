// Two sites of two machines and a small catalogue, with a match whose facts a test writes itself.
#pragma once

#include <fmt/format.h>

#include "rehearsal/checker/feed_log.h"
#include "rehearsal/checker/match_facts.h"
#include "rehearsal/report/counters.h"

namespace touchline::rehearsal {

constexpr millis kick_off_ms = 1'800'000'000'000;

/// Nodes 0 to 3 are s0-m0, s0-m1, s1-m0 and s1-m1; node 4 is the origin.
inline ctl::cluster_file small_cluster() {
  ctl::cluster_file file{
      .operator_token = "operator", .member_secret = "secret", .sites = {{"s0", 0, 0}, {"s1", 30, 0}}};
  for (const std::string name : {"s0-m0", "s0-m1", "s1-m0", "s1-m1"}) {
    file.nodes.push_back({.name = name, .site = name.substr(0, 2), .url = "http://" + name, .host = name});
  }
  file.nodes.push_back(
      {.name = "origin0", .role = ctl::process_role::origin, .url = "http://origin0", .host = "o"});
  return file;
}

inline model::catalogue small_catalogue() {
  model::catalogue choices;
  choices.add_languages("en");
  choices.add_languages("es");
  choices.add_stats("none");
  choices.add_stats("radar");
  choices.add_stats("score");
  choices.add_sponsors("aurora");
  choices.add_sponsors("kestrel");
  return choices;
}

inline void tell_start(match_facts& facts, millis start_ms = kick_off_ms) {
  wire::update update;
  update.set_start_ms(start_ms);
  facts.apply(update);
}

inline void broadcast_fault(match_facts& facts, node_index node, millis from_ms, bool origins_lost = false) {
  wire::update update;
  update.mutable_fault()->set_id(node);
  update.mutable_fault()->add_nodes(node);
  update.mutable_fault()->set_from_ms(from_ms);
  update.mutable_fault()->set_applied_ms(from_ms);
  if (origins_lost) {
    update.mutable_fault()->add_stopped_origins(node);
  }
  update.mutable_fault()->set_all_origins(1);
  facts.apply(update);
}

/// Stops one origin of three for a time.
inline void stop_origin(match_facts& facts, node_index origin, millis from_ms, millis until_ms) {
  wire::update update;
  update.mutable_fault()->set_id(origin);
  update.mutable_fault()->add_nodes(origin);
  update.mutable_fault()->add_nodes(origin + 3);  // its etcd member
  update.mutable_fault()->set_from_ms(from_ms);
  update.mutable_fault()->set_until_ms(until_ms);
  update.mutable_fault()->add_stopped_origins(origin);
  update.mutable_fault()->set_all_origins(3);
  facts.apply(update);
}

/// "events 1", or "none": which promises were found broken, and how often.
inline std::string broken(const counters& results) {
  std::vector<std::string> kinds;
  for (std::size_t kind = 0; kind < violation_kinds; ++kind) {
    if (const std::uint64_t found = results.found(static_cast<topic>(kind))) {
      kinds.push_back(fmt::format("{} {}", topic_names.at(kind), found));
    }
  }
  return kinds.empty() ? "none" : fmt::format("{}", fmt::join(kinds, ", "));
}

}  // namespace touchline::rehearsal
