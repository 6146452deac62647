#include "origin/etcd/etcd_member.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <system_error>
#include <thread>

#include "origin/etcd/etcd_membership.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using steady = std::chrono::steady_clock;

/// How long the others get to form a quorum before this member concludes that they need its disk.
constexpr auto grace_if_some_stopped = 200ms;
constexpr auto grace_if_all_running = 5s;
constexpr auto roll_call_gap = 50ms;
constexpr auto complaint_gap = 5s;
constexpr auto lock_patience = 3s;

/// An empty disk is either a new member's or a wiped one's, and only the first may found a cluster. A file
/// beside the data folder, which a wipe leaves alone, tells them apart.
class member_disk {
 public:
  explicit member_disk(const fs::path& data_dir)
      : data_dir_((fs::absolute(data_dir) / "").parent_path()), witness_(data_dir_.string() + ".enrolled") {
    fs::create_directories(data_dir_);
    fs::permissions(data_dir_, fs::perms::owner_all);
    lock();
    if (has_log()) {
      fs::remove(founding_note());
    }
  }

  [[nodiscard]] bool has_log() const { return fs::exists(data_dir_ / "member" / "wal"); }
  [[nodiscard]] bool never_voted() const { return !fs::exists(witness_) || fs::exists(founding_note()); }
  [[nodiscard]] const fs::path& witness() const { return witness_; }

  /// The note covers an etcd that stops before it has made its log.
  void mark_founding() const {
    util::write_file(founding_note(), "");
    mark_enrolled();
  }
  void discard() const {
    mark_enrolled();
    fs::remove(founding_note());
    fs::remove_all(data_dir_ / "discarded");
    if (fs::exists(data_dir_ / "member")) {
      fs::rename(data_dir_ / "member",
                 data_dir_ / "discarded");  // all at once: half a log is worse than none
      fs::remove_all(data_dir_ / "discarded");
    }
  }

 private:
  [[nodiscard]] fs::path founding_note() const { return data_dir_ / "founding"; }
  void mark_enrolled() const { util::write_file(witness_, "1\n"); }

  /// Held by etcd for as long as it runs, so that a second start cannot discard a running member's disk.
  void lock() const {
    const int folder = ::open(data_dir_.c_str(), O_RDONLY | O_DIRECTORY);  // NOLINT(android-cloexec-open)
    const auto give_up = steady::now() + lock_patience;
    while (::flock(folder, LOCK_EX | LOCK_NB) != 0) {
      if (steady::now() > give_up) {
        throw std::system_error(errno, std::generic_category(),
                                "another etcd member is running on " + data_dir_.string());
      }
      std::this_thread::sleep_for(roll_call_gap);
    }
  }

  fs::path data_dir_;
  fs::path witness_;
};

struct entry {
  std::string members;  // as --initial-cluster lists them
  std::string state;    // "new" or "existing"; etcd ignores both if it has a log
};

entry founding_entry(const cluster::node_settings& settings) {
  std::vector<std::string> listed;
  listed.reserve(settings.etcd_members.size());
  for (const cluster::etcd_member_address& member : settings.etcd_members) {
    listed.push_back(member.name + "=" + member.peer_url);
  }
  return {fmt::to_string(fmt::join(listed, ",")), "new"};
}

/// Whether the others, as far as can be known, cannot form a quorum without this member.
bool needed(const membership_survey& roll, steady::duration waited) {
  const std::size_t others = roll.waiting + roll.stopped + roll.silent;
  const std::size_t quorum = (others + 1) / 2 + 1;
  if (others - roll.stopped < quorum) {
    return waited >= grace_if_some_stopped;
  }
  return roll.silent < quorum && waited >= grace_if_all_running;
}

entry await_safe_entry(const cluster::node_settings& settings, const etcd_membership& others,
                       const member_disk& disk) {
  const auto began = steady::now();
  for (auto complained = began;; std::this_thread::sleep_for(roll_call_gap)) {
    const membership_survey roll = others.call();
    if (roll.working_url) {
      log::info("etcd works without this member, which joins again empty");
      disk.discard();
      if (const auto members = others.enrol_afresh(*roll.working_url)) {
        return {*members, "existing"};
      }
    } else if (disk.has_log()) {
      if (needed(roll, steady::now() - began)) {
        log::info("etcd has no quorum without this member, which starts from its disk");
        return founding_entry(settings);
      }
    } else if (disk.never_voted()) {
      disk.mark_founding();
      return founding_entry(settings);
    }
    if (steady::now() - complained > complaint_gap) {
      complained = steady::now();
      log::warn("this etcd member waits for the others",
                {{"silent", roll.silent},
                 {"stopped", roll.stopped},
                 {"has_log", disk.has_log()},
                 {"mend", fmt::format("start them. If every member's data is lost, delete {} and its like to "
                                      "found an empty cluster",
                                      disk.witness().string())}});
    }
  }
}

std::vector<std::string> command_line(const cluster::node_settings& settings,
                                      const cluster::etcd_member_address& self, const entry& way_in) {
  std::vector<std::string> words{
      "etcd",
      "--name=" + self.name,
      "--data-dir=" + settings.data_dir.string(),
      "--advertise-client-urls=" + self.client_url,
      "--listen-client-urls=https://" + settings.listen,
      "--initial-advertise-peer-urls=" + self.peer_url,
      "--listen-peer-urls=https://" + settings.peer_listen,
      "--initial-cluster=" + way_in.members,
      "--initial-cluster-state=" + way_in.state,
      // Video waits for an election, so they are quick, and a member that was cut off cannot force one.
      "--heartbeat-interval=50",
      "--election-timeout=300",
      "--pre-vote=true",
      // The check would refuse a member's return for 5 s after any other's.
      "--strict-reconfig-check=false",
      // etcd keeps this many entries in memory; its default is 100,000.
      "--snapshot-count=5000",
      "--max-request-bytes=10485760",
      "--initial-cluster-token=" + settings.owner.cluster_id,
      // The cluster's own authority vouches for a peer, whose source address may not be the one it is listed
      // by.
      "--experimental-peer-skip-client-san-verification=true",
      "--logger=zap",
      "--log-level=warn",
  };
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
  const etcd_membership others(settings);
  const member_disk disk(settings.data_dir);
  auto words = command_line(settings, others.self(), await_safe_entry(settings, others, disk));
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) {
    argv.push_back(word.data());
  }
  argv.push_back(nullptr);
  // etcd's load here is light, and with a thread a core Go spends more on waking them than on the work.
  ::setenv("GOMAXPROCS", "2", 0);  // NOLINT(concurrency-mt-unsafe): no other thread runs
  ::setenv("ETCD_AUTO_COMPACTION_RETENTION", "30s", 0);  // NOLINT(concurrency-mt-unsafe)
  ::execvp(argv.front(), argv.data());
  log::error("cannot run etcd",
             {{"cause", std::generic_category().message(errno)}, {"mend", "install Debian's etcd-server"}});
  return 1;
}

}  // namespace touchline::origin
