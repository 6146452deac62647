#include <fmt/format.h>

#include <set>
#include <span>

#include "cluster/config/host_certificates.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/keys.h"
#include "cluster/config/settings_edits.h"
#include "ctl/cluster_layout.h"
#include "ctl/host_plan.h"
#include "ctl/public_host.h"
#include "main/command.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct init_options {
  std::filesystem::path dir;
  ctl::host_plan plan;
  cluster::settings_file file;
  std::vector<std::string> named_sites;
  std::uint32_t numbered_sites = 0;
  std::vector<std::string> hosts;
  std::pair<double, double> rtt_ms{10, 80};
  std::optional<double> link_mbit_s;
  bool add = false;
  bool again = false;
  bool shared_hosts = false;
  bool plain_http = false;
};

ctl::host_plan complete_plan(const init_options& options) {
  ctl::host_plan plan = options.plan;
  std::tie(plan.min_rtt_ms, plan.max_rtt_ms) = options.rtt_ms;
  plan.sites = ctl::assign_hosts(options.numbered_sites, options.hosts);
  for (const std::string& text : options.named_sites) {
    plan.sites.push_back(ctl::parse_site_plan(text));
  }
  if (plan.sites.empty() && (!options.add || plan.origins.empty())) {
    throw std::runtime_error("name the sites with --site, or with --sites and --hosts");
  }
  if (!options.add && plan.origins.size() != 3 && plan.origins.size() != 5) {
    throw std::runtime_error(
        "give --origins three or five hosts; to try things out, one host may be named three times");
  }
  return plan;
}

void check_spread(const init_options& options, const cluster::settings_file& file) {
  if (!options.shared_hosts) {
    ctl::check_host_spread(file);
  }
}

/// An edge that has to estimate its link's rate can admit too many.
void require_link_rate(const cluster::settings_file& file) {
  std::vector<std::string> hosts;
  hosts.reserve(file.nodes.size() + 1);
  for (const cluster::node_section& node : file.nodes) {
    hosts.push_back(node.host);
  }
  if (const std::size_t scheme = file.shared_url.find("//"); scheme != std::string::npos) {
    const std::string rest = file.shared_url.substr(scheme + 2);
    hosts.push_back(rest.substr(0, rest.find_first_of(":/")));
  }
  if (const auto reached = std::ranges::find_if(hosts, ctl::looks_public); reached != hosts.end()) {
    throw std::runtime_error(
        fmt::format("viewers can reach {}, so give --link-mbit-s, which is what one edge's link carries to "
                    "them. Give 0 if "
                    "you will state link_mbit_s for each site or node in the settings",
                    *reached));
  }
}

/// Every interface, unless all hosts are loopback. Only a socket for IPv6 takes both families.
std::string default_listen(const cluster::settings_file& file) {
  if (std::ranges::all_of(file.nodes, cluster::is_loopback, &cluster::node_section::host)) {
    return "";
  }
  const auto is_ipv6 = [](const std::string& host) { return host.find(':') != std::string::npos; };
  return std::ranges::any_of(file.nodes, is_ipv6, &cluster::node_section::host) ? "::" : "0.0.0.0";
}

cluster::settings_file create(const init_options& options, const ctl::host_plan& plan,
                              const std::filesystem::path& path) {
  cluster::settings_file file = options.file;
  file.path = path;
  ctl::apply_plan(plan, file);
  check_spread(options, file);
  if (!options.link_mbit_s) {
    require_link_rate(file);
  }
  file.link_mbit_s = options.link_mbit_s.value_or(0);
  if (file.listen.empty()) {
    file.listen = default_listen(file);
  }
  file.https = !options.plain_http && !file.listen.empty() && !cluster::is_loopback(file.listen) &&
               file.certificate_file.empty();
  std::filesystem::create_directories(options.dir);
  const util::file_lock lock(
      options.dir, {}, fmt::format("{} exists, and is in use; use another --dir", options.dir.string()));
  if (!std::filesystem::exists(path)) {
    ctl::create_cluster(file);
  } else if (std::filesystem::exists(options.dir / "cluster.json") ||
             util::read_file(path) != to_toml(file)) {
    throw std::runtime_error(
        fmt::format("{} exists; use --add to add to it, or another --dir", path.string()));
  }
  return file;
}

/// Whether the nodes that have been appended to `before` are on the same hosts and sites as an earlier
/// addition. Those follow the first three origins.
bool repeats_an_addition(const cluster::settings_file& before, const cluster::settings_file& after) {
  constexpr int first_origins = 3;
  auto added = before.nodes.begin();
  for (int origins = 0;
       added != before.nodes.end() && (origins < first_origins || added->role == cluster::process_role::etcd);
       ++added) {
    origins += added->role == cluster::process_role::origin ? 1 : 0;
  }
  const auto place = [](const cluster::node_section& node) {
    return std::tie(node.role, node.site, node.region, node.host, node.removed);
  };
  return !std::ranges::search(std::span(added, before.nodes.end()),
                              std::span(after.nodes).subspan(before.nodes.size()), {}, place, place)
              .empty();
}

/// Appends, so that the operator's own edits and comments stay as they are.
cluster::settings_file extend(const init_options& options, const ctl::host_plan& plan,
                              const std::filesystem::path& path) {
  std::string text = util::read_file(path);
  cluster::settings_file before = cluster::parse_settings_file(text, path);
  cluster::settings_file file = before;
  ctl::apply_plan(plan, file);
  if (!options.again && repeats_an_addition(before, file)) {
    fmt::print("These machines have been added already. To put more on the same hosts, add --again.\n");
    return before;
  }
  check_spread(options, file);
  for (std::size_t i = before.sites.size(); i < file.sites.size(); ++i) {
    text += to_toml(file.sites[i]);
  }
  for (std::size_t i = before.nodes.size(); i < file.nodes.size(); ++i) {
    text += to_toml(file.nodes[i]);
  }
  if (options.file.origin_rtt_ms != 0) {
    text = cluster::with_origin_rtt(text, options.file.origin_rtt_ms);
  }
  file = cluster::parse_settings_file(text, path);
  if (!plan.origins.empty() && !cluster::fit_etcd_certificate(file)) {
    throw std::runtime_error(
        "etcd's certificate cannot name a new host, since the key of its authority was not kept. Replace the "
        "authority once, from 'touchline rotate etcd start' to 'finish', and run this again");
  }
  cluster::issue_host_certificates(file);
  util::write_file(path, text);
  return file;
}

cluster::settings_file write_folder(const init_options& options, const ctl::host_plan& plan,
                                    const std::filesystem::path& path) {
  cluster::settings_file file = options.add ? cluster::settings_file() : create(options, plan, path);
  const util::file_lock lock = cluster::lock_keys(path);
  if (options.add) {
    file = extend(options, plan, path);
  }
  cluster::write_host_keys(file);
  ctl::record_cluster(file, options.dir / "cluster.json");
  return file;
}

int run(const init_options& options) {
  const ctl::host_plan plan = complete_plan(options);
  const auto path = std::filesystem::absolute(options.dir / cluster::settings_file_name).lexically_normal();
  const cluster::settings_file file = write_folder(options, plan, path);

  std::set<std::string> hosts;
  std::vector<std::string> origins;
  for (const cluster::node_section& node : file.nodes) {
    hosts.insert(node.host);
    if (node.role == cluster::process_role::origin && !node.removed) {
      origins.push_back(node.name);
    }
  }
  const bool adds_origins = options.add && !plan.origins.empty();
  if (adds_origins) {
    fmt::print("{} now has {} origins: {}.\n", path.string(), origins.size(), fmt::join(origins, ", "));
  }
  if (!plan.sites.empty()) {
    fmt::print("{} describes {} sites and {} processes on {} hosts.\n", path.string(), file.sites.size(),
               file.nodes.size(), hosts.size());
  }
  if (!options.named_sites.empty() &&
      !std::ranges::all_of(plan.sites, [](const auto& site) { return site.place.has_value(); })) {
    fmt::print("New sites without @X,Y were placed at random. Set their x and y before the first start.\n");
  }
  if (!options.add && !options.link_mbit_s && !default_listen(file).empty()) {
    fmt::print("Set link_mbit_s before viewers come. Edges that must estimate it can admit too many.\n");
  }
  fmt::print(
      "Copy {} and hosts/HOST/keys to each {}host, and run there:\n  touchline start --settings {} --host "
      "HOST\n",
      cluster::settings_file_name, options.add ? "new " : "", cluster::settings_file_name);
  if (options.add) {
    fmt::print("Then tell the running cluster with 'touchline add'.\n");
  }
  if (adds_origins && origins.size() % 2 == 0) {
    fmt::print("{} origins survive no more losses than {} do, so then add another, or remove one.\n",
               origins.size(), origins.size() - 1);
  }
  return 0;
}

void declare_new_cluster_options(CLI::App& app, init_options& options, CLI::Option* add) {
  cluster::settings_file& file = options.file;
  for (CLI::Option* option : {
           app.add_option("--etcd", file.etcd.endpoints, "URLs of an existing etcd")->delimiter(','),
           app.add_option("--capacity", file.capacity, "Viewers that one edge admits (what its cores allow)"),
           app.add_option("--threads", file.threads, "Threads of one edge (its share of the host's cores)"),
           app.add_option("--link-mbit-s", options.link_mbit_s,
                          "What one edge's link carries to viewers. Public hosts require it"),
           app.add_option("--burst-mbit-s", file.burst_mbit_s,
                          "Caps the pace of an edge's responses (it finds its own)"),
           app.add_option(
               "--data-dir", file.data_dir,
               "Where hosts store data, if they do not run the service (data, beside the settings)"),
           app.add_option("--listen", file.listen,
                          "The address to listen on (every interface, unless all hosts are loopback)"),
           app.add_option("--shared-url", file.shared_url, "A URL that leads to any ready edge"),
           app.add_option("--certificate", file.certificate_file,
                          "The hosts' path of a PEM chain, for HTTPS"),
           app.add_option("--key", file.key_file, "The hosts' path of its private key"),
           app.add_option("--ca", file.ca_file, "Its authority, if the system does not know it"),
           app.add_flag("--plain-http", options.plain_http,
                        "No HTTPS, for nodes behind a proxy that ends TLS (HTTPS unless on loopback)"),
           app.add_flag("--emulate-distance", file.emulate_distance,
                        "Delay messages between sites, to rehearse"),
       }) {
    option->excludes(add);
  }
}

action declare_init(CLI::App& app) {
  auto options = std::make_shared<init_options>();
  app.add_option("--dir", options->dir, "Where touchline.toml, keys/, hosts/ and cluster.json go")
      ->required();
  app.add_option("--origins", options->plan.origins,
                 "Three or five origin hosts, or those to add. Each is HOST or REGION=HOST")
      ->delimiter(',');
  app.add_option("--origin-rtt-ms", options->file.origin_rtt_ms,
                 "The longest round trip between origins, if over 20 ms");
  app.add_option("--site", options->named_sites,
                 "NAME=HOST[,HOST...][@X,Y]; distance on the plane is round trip in ms");
  CLI::Option* sites =
      app.add_option("--sites", options->numbered_sites, "Or this many sites, s0 upward, over --hosts")
          ->check(CLI::Range(1, 200));
  sites->needs(
      app.add_option("--hosts", options->hosts, "The hosts of those sites")->delimiter(',')->needs(sites));
  app.add_option("--machines", options->plan.machines, "Edges in each site (one on each of its hosts)")
      ->check(CLI::Range(1, 200));
  app.add_option("--port", options->plan.first_port,
                 "A host's nodes take two ports each, from this one up (8100)")
      ->check(CLI::Range(1, 65535));
  app.add_option("--seed", options->plan.seed, "Places the sites that have no @X,Y (1)");
  app.add_option("--rtt-ms", options->rtt_ms, "Between the nearest and the farthest of those (10,80)")
      ->delimiter(',')
      ->check(CLI::Range(0.0, 10000.0));
  app.add_flag("--shared-hosts", options->shared_hosts,
               "Let one host hold a majority of a shard or of the origins, to rehearse on few hosts");
  CLI::Option* add =
      app.add_flag("--add", options->add, "Add sites, edges or origins to the settings in --dir");
  app.add_flag("--again", options->again, "Add them although an earlier addition was the same")->needs(add);
  declare_new_cluster_options(app, *options, add->excludes(sites));
  app.footer(R"(Examples:
  touchline init --dir live --link-mbit-s 10000 --origins o1,o2,o3 --site london=a1,a2@0,0 --site paris=b1,b2@8,-6 --site oslo=c1,c2@9,22
  touchline init --dir big --link-mbit-s 25000 --origins o1,o2,o3 --sites 40 --machines 25 --hosts edge{1..120}
  touchline init --dir wide --link-mbit-s 10000 --origins eu=o1,us=o2,asia=o3 --origin-rtt-ms 150 --sites 5 --hosts edge{1..5}
  touchline init --dir live --add --site london=a3)");
  return [options] { return run(*options); };
}

const command init("init", "Write settings and keys for a cluster on real hosts", declare_init);

}  // namespace
}  // namespace touchline::cli
