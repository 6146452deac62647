#include "origin/etcd/etcd_membership.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <chrono>

#include "io/port_probe.h"
#include "origin/etcd/etcd_wire.h"
#include "origin/etcd/report_server.h"

namespace touchline::origin {
namespace {

using util::json;

constexpr millis report_timeout_ms = 2000;

bool refuses_connections(std::string_view url, millis timeout_ms) {
  return io::refuses_connections(io::split_endpoint(url.substr(url.rfind('/') + 1)),
                                 std::chrono::milliseconds(timeout_ms));
}

std::set<std::uint64_t> ids_in(const std::string& listing) {
  std::set<std::uint64_t> ids;
  for (const json& member : util::parse_json(listing).value_or(nullptr)) {
    if (member.is_object()) {
      ids.insert(member.value("id", std::uint64_t{0}));
    }
  }
  return ids;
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
  if (const cluster::node_entry* origin = origin_beside(settings.roster, settings.name)) {
    own_origin_ = origin->name();
  }
}

bool etcd_membership::follow(const cluster::cluster_map& map) {
  std::optional<wanted_members> wanted = own_origin_.empty() ? std::nullopt : members_in(map, own_origin_);
  if (!wanted) {
    return false;
  }
  by_map_ = *std::move(wanted);
  others_ = by_map_.all();
  std::erase_if(others_,
                [this](const cluster::etcd_member_address& member) { return member.name == self_.name; });
  if (map.origin_rtt_ms() > timings_.rtt_ms) {
    timings_ = cluster::origin_timings(map);
  }
  return true;
}

bool etcd_membership::follow_saved(const cluster::node_settings& settings) {
  const std::optional<cluster::cluster_map> saved =
      saved_origins(settings.data_dir.parent_path() / own_origin_);
  if (!saved) {
    return true;
  }
  follow(*saved);
  const cluster::node_entry* own = origin_beside(*saved, self_.name);
  return own == nullptr || own->state() != cluster::removed;
}

http::fetched etcd_membership::post(const std::string& url, std::string_view target, const json& body,
                                    millis timeout_ms) const {
  return http::fetch(
      url, {.verb = "POST", .target = target, .body = util::dump(body), .timeout_ms = timeout_ms}, client_);
}

outcome etcd_membership::run(const std::string& url, const transaction& work, const std::string& prefix,
                             millis timeout_ms) const {
  return decode_outcome(
      http::fetch(url, transaction_request(encode_transaction(work, prefix), timeout_ms), client_).body,
      prefix);
}

std::vector<std::string> etcd_membership::voters_in(const std::string& listing) const {
  member_list known = others_;
  known.push_back(self_);
  std::vector<std::string> voters;
  for (const listed_member& member : read_members(util::parse_json(listing).value_or(nullptr))) {
    if (!member.learner) {
      const auto found = std::ranges::find(known, member.peer_url, &cluster::etcd_member_address::peer_url);
      voters.push_back(found == known.end() ? member.peer_url : found->name);
    }
  }
  return voters;
}

member_report etcd_membership::probe(const cluster::etcd_member_address& other) const {
  // An etcd that has not had a quorum since it started answers on its peer port only.
  if (const http::fetched listing = http::fetch(
          other.peer_url, {.target = "/members", .timeout_ms = timings_.member_probe_ms}, client_);
      listing.status != 0) {
    const bool has_quorum =
        run(other.client_url, {.reads = {{.first = "probe"}}}, "", timings_.member_probe_ms).answered();
    return {.name = other.name,
            .phase = has_quorum ? member_phase::working : member_phase::running,
            .voters = voters_in(listing.body),
            .member_ids = ids_in(listing.body)};
  }
  if (!refuses_connections(other.peer_url, timings_.member_probe_ms)) {
    return {other.name, member_phase::silent};
  }
  const http::fetched answer =
      http::fetch(other.client_url, {.target = report_path, .timeout_ms = report_timeout_ms}, client_);
  return parse_report(answer.body).value_or(member_report{other.name, member_phase::stopped});
}

std::vector<member_report> etcd_membership::survey() {
  std::vector<member_report> reports;
  for (const cluster::etcd_member_address& other : others_) {
    member_report& report = reports.emplace_back(probe(other));
    report.learner = is_learner(other.name);
    if (report.phase == member_phase::running) {
      const auto now = std::chrono::steady_clock::now();
      report.running_ms =
          (now - running_since_.try_emplace(other.name, now).first->second) / std::chrono::milliseconds(1);
    } else {
      running_since_.erase(other.name);
    }
    if (report.phase == member_phase::working) {
      break;
    }
  }
  return reports;
}

std::optional<log_summary> etcd_membership::log_of(const std::string& url) const {
  const http::fetched answer = http::fetch(url, status_request(), client_);
  const json status = util::parse_json(answer.body).value_or(nullptr);
  log_summary log;
  const auto read = [&](const char* field, std::uint64_t& into) {
    return absl::SimpleAtoi(status.value(json::json_pointer(field), ""), &into);
  };
  const bool complete = status.is_object() && read("/header/cluster_id", log.etcd_cluster_id) &&
                        read("/raftTerm", log.last.term) && read("/raftIndex", log.last.index);
  return complete ? std::optional(log) : std::nullopt;
}

}  // namespace touchline::origin
