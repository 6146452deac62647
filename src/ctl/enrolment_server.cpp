#include "ctl/enrolment_server.h"

#include <fmt/format.h>

#include "cluster/config/host_certificates.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/keys.h"
#include "cluster/config/removed_nodes.h"
#include "cluster/config/settings_edits.h"
#include "ctl/cluster_layout.h"
#include "ctl/host_plan.h"
#include "ctl/joining_names.h"
#include "ctl/maintenance.h"
#include "ctl/operator_client.h"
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

std::string open_secret(const fs::path& settings) {
  const util::file_lock lock = cluster::lock_keys(settings);
  const fs::path file = settings.parent_path() / "enrolled/secret";
  fs::create_directories(file.parent_path());
  fs::create_directories(cluster::host_keys_folder({.path = settings}));  // `up` makes none
  if (!fs::exists(file)) {
    util::write_file(file, util::random_bytes(32));
  }
  return util::read_file(file);
}

fs::path keys_of(const fs::path& settings, const std::string& host) {
  return cluster::host_keys_folder({.path = settings}) / fs::path(host).filename() / "keys";
}

/// It changes whenever that folder is written, since this file is written last.
std::int64_t version_of(const fs::path& keys) {
  return fs::last_write_time(cluster::secrets_file::path_in(keys)).time_since_epoch().count();
}

/// Settings keep even their removed nodes, so those that lack one are an older copy.
void require_listed(const cluster::settings_file& file, const std::string& node) {
  if (std::ranges::count(file.nodes, node, &cluster::node_section::name) == 0) {
    throw std::invalid_argument(fmt::format(
        "its settings lack {}; run 'touchline enrol' in the newest copy of the cluster's folder", node));
  }
}

/// The settings are read last, since a join adds to them first.
cluster::settings_file require_newest_settings(const cluster_file& known, const fs::path& settings) {
  const util::json map = read_promptly(origins_of(known), "/v1/cluster");
  cluster::settings_file file = cluster::read_settings_file(settings);
  for (const util::json& node : map.at("nodes")) {
    require_listed(file, node.at("name"));
  }
  return file;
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
  // Firewalls and shared URLs expect the ports of the host's last edge, which has been removed.
  const auto last =
      std::find_if(file.nodes.rbegin() + 1, file.nodes.rend(), [&](const cluster::node_section& node) {
        return node.host == host && node.role == process_role::edge;
      });
  if (last != file.nodes.rend()) {
    std::swap(last->port, file.nodes.back().port);
    std::swap(last->peer_port, file.nodes.back().peer_port);
    text = cluster::with_ports(text, file.nodes.rend() - last - 1, last->port, last->peer_port);
  }
  text += to_toml(file.nodes.back());
  file = cluster::parse_settings_file(text, path);
  require_own_names(file);
  cluster::issue_host_certificates(file);
  fs::create_directories(file.resolve("enrolled"));
  util::write_file(owner_file(file, file.nodes.back()), owner);
  util::write_file(path, text);
  return file;
}

/// The operator may be in the middle of other changes to the settings.
cluster::cluster_map with_additions(const cluster::cluster_map& present, cluster::cluster_map listed) {
  const auto keep = [](const auto& known, auto& entries) {
    for (int place = 0; place < std::min(known.size(), entries.size()); ++place) {
      if (entries[place].name() == known[place].name()) {  // the origins refuse any other order
        entries[place] = known[place];
      }
    }
  };
  keep(present.sites(), *listed.mutable_sites());
  keep(present.nodes(), *listed.mutable_nodes());
  listed.set_origin_rtt_ms(present.origin_rtt_ms());
  return listed;
}

}  // namespace

enrolment_server::enrolment_server(io::loop& loop, const std::string& listen, fs::path cluster_json,
                                   std::function<void()> after_removal)
    : cluster_json_(std::move(cluster_json)),
      after_removal_(std::move(after_removal)),
      settings_(read_cluster_file(cluster_json_).settings_file),
      secret_(open_secret(settings_)),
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
  const auto under = [&](const std::string& secret) -> std::optional<answer> {
    const enrolment_token token = enrolment_token::with_claims(secret, claims);
    const std::optional<std::string> asked = token.for_request().open(sealed);
    if (asked && path == "/join" && !token.claim("site").empty()) {
      return join(token, util::json::parse(*asked));
    }
    if (asked && path == "/renew" && !token.claim("edge").empty()) {
      return renew(token, util::json::parse(*asked));
    }
    if (asked && path == "/leave" && !token.claim("edge").empty()) {
      return leave(token.claim("edge"), util::json::parse(*asked));
    }
    return std::nullopt;
  };
  if (std::optional<answer> given = under(secret_)) {
    return *given;
  }
  if (std::optional<answer> given = under(read_cluster_file(cluster_json_).operator_token)) {
    return *given;  // also to an edge that joined under 0.6.0
  }
  return {403, "the token is wrong, has expired, or is older than the operator's token"};
} catch (const std::invalid_argument& cause) {
  return {409, cause.what()};
} catch (const std::exception& cause) {
  return {503, cause.what()};
}

enrolment_server::answer enrolment_server::join(const enrolment_token& token, const util::json& asked) {
  // It throws for a key that no answer could be sealed to.
  util::shared_secret(util::random_bytes(32),
                      util::from_hex(asked.at("public_key").get<std::string>()).value_or(""));
  const std::scoped_lock alone(changing_);
  const cluster_file known = read_cluster_file(cluster_json_);
  const util::file_lock lock = cluster::lock_keys(settings_);
  maintenance running(known, {});
  const cluster::cluster_map present = running.roster();
  const cluster::settings_file before = require_newest_settings(known, settings_);
  require_newest_keys(known, cluster::secrets_file::read(before.resolve(before.keys_dir)).generation());
  note_removed_nodes(known);
  const cluster::settings_file file = settings_with_edge(settings_, token.claim("site"), asked);
  const cluster::node_section& edge =
      *std::ranges::find(file.nodes.rbegin(), file.nodes.rend(), asked.at("host").get<std::string>(),
                         &cluster::node_section::host);
  cluster::write_host_keys(file, edge.host);
  record_new_nodes(file, cluster_json_);
  running.publish(with_additions(present, cluster::roster_of(file)));
  log::info("edge joined", {{"name", edge.name}, {"host", edge.host}});
  return files_for(file, edge, token);
}

enrolment_server::answer enrolment_server::renew(const enrolment_token& token, const util::json& asked) {
  if (!asked.contains("version")) {  // the host is starting
    const cluster_file known = read_cluster_file(cluster_json_);
    try {
      require_newest_settings(known, settings_);
    } catch (const no_answer&) {
      log::warn("no origin answers, so this folder's settings are taken to be the newest");
    }
    const std::unique_lock alone(changing_, std::try_to_lock);
    if (alone) {  // or else a join or a departure is about to do this
      note_removed_nodes(known);
    }
  } else if (asked.at("version") == version_of(keys_of(settings_, asked.at("host")))) {
    return {};
  }
  const cluster::settings_file file = cluster::read_settings_file(settings_);
  require_listed(file, token.claim("edge"));
  const std::vector<cluster::node_section> nodes = cluster::nodes_in_service(file);
  const auto edge = std::ranges::find(nodes, token.claim("edge"), &cluster::node_section::name);
  return edge == nodes.end() ? answer{410, token.claim("edge") + " has been removed for good"}
                             : files_for(file, *edge, token);
}

enrolment_server::answer enrolment_server::files_for(const cluster::settings_file& file,
                                                     const cluster::node_section& edge,
                                                     const enrolment_token& token) const {
  const fs::path keys = keys_of(settings_, edge.host);
  util::json given{{"edge", edge.name},
                   {"token", enrolment_token::of_edge(secret_, edge.name).text()},
                   {"version", version_of(keys)},
                   {"settings", util::read_file(settings_)}};
  for (const fs::path& each : fs::directory_iterator(keys)) {
    given["keys"][each.filename().string()] = util::to_hex(util::read_file(each));
  }
  const std::string private_key = util::random_bytes(32);
  const std::string agreed =
      util::shared_secret(private_key, util::from_hex(util::read_file(owner_file(file, edge))).value_or(""));
  return {200, util::public_key_of(private_key) + token.for_answer(agreed).seal(util::dump(given))};
}

enrolment_server::answer enrolment_server::leave(const std::string& edge, const util::json& asked) {
  maintenance running(read_cluster_file(cluster_json_), {});
  if (!asked.value("force", false) && std::ranges::count(running.machines_in_state("removed"), edge) == 0) {
    if (const std::uint64_t viewers = running.drain({edge}, maintenance::silent_machines::left);
        viewers > 0) {
      return {200, util::dump({{"viewers", viewers}})};
    }
  }
  const std::scoped_lock alone(changing_);
  maintenance(read_cluster_file(cluster_json_), {.for_viewers_ms = 0}).remove({edge});
  after_removal_();
  log::info("edge left", {{"name", edge}});
  return {};
}

}  // namespace touchline::ctl
