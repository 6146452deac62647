// `touchline backup` and `touchline restore`.
#include <fmt/format.h>

#include "backup/restore_backup.h"
#include "backup/take_backup.h"
#include "cluster/config/keys.h"
#include "cluster/saved_revocations.h"
#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/host_options.h"

namespace touchline::cli {
namespace {

struct backup_options {
  std::filesystem::path cluster;
  host_options here;
  std::filesystem::path folder;
  std::filesystem::path revocations;
  std::uint32_t attempt = 1;
  bool partial = false;
  bool no_archive = false;
  bool take_bucket = false;
  bool no_revocations = false;

  [[nodiscard]] backup::missing_blobs policy() const {
    return partial ? backup::missing_blobs::accept : backup::missing_blobs::refuse;
  }
};

/// What else the backup may lack, though it has all that the cluster has. Empty if nothing.
std::string loss_in(const ctl::cluster_file& cluster) {
  try {
    return ctl::request_cluster(ctl::origins_of(cluster), "GET", "/v1/status").at("lost").empty()
               ? ""
               : "The cluster has lost impressions, which 'touchline status' lists";
  } catch (const std::runtime_error&) {
    return "No origin would say whether the cluster has lost impressions";
  }
}

int back_up(const backup_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  const backup::backup_gaps gaps =
      backup::take_backup(cluster, options.folder, options.policy(),
                          options.no_archive ? backup::archives::leave_out : backup::archives::copy);
  if (!gaps.edges.empty()) {
    fmt::print("These edges could not be copied, but other replicas have their data: {}\n",
               fmt::join(gaps.edges, ", "));
  }
  const std::string loss = loss_in(cluster);
  if (!loss.empty()) {
    fmt::print("{}. Keep your earlier backups, which may have them.\n", loss);
  }
  if (gaps.blobs > 0) {
    fmt::print("The backup lacks {} segments, logos or batches of events, so restore it with --partial: {}\n",
               gaps.blobs, options.folder.string());
  } else {
    fmt::print("The backup {}: {}\n", loss.empty() ? "is complete" : "has what is left",
               options.folder.string());
  }
  fmt::print("It does not hold the settings and keys, which a restore needs.\n");
  return gaps.blobs > 0 || !loss.empty() ? 1 : 0;
}

/// Every member needs the same certificate, so only a host that runs them all can issue a new one itself.
void require_etcd_certificate(const cluster::settings_file& file,
                              const std::vector<cluster::node_settings>& here) {
  const auto members = std::ranges::count(here, ctl::process_role::etcd, &cluster::node_settings::role);
  const std::vector<std::string> hosts = cluster::etcd_hosts(file);
  if (members == 0 || cluster::etcd_certificate_fits(file)) {
    return;
  }
  if (members < std::ssize(hosts)) {
    throw std::runtime_error(
        "etcd's certificate does not name the origin hosts of these settings. Run 'touchline keys' in the "
        "folder that 'touchline init' wrote, copy each host's keys to it, and run this again");
  }
  cluster::issue_etcd_files(file.resolve(file.keys_dir), hosts);
  fmt::print("etcd has a new certificate, for {}.\n", fmt::join(hosts, ", "));
}

backup::operators_word operators_word_in(const backup_options& options) {
  const std::filesystem::path folder = std::filesystem::absolute(options.here.settings).parent_path();
  const std::filesystem::path file =
      options.revocations.empty() ? folder / cluster::revocations_file : options.revocations;
  std::optional<cluster::revocation_backup> list = cluster::read_revocations(file);
  if (!list && std::filesystem::exists(file)) {
    throw std::runtime_error(fmt::format(
        "{} is damaged, or this user cannot read it. Copy it again, or do without it", file.string()));
  }
  // Commands keep only the list beside their cluster.json up to date.
  return {.list = std::move(list),
          .is_current = !options.revocations.empty() || std::filesystem::exists(ctl::cluster_json_at(folder)),
          .waives = options.no_revocations};
}

std::string advice_on(cluster::list_verdict verdict) {
  if (verdict == cluster::list_whole) {
    return "Revocations stay in force, as far as this host had heard of them.";
  }
  return "This host has no list of revocations that goes on from the backup. If no other host has one, " +
         (verdict == cluster::list_waived
              ? "those that were made since are undone, so make them again."
              : fmt::format(
                    "no member can join. In that case run this again with --revocations and the {} in "
                    "your cluster's folder, or with --no-revocations if you have none.",
                    cluster::revocations_file));
}

int restore(const backup_options& options) {
  std::vector<cluster::node_settings> nodes;
  for (const ctl::node_record& node : options.here.nodes()) {
    nodes.push_back(cluster::load_node_settings(options.here.settings, node.name, options.here.data_dir));
  }
  const cluster::list_verdict verdict = backup::restore_backup(
      options.folder, nodes, options.attempt, options.policy(), operators_word_in(options),
      options.take_bucket ? backup::bucket_claim::sole : backup::bucket_claim::none);
  require_etcd_certificate(cluster::read_settings_file(options.here.settings), nodes);
  for (const cluster::node_settings& node : nodes) {
    fmt::print("Restored {}\n", node.data_dir.string());
  }
  fmt::print("{}\n", advice_on(verdict));
  fmt::print("When every host has been restored, start the cluster.\n");
  return 0;
}

action declare_backup(CLI::App& app) {
  auto options = std::make_shared<backup_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("folder", options->folder, "A new folder for the backup")->required();
  app.add_flag("--partial", options->partial,
               "Go on without segments, logos or events that no origin supplies");
  app.add_flag("--no-archive", options->no_archive, "Leave out the video that is kept only for rewinding");
  app.footer("Example:\n  touchline backup --cluster live backups/after-the-final");
  return [options] { return back_up(*options); };
}

action declare_restore(CLI::App& app) {
  auto options = std::make_shared<backup_options>();
  options->here.declare(app);
  app.add_option("folder", options->folder, "From 'touchline backup'")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--revocations", options->revocations,
                 "The list that 'touchline revoke' keeps in your cluster's folder (revocations.list)")
      ->check(CLI::ExistingFile);
  app.add_flag("--no-revocations", options->no_revocations,
               "If no host has that list, let members in all the same, even those revoked since the backup");
  app.add_option("--attempt", options->attempt,
                 "Counts the restores from this backup; the same on every host (1)");
  app.add_flag("--partial", options->partial,
               "Go on without segments, logos or events that are missing or damaged in the backup");
  app.add_flag("--take-bucket", options->take_bucket,
               "On new hosts: the old cluster is gone, so its video in the bucket may be deleted");
  app.footer(R"(Stop the whole cluster, and run this on every host. What the nodes held is set aside.

Examples:
  sudo -u touchline touchline restore --data-dir /var/lib/touchline /srv/after-the-final
  touchline restore --settings /tmp/touchline/touchline.toml backups/monday)");
  return [options, &app] {
    if (app.count("--settings") == 0) {
      options->here.follow_enrolment();
    }
    return restore(*options);
  };
}

const command backup_command("backup", "Copy a running cluster's matches, sessions and impressions",
                             declare_backup);
const command restore_command("restore", "Prepare this host's stopped nodes to start from a backup",
                              declare_restore);

}  // namespace
}  // namespace touchline::cli
