// `touchline recover`: the operator's word to an etcd member that cannot tell whether it is safe to start.
#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "cluster/data_folder.h"
#include "main/command.h"
#include "origin/etcd/member_disk.h"

namespace touchline::cli {
namespace {

using origin::disk_trust;

struct recover_options {
  std::string how;
  std::filesystem::path data_dir;
};

const std::map<std::string, origin::recovery>& recoveries() {
  static const std::map<std::string, origin::recovery> by_name{
      {"trust-disk", origin::recovery::trust_disk},
      {"follow-survivor", origin::recovery::follow_survivor},
      {"empty", origin::recovery::empty}};
  return by_name;
}

/// The member decides by itself, so this only reports on it.
disk_trust await_trust(const std::filesystem::path& folder) {
  using namespace std::chrono_literals;
  const origin::log_summary log = origin::summarise_log(origin::log_folder(folder));
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  while (origin::awaits_witness(folder) && origin::is_in_use(folder) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
  }
  return origin::trust_in(folder, log);
}

action declare_recover(CLI::App& app) {
  auto options = std::make_shared<recover_options>();
  app.add_option("how", options->how, "What the member's log asks for")
      ->required()
      ->check(CLI::IsMember(recoveries()));
  app.add_option("folder", options->data_dir, "The data folder that the log names, on this host")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.footer(
      R"(  trust-disk       Another member will never return, and this disk was not restored from a copy.
                   It is refused if the edges have seen its log go further.
  follow-survivor  Too few logs are left for a quorum. Writes that the newest of them lacks are lost.
  empty            Every log is lost. It founds a new store, with no matches or sessions. Run it on each member
                   that waits, or on one origin if the members have started empty.

Example:
  sudo touchline recover trust-disk /var/lib/touchline/etcd0)");
  return [options] {
    if (!origin::request_recovery(options->data_dir, recoveries().at(options->how))) {
      fmt::print("The member already runs etcd{}.\n",
                 recoveries().at(options->how) == origin::recovery::follow_survivor
                     ? ". If that has a quorum, there is nothing to recover. Otherwise the origin beside it "
                       "restarts it, to compare its log with the others'"
                     : ", so there is nothing to recover");
      return 0;
    }
    if (recoveries().at(options->how) == origin::recovery::trust_disk) {
      const disk_trust trust = await_trust(options->data_dir);
      if (trust == disk_trust::refused) {
        throw std::runtime_error(std::string(origin::refused_trust_problem));
      }
      fmt::print("{}\n", trust == disk_trust::awaits_edges
                             ? origin::awaited_trust_problem
                             : "The disk is trusted, since no node in reach has seen its log go further.");
      return 0;
    }
    fmt::print("The node acts on this now if it is waiting{}.\n",
               cluster::is_data_folder(options->data_dir)
                   ? ". If it is stopped, run this again once its log asks"
                   : ", or else when it next starts");
    fmt::print(
        "Revocations come back from any origin or edge that still has its disk. If none has, make them "
        "again.\n");
    if (recoveries().at(options->how) == origin::recovery::empty) {
      fmt::print(
          "Once the origins are healthy, run 'touchline add' for any edge that their settings lack.\n");
    }
    return 0;
  };
}

const command recover("recover", "Start etcd again after two or three origin machines were lost",
                      declare_recover);

}  // namespace
}  // namespace touchline::cli
