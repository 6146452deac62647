// keys and rotate: giving each host its own keys, and replacing a secret while the cluster runs.
#include <fmt/format.h>

#include <map>

#include "cluster/config/host_certificates.h"
#include "cluster/config/host_keys.h"
#include "cluster/config/keys.h"
#include "cluster/config/secrets_file.h"
#include "ctl/cluster_layout.h"
#include "ctl/key_rotation.h"
#include "http/http_client.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "util/text_file.h"

namespace touchline::cli {
namespace {

/// Members read their authority only as they start, so those that run must change it by a rotation.
void follow_origin_hosts(const cluster::settings_file& file) {
  if (cluster::etcd_certificate_fits(file)) {
    return;
  }
  if (cluster::fit_etcd_certificate(file)) {
    fmt::print("etcd has a new certificate, which only the new origin hosts need.\n");
    return;
  }
  const std::filesystem::path keys_dir = file.resolve(file.keys_dir);
  static_cast<void>(cluster::read_operators_secrets(keys_dir));
  const auto runs = [&](const cluster::node_section& node) {  // any answer will do, so plain HTTP does
    return node.role == cluster::process_role::origin &&
           http::fetch("http://" + cluster::host_and_port(node.host, node.port),
                       {.target = "/healthz", .timeout_ms = 3000}, {})
                   .status != 0;
  };
  if (std::ranges::any_of(file.nodes, runs)) {
    fmt::print(
        "etcd's certificate does not name every origin host. Replace it with 'touchline rotate {} start', or "
        "stop the origins and run this again.\n",
        ctl::etcd_authority);
    return;
  }
  cluster::issue_etcd_files(keys_dir, cluster::etcd_hosts(file));
  fmt::print("etcd has a new certificate, for the new origin hosts. Stop any old ones before you copy it.\n");
}

action declare_keys(CLI::App& app) {
  auto dir = std::make_shared<std::filesystem::path>();
  app.add_option("--dir", *dir, "The folder that 'touchline init' wrote")->required();
  app.footer(R"(init and rotate do this themselves. Run it after editing the settings or keys/secrets.json.

Example:
  touchline keys --dir live)");
  return [dir] {
    const util::file_lock lock = cluster::lock_keys(*dir / cluster::settings_file_name);
    const cluster::settings_file file = cluster::read_settings_file(*dir / cluster::settings_file_name);
    cluster::read_operators_secrets(file.resolve(file.keys_dir))
        .write();  // with any that an older release lacked
    cluster::issue_host_certificates(file);
    follow_origin_hosts(file);
    const std::vector<std::string> left_out = cluster::write_host_keys(file);
    ctl::record_cluster(file, *dir / "cluster.json");
    fmt::print("Copy {}/HOST/keys to each host.\n", cluster::host_keys_folder(file).string());
    if (!left_out.empty()) {
      fmt::print(
          "{} got no new keys, having only the machines in {}. To restore a backup that has one, give it "
          "another host or delete its line, and run this again.\n",
          fmt::join(left_out, ", "), file.resolve("removed-nodes"));
    }
    return 0;
  };
}

struct rotate_options {
  std::filesystem::path cluster;
  std::filesystem::path value_file;
  ctl::rotation_request request;
};

void print_what_follows(const ctl::rotation_request& request) {
  fmt::print(
      "Copy each host's keys folder to it again{}.\n",
      request.secret == ctl::etcd_authority ? ", and restart the origins and etcd members one by one" : "");
  if (request.step == ctl::rotation_step::start) {
    fmt::print("{} run: touchline rotate {} switch\n",
               request.secret == ctl::https_authority ? "Give keys/ca.pem to every client, and then" : "Then",
               request.secret);
  } else if (request.step == ctl::rotation_step::switch_over && ctl::lasts_a_match(request.secret)) {
    fmt::print(
        "Then, and again once the matches that it names have closed, run: touchline rotate {} finish\n",
        request.secret);
  } else if (request.step == ctl::rotation_step::switch_over) {
    fmt::print("Once nothing uses the old one, run: touchline rotate {} finish\n", request.secret);
  }
}

int run_rotate(rotate_options options) {
  if (!options.value_file.empty()) {
    if (options.request.step != ctl::rotation_step::start || options.request.secret == ctl::etcd_authority ||
        options.request.secret == ctl::https_authority) {
      throw std::runtime_error("--value-file goes with the step 'start', for a token or a key");
    }
    options.request.value = util::read_line(options.value_file);
  }
  ctl::rotate(ctl::cluster_json_at(options.cluster), options.request);
  print_what_follows(options.request);
  return 0;
}

action declare_rotate(CLI::App& app) {
  static const std::map<std::string, ctl::rotation_step> steps{{"start", ctl::rotation_step::start},
                                                               {"switch", ctl::rotation_step::switch_over},
                                                               {"finish", ctl::rotation_step::finish}};
  std::vector<std::string> secrets(cluster::secret_names.begin(), cluster::secret_names.end());
  secrets.emplace_back(ctl::etcd_authority);
  secrets.emplace_back(ctl::https_authority);
  auto options = std::make_shared<rotate_options>();
  auto step = std::make_shared<std::string>();
  add_cluster_option(app, options->cluster);
  app.add_option("secret", options->request.secret, "What to replace")
      ->required()
      ->check(CLI::IsMember(secrets));
  app.add_option("step", *step, "Accept the new one, then use it, then refuse the old one")
      ->required()
      ->check(CLI::IsMember(steps));
  app.add_option("--value-file", options->value_file, "Holds the new value (a random one)")
      ->check(CLI::ExistingFile);
  app.add_flag("--force", options->request.force, "Go on although nodes or viewers may be shut out");
  app.footer(R"(Examples:
  touchline rotate --cluster live operator_token start
  touchline rotate --cluster live member_secret start --value-file new-secret.txt)");
  return [options, step] {
    options->request.step = steps.at(*step);
    return run_rotate(*options);
  };
}

const command keys_command("keys", "Write a keys folder for each host, with only what it needs",
                           declare_keys);
const command rotate_command("rotate", "Replace a token or a key, one step at a time", declare_rotate);

}  // namespace
}  // namespace touchline::cli
