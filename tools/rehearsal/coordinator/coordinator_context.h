// What the parts of a rehearsal's coordinator share, for one match. All of it outlives them.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "http/http_client.h"
#include "rehearsal/coordinator/worker_server.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::local {
class local_cluster;
}

namespace touchline::rehearsal {

class shared_network;

class local_cdn;

/// A request that any origin can answer.
struct origin_request {
  std::string_view verb;
  std::string target;
  std::string token;  // the operator's if empty
  shared_bytes body = share({});
  millis timeout_ms = 3000;
  std::function<void(const http::client_response&)> done = [](const http::client_response&) {};
};

struct coordinator_context {
  io::loop& loop;
  const scenario& settings;
  const name_table& names;
  std::string match;
  worker_registry& workers;  // of this match
  worker_server& all_workers;
  counters& results;
  http::http_client_options connections;
  http::http_client& http;
  local::local_cluster* own_cluster;  // null if someone else started it
  shared_network* network;            // null if there is no shared queue
  std::function<void(const std::string& line)> print;
  /// What was not as the scenario says, or could not be measured.
  std::vector<std::string> conditions;
  local_cdn* cdn = nullptr;  // unless the rehearsal runs none

  /// A request with the operator's token.
  void operate(std::string_view verb, node_index node, const std::string& target,
               http::http_connection::callback done) const {
    const std::string header = "Authorization: Bearer " + names.file().operator_token + "\r\n";
    http.send(names.url(node), {.verb = verb, .target = target, .headers = header, .timeout_ms = 3000},
              std::move(done));
  }
  /// Tries them in turn for some seconds, and notes a failure.
  void ask_origins(const origin_request& asked, std::size_t attempt = 0);
  /// Prints it, and adds it to the conditions.
  void note(const std::string& condition);
  [[nodiscard]] double seconds(millis at_ms) const {
    return static_cast<double>(at_ms - workers.facts().start_ms()) / 1000;
  }
  /// Whether no fault holds it, and it has had time to come back from the last.
  [[nodiscard]] bool healthy(node_index node) const {
    return !workers.facts().under_fault(node, loop.wall_ms(), loop.wall_ms());
  }
};

}  // namespace touchline::rehearsal
