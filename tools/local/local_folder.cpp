#include "local/local_folder.h"

#include <fmt/format.h>

#include "ctl/cluster_layout.h"
#include "ctl/site_plane.h"
#include "local/balancer.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::local {
namespace {

/// Hands out 127.0.0.1, or consecutive addresses from a random place in loopback.
class address_source {
 public:
  explicit address_source(bool distinct) : distinct_(distinct) {}

  std::string next() {
    constexpr std::uint64_t per_block = 250;
    const std::uint64_t index = first_ + count_++;
    return distinct_ ? fmt::format("127.{}.{}.{}", network_, index / per_block, 1 + index % per_block)
                     : "127.0.0.1";
  }

 private:
  bool distinct_;
  std::uint64_t network_ = 1 + util::random_u64() % 199;
  std::uint64_t first_ = util::random_u64() % 50000;
  std::uint64_t count_ = 0;
};

cluster::settings_file plan(const local_cluster_options& options, const std::filesystem::path& path) {
  constexpr std::uint32_t default_sites = 3;
  constexpr std::uint32_t default_machines = 2;
  cluster::settings_file file{.capacity = options.capacity,
                              .threads = options.threads,
                              .link_mbit_s = options.link_mbit_s,
                              .https = options.https,
                              .certificate_file = options.certificate_file,
                              .key_file = options.key_file,
                              .ca_file = options.ca_file,
                              .emulate_distance = options.emulate_distance,
                              .origin_rtt_ms = options.origin_rtt_ms,
                              .sign_in = options.sign_in,
                              .geo = options.geo,
                              .etcd = options.etcd,
                              .path = path};
  ctl::cluster_layout nodes(file, options.first_port, false);
  address_source addresses(options.own_addresses);
  const std::uint32_t machines = options.machines == 0 ? default_machines : options.machines;
  for (const ctl::point& place : ctl::scatter_sites(options.sites == 0 ? default_sites : options.sites,
                                                    options.seed, options.min_rtt_ms, options.max_rtt_ms)) {
    const std::string site = fmt::format("s{}", file.sites.size());
    nodes.add_site(site, place.x, place.y);
    file.sites.back().link_mbit_s = options.site_link_mbit_s;
    for (std::uint32_t machine = 0; machine < machines; ++machine) {
      nodes.add_edge(site, addresses.next());
    }
  }
  for (const std::string& url : options.cdn_urls) {
    file.cdns.push_back({url, options.cdn_carries});
  }
  // With a core set aside for each edge, each keeps to its own. Edges that share cores do better unpinned.
  file.pin_edges = file.nodes.size() == options.cores.size() && options.threads <= 1;
  for (std::uint32_t origin = 0; origin < options.origins; ++origin) {
    nodes.add_origin(addresses.next(),
                     options.regions == 0 ? "" : fmt::format("r{}", origin % options.regions));
  }
  file.shared_url =
      options.shared_url.empty() && options.own_balancer ? balancer_url(file) : options.shared_url;
  for (std::uint16_t port = file.nodes.back().peer_port; cluster::node_section & node : file.nodes) {
    node.agent_port = options.agent_ports && node.role == cluster::process_role::edge ? ++port : 0;
  }
  return file;
}

cluster::settings_file reopen(const local_cluster_options& options, const std::filesystem::path& path) {
  cluster::settings_file file = cluster::read_settings_file(path);
  const auto machines = std::ranges::count(file.nodes, file.sites.front().name, &cluster::node_section::site);
  if ((options.sites != 0 && options.sites != file.sites.size()) ||
      (options.machines != 0 && options.machines != machines)) {
    throw std::runtime_error(
        fmt::format("{} holds a cluster of {} sites of {} machines; leave out --sites and --machines, or use "
                    "another folder",
                    path.parent_path().string(), file.sites.size(), machines));
  }
  const std::string before = to_toml(file);
  file.capacity = options.capacity == 0 ? file.capacity : options.capacity;
  file.threads = options.threads == 0 ? file.threads : options.threads;
  if (const std::string after = to_toml(file); after != before) {
    util::write_file(path.string() + ".old", util::read_file(path));  // it may hold the operator's comments
    util::write_file(path, after);
  }
  return file;
}

std::filesystem::path made(const std::filesystem::path& dir) {
  std::filesystem::create_directories(dir / "logs");
  return std::filesystem::absolute(dir);
}

}  // namespace

local_folder::local_folder(const local_cluster_options& options)
    : dir_(made(options.dir)),
      lock_(
          dir_, {},
          fmt::format("a cluster is already running in {}; stop it, or use another folder", dir_.string())) {
  const std::filesystem::path path = (dir_ / cluster::settings_file_name).lexically_normal();
  if (std::filesystem::exists(path)) {
    settings_ = reopen(options, path);
  } else {
    settings_ = plan(options, path);
    ctl::create_cluster(settings_);
  }
  std::filesystem::remove(cluster_json());  // its presence says that the cluster is up
}

}  // namespace touchline::local
