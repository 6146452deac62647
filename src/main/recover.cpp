// `touchline recover`: the operator's word to an etcd member that cannot tell whether it is safe to start.
#include <fmt/format.h>

#include "cluster/data_folder.h"
#include "main/command.h"
#include "origin/etcd/member_disk.h"

namespace touchline::cli {
namespace {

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

action declare(CLI::App& app) {
  auto options = std::make_shared<recover_options>();
  app.add_option("how", options->how, "What the member's log asks for")
      ->required()
      ->check(CLI::IsMember(recoveries()));
  app.add_option("folder", options->data_dir, "The data folder that the log names, on this host")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.footer(
      R"(  trust-disk       Another member will never return, and this disk was not restored from a copy.
  follow-survivor  Too few logs are left for a quorum. Writes that the newest of them lacks are lost.
  empty            Every log is lost. Run on each member, it founds a new store, with no matches or sessions.
                   If the machines themselves are new, run it on one origin instead.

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
    fmt::print("The node acts on this now if it is waiting{}.\n",
               cluster::is_data_folder(options->data_dir)
                   ? ". If it is stopped, run this again once its log asks"
                   : ", or else when it next starts");
    if (recoveries().at(options->how) != origin::recovery::trust_disk) {
      fmt::print(
          "Revocations come back from any origin or edge that still has its disk. If none has, make them "
          "again.\n");
    }
    return 0;
  };
}

const command recover("recover", "Start etcd again after two or three origin machines were lost", declare);

}  // namespace
}  // namespace touchline::cli
