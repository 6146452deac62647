#include "ctl/enrolment_server.h"

#include <fmt/format.h>

#include "cluster/config/host_certificates.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/keys.h"
#include "cluster/config/removed_nodes.h"
#include "ctl/cluster_layout.h"
#include "ctl/host_plan.h"
#include "ctl/joining_names.h"
#include "ctl/maintenance.h"
#include "ctl/rotation_checks.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::ctl {
namespace {

namespace fs = std::filesystem;

/// Each edge that is leaving holds one while it drains.
constexpr std::size_t threads = 64;
constexpr millis hold_timeout_ms = 900'000;

/// It holds the public key of the host that the edge was made for.
fs::path owner_file(const cluster::settings_file& file, const cluster::node_section& edge) {
  return fs::path(file.resolve("enrolled")) / (edge.name + "@" + edge.host);
}

/// Appends an edge to the settings, unless this host's newest is the asker's already.
cluster::settings_file settings_with_edge(const fs::path& path, const std::string& site,
                                          const util::json& asked) {
  const std::string host = asked.at("host");
  const std::string owner = asked.at("public_key");
  std::string text = util::read_file(path);
  cluster::settings_file file = cluster::parse_settings_file(text, path);
  if (std::ranges::count(file.sites, site, &cluster::site_section::name) == 0) {
    throw std::invalid_argument(fmt::format("the cluster has no site '{}'", site));
  }
  bool has_edge = false;
  for (const cluster::node_section& node : cluster::nodes_in_service(file)) {
    if (node.host == host) {
      if (!fs::exists(owner_file(file, node)) || util::read_file(owner_file(file, node)) != owner) {
        throw std::invalid_argument(fmt::format(
            "{} already runs {}; if that is gone, run 'touchline remove {}'", host, node.name, node.name));
      }
      has_edge = true;
    }
  }
  if (has_edge) {
    return file;
  }
  apply_plan({.sites = {{site, {host}}}}, file);
  if (file.nodes.back().host != host) {
    throw std::invalid_argument(fmt::format("give the host as {}", file.nodes.back().host));
  }
  file.nodes.back().public_url = asked.at("public_url");
  text += to_toml(file.nodes.back());
  file = cluster::parse_settings_file(text, path);
  require_own_names(file);
  cluster::issue_host_certificates(file);
  fs::create_directories(file.resolve("enrolled"));
  util::write_file(owner_file(file, file.nodes.back()), owner);
  util::write_file(path, text);
  return file;
}

}  // namespace

enrolment_server::enrolment_server(io::loop& loop, const std::string& listen, fs::path cluster_json)
    : cluster_json_(std::move(cluster_json)),
      server_(loop, {.listen = listen, .hold_timeout_ms = hold_timeout_ms},
              std::bind_front(&enrolment_server::handle, this)),
      workers_(loop, threads, "enrolment") {}

void enrolment_server::handle(const http::request& request, const http::response_handle& reply) {
  const auto result = std::make_shared<answer>();
  workers_.run(
      [this, result, path = std::string(request.path), claims = std::string(request.header(claims_header)),
       sealed = std::string(request.body)] { *result = respond(path, claims, sealed); },
      [result, reply] {
        if (result->status >= 400) {
          log::warn("enrolment refused", {{"cause", result->body}});
          reply.problem(result->status, result->body);
        } else {
          reply.respond({.content_type = "application/octet-stream", .body = result->body});
        }
      });
}

enrolment_server::answer enrolment_server::respond(const std::string& path, const std::string& claims,
                                                   const std::string& sealed) try {
  const enrolment_token token =
      enrolment_token::with_claims(read_cluster_file(cluster_json_).operator_token, claims);
  const std::optional<std::string> asked = token.for_request().open(sealed);
  if (asked && path == "/join" && !token.claim("site").empty()) {
    return join(token, util::json::parse(*asked));
  }
  if (asked && path == "/leave" && !token.claim("edge").empty()) {
    return leave(token.claim("edge"));
  }
  return {403, "the token is wrong, has expired, or is older than the operator's token"};
} catch (const std::invalid_argument& cause) {
  return {409, cause.what()};
} catch (const std::exception& cause) {
  return {503, cause.what()};
}

enrolment_server::answer enrolment_server::join(const enrolment_token& token, const util::json& asked) {
  const std::string site = token.claim("site");
  const std::string private_key = util::random_bytes(32);
  const std::string agreed = util::shared_secret(
      private_key, util::from_hex(asked.at("public_key").get<std::string>()).value_or(""));
  const std::scoped_lock alone(changing_);
  const cluster_file known = read_cluster_file(cluster_json_);
  const util::file_lock lock = cluster::lock_keys(known.settings_file);
  maintenance running(known, {});
  fs::create_directories(cluster::host_keys_folder({.path = known.settings_file}));  // `up` makes none
  note_removed_nodes(known);
  const cluster::settings_file file = settings_with_edge(known.settings_file, site, asked);
  const cluster::node_section& edge =
      *std::ranges::find(file.nodes.rbegin(), file.nodes.rend(), asked.at("host").get<std::string>(),
                         &cluster::node_section::host);
  cluster::write_host_keys(file, edge.host);
  record_addresses(file, cluster_json_);
  running.publish(cluster::roster_of(file));

  util::json given{{"edge", edge.name},
                   {"token", enrolment_token::to_leave(known.operator_token, edge.name).text()},
                   {"settings", util::read_file(known.settings_file)}};
  for (const fs::path& each : fs::directory_iterator(cluster::host_keys_folder(file) / edge.host / "keys")) {
    given["keys"][each.filename().string()] = util::to_hex(util::read_file(each));
  }
  log::info("edge joined", {{"name", edge.name}, {"host", edge.host}});
  return {200, util::public_key_of(private_key) + token.for_answer(agreed).seal(util::dump(given))};
}

enrolment_server::answer enrolment_server::leave(const std::string& edge) {
  maintenance running(read_cluster_file(cluster_json_), {});
  if (std::ranges::count(running.machines_in_state("removed"), edge) == 0) {
    running.drain({edge}, maintenance::silent_machines::left);
  }
  const std::scoped_lock alone(changing_);
  maintenance(read_cluster_file(cluster_json_), {.for_viewers_ms = 0}).remove({edge});
  log::info("edge left", {{"name", edge}});
  return {};
}

}  // namespace touchline::ctl
