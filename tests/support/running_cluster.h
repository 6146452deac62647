// A small cluster of real processes on loopback addresses of its own, and a blocking client for it.
// A step that cannot be done throws, which fails the test. A failed test keeps the cluster's logs.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "build_paths.h"
#include "http/http_client.h"
#include "local/local_cluster.h"
#include "model/types.h"
#include "support/scratch_folder.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::testing {

inline millis wall_ms() {
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(since_1970).count();
}

/// Polls until the condition holds. False if it never did.
inline bool eventually(const std::function<bool()>& condition, millis timeout_ms = 30000) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(timeout_ms);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return true;
}

struct answer {
  int status = 0;  // 0: none came, and `body` says why
  std::string body;
  std::map<std::string, std::string> headers;  // those in `kept_headers`, empty if absent
  bool repeated = false;                       // so an earlier try may have taken effect

  /// Null if the body is not JSON.
  [[nodiscard]] util::json json() const { return util::parse_json(body).value_or(nullptr); }
};

constexpr std::array kept_headers{"Location",          "Retry-After",       "Content-Type",
                                  "Touchline-Arrived", "Touchline-Acked",   "Access-Control-Allow-Origin",
                                  "Touchline-Load",    "Touchline-Blackout"};

/// One request. It follows no redirect. `headers` is whole lines, each ending in CRLF.
inline answer http(std::string_view verb, const std::string& url, std::string_view token = {},
                   std::string_view body = {}, std::string headers = {}, millis timeout_ms = 10000) {
  if (!token.empty()) {
    headers += fmt::format("Authorization: Bearer {}\r\n", token);
  }
  const http::url_parts parts = http::split_url(url);
  io::loop loop;
  http::http_connection connection(loop, parts.origin);
  answer got;
  connection.send({verb, parts.target, headers, body, timeout_ms},
                  [&](const http::client_response& response) {
                    got.status = response.status;
                    got.body = response.status == 0 ? response.error : response.body;
                    for (const char* name : kept_headers) {
                      got.headers[name] = response.header(name);
                    }
                    loop.stop();
                  });
  loop.run();
  return got;
}

/// Empty if the segment has none.
inline std::string receipt_in(std::string_view segment) {
  constexpr std::string_view marker = R"("receipt":")";
  const std::size_t found = segment.find(marker);
  const std::string_view rest = found == std::string::npos ? "" : segment.substr(found + marker.size());
  return std::string(rest.substr(0, rest.find('"')));
}

constexpr std::string_view small_catalogue =
    R"({"languages":["en","es"],"stats":["none","score","radar"],"sponsors":["aurora","kestrel"],"cost":10})";
constexpr std::string_view usual_choice = R"({"language":"en","stats":"score","sponsor":"aurora"})";

/// The target that an origin's 307 names, which is relative to that of the request.
inline std::string redirected(const std::string& target, const answer& redirect) {
  return target.substr(0, target.rfind('/')) + redirect.headers.at("Location").substr(1);
}

/// Changes a session's preferences as a player does, which repeats a change that took too long. Only a change
/// that has no number may be redirected.
inline answer put_preferences(const std::string& session_url, std::string_view body) {
  answer got;
  int tries_left = 3;
  eventually([&] {
    got = http("PUT", session_url + "/preferences", {}, body);
    if (got.status == 307 && body.find(R"("attempt")") == std::string::npos) {
      got = http("PUT", session_url + "/" + got.headers.at("Location"), {}, body);
    }
    return got.status != 503 || --tries_left == 0;
  });
  return got;
}

/// Edges are s0-m0, s0-m1 and so on; the others are origin0 to origin2 and etcd0 to etcd2.
/// kill(), restart(), signal() and wait_until_healthy() come from local_cluster.
class running_cluster : private scratch_folder, public local::local_cluster {
 public:
  explicit running_cluster(local::local_cluster_options options)
      : local_cluster(placed(std::move(options), path())) {
    wait_until_healthy();
  }
  running_cluster(std::uint32_t sites, std::uint32_t machines, std::uint32_t capacity = 100)
      : running_cluster({.sites = sites, .machines = machines, .capacity = capacity}) {}

  [[nodiscard]] const std::filesystem::path& dir() const { return path(); }
  [[nodiscard]] const std::string& url(std::string_view node) const { return file().node(node).url; }
  /// The name of the node that a URL points at.
  [[nodiscard]] std::string node_at(std::string_view address) const {
    for (const ctl::node_record& each : file().nodes) {
      if (each.url == http::split_url(address).origin) {
        return each.name;
      }
    }
    throw std::runtime_error("the URL is not one of this cluster's");
  }
  /// Of a new member each time, since one member may hold only a few sessions.
  [[nodiscard]] std::string member_token() const {
    return ctl::mint_member_token(file().member_secret, fmt::format("member {}", util::random_u64()));
  }

  /// As a publisher does: on 503 or silence, tries the next origin. It follows no redirect.
  [[nodiscard]] answer ask_origins(std::string_view verb, const std::string& target, std::string_view token,
                                   std::string_view body = {}, const std::string& headers = {}) const {
    const std::vector<std::string> origins = file().urls(ctl::process_role::origin);
    answer got;
    std::size_t turn = 0;
    eventually([&] {
      got = http(verb, origins[turn++ % origins.size()] + target, token, body, headers, 3000);
      return got.status != 0 && got.status != 503;
    });
    got.repeated = turn > 1;
    return got;
  }
  /// The same for a write that could undo an earlier one, and so may be redirected.
  [[nodiscard]] answer overwrite(std::string_view verb, const std::string& target, std::string_view token,
                                 std::string_view body = {}, const std::string& headers = {}) const {
    const answer got = ask_origins(verb, target, token, body, headers);
    return got.status == 307 ? ask_origins(verb, redirected(target, got), token, body, headers) : got;
  }

  void create_match(std::string_view match, std::string_view catalogue = small_catalogue) const {
    created_.emplace_back(match);
    write_by_name(match, "PUT", "", file().operator_token, catalogue);
  }
  void publish_segment(std::string_view match, segment_number number, std::string_view bytes,
                       millis own_time_ms = wall_ms()) const {
    write_by_name(match, "PUT", fmt::format("/segments/{}", number), file().publisher_token, bytes,
                  fmt::format("Touchline-Time: {}\r\n", own_time_ms));
  }
  void publish_events(std::string_view match, std::string_view lines) const {
    write_by_name(match, "POST", "/events", file().publisher_token, lines);
  }
  void end_match(std::string_view match) const {
    write_by_name(match, "POST", "/end", file().publisher_token, {});
  }

  /// The body of the 201. It waits for a new match to reach the edge.
  [[nodiscard]] util::json join(std::string_view edge, std::string_view match,
                                std::string_view choice = usual_choice) const {
    answer got;
    eventually([&] {
      got = http("POST", fmt::format("{}/v1/matches/{}/sessions", url(edge), match), member_token(), choice);
      return got.status != 404 && got.status != 503;
    });
    return insist(got).json();
  }

  /// A GET with the operator's token.
  [[nodiscard]] answer operate(std::string_view node, const std::string& target) const {
    return http("GET", url(node) + target, file().operator_token);
  }

 private:
  static local::local_cluster_options placed(local::local_cluster_options options,
                                             const std::filesystem::path& folder) {
    options.dir = folder;
    options.program = TOUCHLINE_PROGRAM;
    options.own_addresses = true;
    if (options.threads == 0) {
      const char* chosen = secure_getenv("TOUCHLINE_TEST_THREADS");
      options.threads = chosen != nullptr ? static_cast<std::uint32_t>(std::stoul(chosen)) : 1;
    }
    return options;
  }
  static answer insist(answer got) {
    if (got.status / 100 != 2) {
      throw std::runtime_error(fmt::format("the cluster answered {}: {}", got.status, got.body));
    }
    return got;
  }
  /// It may be redirected only if the name has been used before.
  void write_by_name(std::string_view match, std::string_view verb, std::string_view path,
                     std::string_view token, std::string_view body, const std::string& headers = {}) const {
    const std::string target = fmt::format("/v1/matches/{}{}", match, path);
    insist(std::ranges::count(created_, match) > 1 ? overwrite(verb, target, token, body, headers)
                                                   : ask_origins(verb, target, token, body, headers));
  }

  mutable std::vector<std::string> created_;
};

}  // namespace touchline::testing
