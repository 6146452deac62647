#include "admin/routes.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "admin/audience_routes.h"
#include "admin/impression_routes.h"
#include "admin/required_keys.h"
#include "model/session_text.h"
#include "sessions/model/record.h"
#include "util/json.h"
#include "util/metrics.h"
#include "util/metrics_subset.h"

namespace touchline::admin {
namespace {

constexpr std::string_view metrics_type = "text/plain; version=0.0.4; charset=utf-8";
constexpr std::string_view health_metrics_path = "/healthz/metrics";
/// Anyone may read these, so they only say why a node is unhealthy, and nothing of matches or audiences.
constexpr auto health_metrics = std::to_array<std::string_view>(
    {"touchline_clock_error_seconds", "touchline_edge_problem", "touchline_etcd_members_down",
     "touchline_feed_current", "touchline_feed_cut_off", "touchline_ledger_disk_behind",
     "touchline_origin_current", "touchline_origin_healthy", "touchline_origins"});

void serve_health(const http::response_handle& reply, const node_facts& node, bool for_joins) {
  // These let a client on another host measure this node's clocks.
  std::string clocks = fmt::format("Touchline-Now: {}\r\n", absl::ToUnixMillis(absl::Now()));
  if (const std::optional<millis> cluster_ms = node.time.now_ms()) {
    clocks += fmt::format("Touchline-Cluster-Time: {}\r\n", *cluster_ms);
  }
  const bool as_good_as_any = for_joins && node.only_awaits_origins && node.only_awaits_origins();
  if (const std::string problem = node.problem(); !problem.empty() && !as_good_as_any) {
    reply.problem(503, problem, clocks);
  } else if (for_joins && node.draining && node.draining()) {
    reply.problem(503, "This edge has been drained. Use another, or run 'touchline undrain'.", clocks);
  } else if (for_joins && node.weight) {
    reply.json(200, R"({"healthy":true})",
               fmt::format("{}X-Load-Balancing-Endpoint-Weight: {}\r\n", clocks, node.weight()));
  } else {
    reply.json(200, R"({"healthy":true})", clocks);
  }
}

}  // namespace

path_parts split_path(std::string_view path) {
  path_parts parts;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty())) {
    parts.emplace_back(part.data(), part.size());
  }
  return parts;
}

std::string basic_password(const http::request& request) {
  constexpr absl::string_view scheme = "Basic ";
  const std::string value(request.header("Authorization"));
  std::string pair;
  if (!absl::StartsWithIgnoreCase(value, scheme) ||
      !absl::Base64Unescape(value.substr(scheme.size()), &pair)) {
    return {};
  }
  const std::size_t colon = pair.find(':');
  return colon == std::string::npos ? "" : pair.substr(colon + 1);
}

bool authorise(const http::request& request, const http::response_handle& reply,
               const cluster::accepted_tokens& token, std::string_view whose) {
  if (token.accepts(request.bearer())) {
    return true;
  }
  reply.problem(
      401, fmt::format("The {0} token is missing or wrong. Send it as 'Authorization: Bearer TOKEN'.", whose),
      "WWW-Authenticate: Bearer\r\n");
  return false;
}

bool authorise_read(const http::request& request, const http::response_handle& reply,
                    const cluster::keys& secrets) {
  return secrets.monitor_token.accepts(request.bearer()) ||
         authorise(request, reply, secrets.operator_token, "operator or monitor");
}

bool refuse_doubtful_token(const http::request& request, const http::response_handle& reply,
                           const required_keys& keys) {
  if (request.path == health_metrics_path) {
    return false;
  }
  // So that the alerts about a node that is cut off still fire. Only a scraper is sent there, since anyone
  // else would take the 200 to mean that the token is good.
  if (request.path == "/metrics" && !request.header("X-Prometheus-Scrape-Timeout-Seconds").empty() &&
      keys.doubt_about(request.bearer()) == unconfirmed_keys_problem) {
    reply.problem(307, unconfirmed_keys_problem, fmt::format("Location: {}\r\n", health_metrics_path));
    return true;
  }
  const std::string_view doubt = request.bearer().empty() ? keys.doubt_about(basic_password(request))
                                                          : keys.doubt_about(request.bearer());
  if (!doubt.empty()) {
    reply.problem(503, doubt);
  }
  return !doubt.empty();
}

void routes::handle_write(const http::request& request, const path_parts& path,
                          const http::response_handle& reply) {
  const bool within_match = path.size() == 5 && path[0] == "v1" && path[1] == "matches";
  if (request.verb == http::method::del && within_match && path[3] == "sessions") {
    revoke(request, path, reply);
  } else if (request.verb == http::method::post && within_match && path[3] == "members" &&
             path[4] == "erase") {
    erase_member(request, path[2], reply);
  } else if (request.verb == http::method::post && within_match && path[3] == "members" &&
             path[4] == "find") {
    find_member(request, path[2], reply);
  } else {
    reply.problem(
        404,
        "This node has no such route for that method. Publishers talk to origins, and viewers to edges.");
  }
}

void routes::handle(const http::request& request, http::response_handle reply) {
  if (descriptions_.handle(request, reply)) {
    return;
  }
  const path_parts path = split_path(request.path);
  const bool of_match = path.size() >= 3 && path[0] == "v1" && path[1] == "matches";
  const bool of_machines = node_.machines && request.path == "/v1/status/machines";
  const bool of_impressions = of_match && (path.size() == 4 || path.size() == 5) && path[3] == "impressions";
  // Load balancers check with any method, and HAProxy's default is `OPTIONS /`.
  if (request.path == "/healthz" || request.path == "/readyz" ||
      (request.path == "/" && request.verb == http::method::other)) {
    serve_health(reply, node_, request.path != "/healthz");
  } else if (request.verb != http::method::get) {
    handle_write(request, path, reply);
  } else if (request.path == health_metrics_path) {
    reply.respond({.content_type = metrics_type, .body = util::metrics_text(health_metrics)});
  } else if (path.empty()) {
    reply.respond({.status = 307, .headers = "Location: /ui/control.html\r\n"});
  } else if (of_match && path.size() == 5 && path[3] == "sessions") {
    find_session(request, path, reply);
  } else if (!of_impressions && request.path != "/metrics" && request.path != "/v1/status" && !of_machines) {
    reply.problem(404, "This node has no such route. Check the path against the API reference.");
  } else if (!authorise_read(request, reply, secrets_)) {
    return;
  } else if (request.path == "/metrics") {
    reply.respond({.content_type = metrics_type, .body = util::metrics_text()});
  } else if (of_machines) {
    reply.json(200, util::dump(node_.machines()));
  } else if (!of_impressions) {
    node_.status(reply);
  } else {
    impressions(request, path, reply);
  }
}

std::optional<session_id> routes::operators_session(const http::request& request, const path_parts& path,
                                                    const http::response_handle& reply) const {
  const std::optional<session_id> session = parse_session(path[4]);
  if (request.verb == http::method::get ? !authorise_read(request, reply, secrets_)
                                        : !authorise(request, reply, secrets_.operator_token, "operator")) {
    return std::nullopt;
  }
  if (!session || sessions::session_key::of(*session).is_reserved()) {
    reply.problem(400, "That is not a session. Use the 32 hex digits that the join gave as 'session'.");
    return std::nullopt;
  }
  return session;
}

std::optional<member_id> routes::operators_member(const http::request& request,
                                                  const http::response_handle& reply) const {
  if (!authorise(request, reply, secrets_.operator_token, "operator")) {
    return std::nullopt;
  }
  const util::json body = util::parse_json(request.body).value_or(nullptr);
  const std::optional<member_id> member = body.size() == 1 && body.contains("id") && body["id"].is_string()
                                              ? parse_member(body["id"].get<std::string>())
                                              : members_.member_named_in(request.body);
  if (!member) {
    reply.problem(400,
                  R"(The body must name the member as their tokens do, {"sub": "alice"}, or by their "id".)");
  }
  return member;
}

void routes::find_session(const http::request& request, const path_parts& path,
                          const http::response_handle& reply) {
  if (const std::optional<session_id> session = operators_session(request, path, reply)) {
    node_.with_match(path[2], freshness::since_request, reply,
                     [this, reply, session, names_viewer = secrets_.operator_token.accepts(request.bearer())](
                         const model::match_info& match) {
                       serve_session(accounts_, match, *session, names_viewer, reply);
                     });
  }
}

void routes::find_member(const http::request& request, std::string_view match_name,
                         const http::response_handle& reply) {
  if (const std::optional<member_id> member = operators_member(request, reply)) {
    node_.with_match(match_name, freshness::since_request, reply,
                     [this, reply, member](const model::match_info& match) {
                       serve_member(accounts_, match, *member, reply);
                     });
  }
}

void routes::revoke(const http::request& request, const path_parts& path,
                    const http::response_handle& reply) {
  const std::optional<session_id> session = operators_session(request, path, reply);
  if (!session) {
    return;
  }
  node_.with_match(path[2], freshness::since_request, reply,
                   [this, reply, session](const model::match_info& match) {
                     accounts_.revoke(match.id(), *session, [reply](bool stored) {
                       if (stored) {
                         reply.json(200, R"({"revoked":true})");
                       } else {
                         reply.problem(503,
                                       "Too few of that session's replicas, or of the origins, answered. "
                                       "Check its id, and try again.");
                       }
                     });
                   });
}

void routes::erase_member(const http::request& request, std::string_view match_name,
                          const http::response_handle& reply) {
  const std::optional<member_id> member = operators_member(request, reply);
  if (!member) {
    return;
  }
  const auto answer = [reply](std::optional<std::size_t> ended) {
    if (ended) {
      reply.json(200, util::dump({{"erased", true}, {"sessions_ended", *ended}}));
    } else {
      reply.problem(503, "This node cannot reach enough of the member's replicas. Try again, which is safe.",
                    "Retry-After: 1\r\n");
    }
  };
  node_.with_match(
      match_name, freshness::since_request, reply, [this, member, answer](const model::match_info& match) {
        if (const std::optional<millis> now_ms = node_.time.now_ms()) {
          accounts_.erase_member(match.id(), sessions::member_layout::of(match), *member, *now_ms, answer);
        } else {
          answer(std::nullopt);
        }
      });
}

void routes::impressions(const http::request& request, const path_parts& path,
                         const http::response_handle& reply) {
  if (const auto query = read_impression_query(request, path.size() == 5 ? path[4] : "", reply)) {
    if (query->wants == impression_query::subject::audience &&
        !authorise(request, reply, secrets_.operator_token, "operator")) {
      return;
    }
    node_.with_match(path[2], freshness::dated, reply, [this, reply, query](const model::match_info& match) {
      const millis named_as_of_ms = node_.time.now_ms().value_or(0) - node_.matches_age_ms();
      serve_impressions(accounts_, match, named_as_of_ms, node_.time.unproven_ms(), *query, reply);
    });
  }
}

}  // namespace touchline::admin
