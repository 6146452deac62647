#include "origin/etcd/etcd_membership.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "io/port_probe.h"
#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/report_server.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

using util::json;

constexpr millis report_timeout_ms = 2000;
constexpr millis change_timeout_ms = 3000;
constexpr int checks_for_agreement = 40;
constexpr std::chrono::milliseconds check_gap{25};

std::string peer_url_of(const json& member) {
  return member.value("/peerURLs/0"_json_pointer, "");
}

bool refuses_connections(std::string_view url, millis timeout_ms) {
  return io::refuses_connections(io::split_endpoint(url.substr(url.rfind('/') + 1)),
                                 std::chrono::milliseconds(timeout_ms));
}

}  // namespace

etcd_membership::etcd_membership(const cluster::node_settings& settings)
    : client_{.tls = http::make_tls_client(settings.etcd.ca_file, settings.etcd.certificate_file,
                                           settings.etcd.key_file)},
      timings_(settings.roster) {
  for (const cluster::etcd_member_address& member : settings.etcd_members) {
    if (member.name == settings.name) {
      self_ = member;
    } else {
      others_.push_back(member);
    }
  }
  if (self_.name.empty()) {
    throw std::runtime_error(fmt::format("the settings list no etcd member called {}", settings.name));
  }
}

http::fetched etcd_membership::post(const std::string& url, std::string_view target, const json& body,
                                    millis timeout_ms) const {
  return http::fetch(
      url, {.verb = "POST", .target = target, .body = util::dump(body), .timeout_ms = timeout_ms}, client_);
}

member_report etcd_membership::probe(const cluster::etcd_member_address& other) const {
  // An etcd that has not had a quorum since it started answers on its peer port only.
  if (http::fetch(other.peer_url, {.target = "/version", .timeout_ms = timings_.member_probe_ms}, client_)
          .status != 0) {
    const json linearizable_read = json::parse(encode_transaction({.reads = {{.first = "probe"}}}, ""));
    const bool has_quorum =
        post(other.client_url, "/v3/kv/txn", linearizable_read, timings_.member_probe_ms).status == 200;
    return {other.name, has_quorum ? member_phase::working : member_phase::running};
  }
  if (!refuses_connections(other.peer_url, timings_.member_probe_ms)) {
    return {other.name, member_phase::silent};
  }
  const http::fetched answer =
      http::fetch(other.client_url, {.target = report_path, .timeout_ms = report_timeout_ms}, client_);
  return parse_report(answer.body).value_or(member_report{other.name, member_phase::stopped});
}

std::vector<member_report> etcd_membership::survey() const {
  std::vector<member_report> reports;
  for (const cluster::etcd_member_address& other : others_) {
    if (reports.emplace_back(probe(other)).phase == member_phase::working) {
      break;
    }
  }
  return reports;
}

std::optional<log_summary> etcd_membership::log_of(const std::string& url) const {
  const http::fetched answer = post(url, "/v3/maintenance/status", json::object(), change_timeout_ms);
  const json status = util::parse_json(answer.body).value_or(nullptr);
  log_summary log;
  const auto read = [&](const char* field, std::uint64_t& into) {
    return absl::SimpleAtoi(status.value(json::json_pointer(field), ""), &into);
  };
  const bool complete = status.is_object() && read("/header/cluster_id", log.etcd_cluster_id) &&
                        read("/raftTerm", log.last.term) && read("/raftIndex", log.last.index);
  return complete ? std::optional(log) : std::nullopt;
}

std::optional<json> etcd_membership::change(const std::string& url, const std::string& verb,
                                            const json& body) const {
  const auto answer = post(url, "/v3/cluster/member/" + verb, body, change_timeout_ms);
  const auto parsed = util::parse_json(answer.body);
  if (answer.status != 200 || !parsed || !parsed->contains("members")) {
    log::warn("etcd refused a membership call", {{"call", verb}, {"at", url}, {"cause", answer.body}});
    return std::nullopt;
  }
  return parsed->at("members");
}

/// etcd refuses to start if the member that it happens to ask has not yet heard of the change.
bool etcd_membership::known_to_all(const json& members) const {
  const auto ids = [](const json& list) {
    std::vector<std::string> sorted;
    for (const json& member : list) {
      sorted.push_back(member.value("ID", ""));
    }
    std::ranges::sort(sorted);
    return sorted;
  };
  return std::ranges::all_of(others_, [&](const cluster::etcd_member_address& other) {
    const auto theirs = change(other.client_url, "list", json::object());
    return !theirs || ids(*theirs) == ids(members);
  });
}

std::optional<std::string> etcd_membership::enrol_again(const std::string& url) const {
  const auto before = change(url, "list", json::object());
  if (!before) {
    return std::nullopt;
  }
  for (const json& member : *before) {
    if (peer_url_of(member) == self_.peer_url && !change(url, "remove", {{"ID", member.value("ID", "")}})) {
      return std::nullopt;
    }
  }
  const auto after = change(url, "add", {{"peerURLs", json::array({self_.peer_url})}});
  if (!after) {
    return std::nullopt;
  }
  for (int check = 0; check < checks_for_agreement && !known_to_all(*after); ++check) {
    std::this_thread::sleep_for(check_gap);
  }
  std::vector<std::string> listed;
  for (const json& member : *after) {
    const std::string peer_url = peer_url_of(member);
    const std::string name =
        peer_url == self_.peer_url ? self_.name : member.value("name", member.value("ID", ""));
    listed.push_back(fmt::format("{}={}", name, peer_url));
  }
  return fmt::to_string(fmt::join(listed, ","));
}

}  // namespace touchline::origin
