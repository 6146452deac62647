#include "origin/etcd/etcd_member.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdlib>
#include <system_error>
#include <thread>

#include "cluster/config/keys.h"
#include "origin/etcd/etcd_enrolment.h"
#include "origin/etcd/etcd_membership.h"
#include "origin/etcd/member_disk.h"
#include "origin/etcd/report_server.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

using namespace std::chrono_literals;
using steady = std::chrono::steady_clock;

constexpr auto survey_period = 50ms;
constexpr auto refused_period = 500ms;
constexpr auto warning_period = 5s;

/// The operator's own environment overrides these. etcd would refuse to start if a flag did the same.
constexpr auto default_environment = std::to_array<std::pair<const char*, const char*>>({
    // etcd's load here is light, and with a thread a core Go spends more on waking them than on the work.
    {"GOMAXPROCS", "2"},
    // Only a backup reads an old revision, and has this long to read the keys that must be of one moment.
    {"ETCD_AUTO_COMPACTION_RETENTION", "30s"},
    // The most that etcd recommends, and four times its default.
    {"ETCD_QUOTA_BACKEND_BYTES", "8589934592"},
    // etcd looks a peer's name up for each connection, and allows that under 2 s. The usual wait for a silent
    // name server is 5 s.
    {"RES_OPTIONS", "timeout:1"},
});

/// etcd ignores the first three if it has a log.
struct bootstrap {
  std::string members;  // as --initial-cluster lists them
  std::string state;
  std::uint64_t founding_id = 0;
  bool alone = false;  // with a log: it removes every other member
};

std::string listed_members(const etcd_membership& members) {
  std::string listed = members.self().name + "=" + members.self().peer_url;
  for (const cluster::etcd_member_address& other : members.others()) {
    listed += "," + other.name + "=" + other.peer_url;
  }
  return listed;
}

/// `objection` is set to why it may not.
std::optional<bootstrap> rejoin(const cluster::node_settings& settings, etcd_membership& members,
                                const std::string& working_url, const member_disk& disk,
                                std::string& objection) {
  etcd_enrolment enrolment(settings, members, working_url);
  objection = enrolment.await_turn();
  const std::optional<log_summary> working = objection.empty() ? members.log_of(working_url) : std::nullopt;
  if (!working) {
    std::this_thread::sleep_for(refused_period);
    return std::nullopt;
  }
  log::info("etcd works without this member, which joins again empty");
  disk.set_log_aside(working);
  const std::optional<std::string> listed = enrolment.enrol();
  return listed ? std::optional(bootstrap{*listed, "existing"}) : std::nullopt;
}

std::optional<bootstrap> take_step(startup_step step, const std::vector<member_report>& others,
                                   const etcd_membership& members, const member_disk& disk) {
  if (step == startup_step::agree_to_found) {
    const std::uint64_t drawn = common_founding_id(others);
    disk.mark_founding(drawn == 0 ? util::random_u64() : drawn);
  }
  if (step == startup_step::start_alone) {
    log::warn("this etcd member has the newest log that is left, and the others will join it");
    disk.commit_log_as_voter();
    return bootstrap{.members = listed_members(members), .state = "existing", .alone = true};
  }
  if (step == startup_step::take_vote_back) {
    // Without a log, etcd takes its old id from the others, and can only vote for one of them.
    log::warn("this etcd member takes its vote back, so that the newest log that is left is elected");
    return bootstrap{listed_members(members), "existing"};
  }
  if (step != startup_step::found && step != startup_step::start_from_log) {
    return std::nullopt;
  }
  log::info(step == startup_step::found
                ? "every member is unused, so they found etcd"
                : "etcd has no quorum without this member, which starts from its disk");
  return bootstrap{listed_members(members), "new", disk.founding_id()};
}

bootstrap await_safe_start(const cluster::node_settings& settings, etcd_membership& members,
                           const member_disk& disk) {
  bool saw_all_unused = false;
  bool asking = false;
  const bool has_witness = origin_beside(settings.roster, settings.name) != nullptr;
  const auto own_report = [&] {
    return member_report{.name = settings.name,
                         .phase = disk.phase(),
                         .last = disk.log().last,
                         .founding_id = disk.founding_id(),
                         .saw_all_unused = saw_all_unused,
                         .restored = disk.is_restored(),
                         .learner = members.is_learner(settings.name),
                         .compared = disk.compared(),
                         .asking = asking,
                         .trust = disk.trust(has_witness)};
  };
  report_server reports(settings, own_report());
  const auto began = steady::now();
  for (auto warned = began;; std::this_thread::sleep_for(survey_period)) {
    const bool is_wanted = members.follow_saved(settings);
    const member_report self = own_report();
    reports.update(self);
    const std::vector<member_report> others = members.survey();
    const startup_step step = next_step(self, others, (steady::now() - began) / 1ms);
    saw_all_unused |= self.phase == member_phase::unused && step == startup_step::agree_to_found;
    const std::optional<recovery> wanted = disk.take_recovery();  // a working etcd overrules it
    asking = step != startup_step::rejoin && (asking || wanted == recovery::follow_survivor ||
                                              std::ranges::any_of(others, &member_report::asking));
    std::optional<bootstrap> start;
    std::string objection;
    if (!is_wanted) {
      objection = removed_problem;
      std::this_thread::sleep_for(warning_period);
    } else if (step == startup_step::rejoin) {
      const std::string working_url = members.others().at(others.size() - 1).client_url;
      start = rejoin(settings, members, working_url, disk, objection);
    } else if (wanted == recovery::empty) {
      log::warn("this etcd member does as 'touchline recover' said");
      disk.mark_emptied_on_request();
    } else if (const auto compared = next_compared(self, others); compared != self.compared) {
      disk.mark_compared(compared);
    } else if (asking == self.asking) {
      start = take_step(step, others, members, disk);
    }
    if (start) {
      return *start;
    }
    if (steady::now() - warned > warning_period) {
      warned = steady::now();
      log::warn("this etcd member waits for the others",
                {{"folder", settings.data_dir.string()},
                 {"mend", objection.empty() ? why_waiting(self, others) : objection}});
    }
  }
}

std::vector<std::string> command_line(const cluster::node_settings& settings, const etcd_membership& members,
                                      const bootstrap& start) {
  const cluster::etcd_member_address& self = members.self();
  std::vector<std::string> words{
      "etcd",
      "--name=" + self.name,
      "--data-dir=" + settings.data_dir.string(),
      "--advertise-client-urls=" + self.client_url,
      "--listen-client-urls=https://" + settings.listen,
      "--initial-advertise-peer-urls=" + self.peer_url,
      "--listen-peer-urls=https://" + settings.peer_listen,
      "--initial-cluster=" + start.members,
      "--initial-cluster-state=" + start.state,
      // Video waits for an election, so they are quick, and a member that was cut off cannot force one.
      fmt::format("--heartbeat-interval={}", cluster::etcd_tick_ms),
      fmt::format("--election-timeout={}",
                  members.timings().election_ms_in(region_number(settings.roster, self.name))),
      "--pre-vote=true",
      // The check would refuse a member's return for 5 s after any other's.
      "--strict-reconfig-check=false",
      // etcd keeps this many entries in memory; its default is 100,000.
      "--snapshot-count=5000",
      "--max-request-bytes=10485760",
      fmt::format("--initial-cluster-token={}-{}", settings.owner.cluster_id, start.founding_id),
      // The cluster's own authority vouches for a peer, whose source address may not be the one it is listed
      // by.
      "--experimental-peer-skip-client-san-verification=true",
      "--logger=zap",
      "--log-level=warn",
  };
  if (start.alone) {
    words.emplace_back("--force-new-cluster");
  }
  for (const std::string side : {"--", "--peer-"}) {
    words.push_back(side + "client-cert-auth=true");
    words.push_back(side + "trusted-ca-file=" + settings.etcd.ca_file);
    words.push_back(side + "cert-file=" + settings.etcd.certificate_file);
    words.push_back(side + "key-file=" + settings.etcd.key_file);
  }
  return words;
}

}  // namespace

int run_etcd_member(const cluster::node_settings& settings) {
  for (const auto& [name, value] : default_environment) {
    ::setenv(name, value, 0);  // NOLINT(concurrency-mt-unsafe): no other thread runs yet
  }
  etcd_membership members(settings);
  const member_disk disk(settings.data_dir);
  const bootstrap start = await_safe_start(settings, members, disk);
  auto words = command_line(settings, members, start);
  disk.mark_started(cluster::fingerprint_of(settings.etcd));
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) {
    argv.push_back(word.data());
  }
  argv.push_back(nullptr);
  ::execvp(argv.front(), argv.data());
  log::error("cannot run etcd",
             {{"cause", std::generic_category().message(errno)}, {"mend", "install Debian's etcd-server"}});
  return 1;
}

}  // namespace touchline::origin
