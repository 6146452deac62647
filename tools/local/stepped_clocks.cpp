#include "local/stepped_clocks.h"

#include <fmt/format.h>
#include <semaphore.h>
#include <sys/mman.h>

#include "util/files.h"

namespace touchline::local {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view library =
    "/usr/lib/" TOUCHLINE_LIBRARY_ARCHITECTURE "/faketime/libfaketimeMT.so.1";

}  // namespace

stepped_clocks::stepped_clocks(const fs::path& folder, const ctl::cluster_file& cluster,
                               std::optional<millis> hold_ms)
    : folder_(fs::absolute(folder)), hold_ms_(hold_ms) {
  if (!fs::exists(library)) {
    throw std::runtime_error(fmt::format("stepping a clock needs {}; install Debian's libfaketime", library));
  }
  fs::create_directories(folder_);
  for (const ctl::node_record& node : cluster.nodes) {
    step(node.name, 0);
  }
}

stepped_clocks::~stepped_clocks() {
  for (const pid_t pid : pids_) {
    shm_unlink(fmt::format("/faketime_shm_{}", pid).c_str());
    sem_unlink(fmt::format("/faketime_sem_{}", pid).c_str());
  }
}

std::vector<std::string> stepped_clocks::command_for(const ctl::node_record& node) const {
  if (node.role == ctl::process_role::etcd) {
    return node.argv;
  }
  std::vector<std::string> words{"env",
                                 fmt::format("LD_PRELOAD={}", library),
                                 "FAKETIME_TIMESTAMP_FILE=" + (folder_ / node.name).string(),
                                 "FAKETIME_NO_CACHE=1",
                                 "FAKETIME_DONT_FAKE_MONOTONIC=1",
                                 "NO_FAKE_STAT=1"};
  if (hold_ms_) {
    words.push_back(fmt::format("TOUCHLINE_TUNABLES=clock_step_hold_ms={}", *hold_ms_));
  }
#ifdef __SANITIZE_ADDRESS__
  words.emplace_back("ASAN_OPTIONS=verify_asan_link_order=0");
#endif
  words.insert(words.end(), node.argv.begin(), node.argv.end());
  return words;
}

void stepped_clocks::step(const std::string& name, millis by_ms) {
  const millis offset_ms = offsets_ms_[name] += by_ms;
  util::write_file(folder_ / name, fmt::format("{:+.3f}\n", static_cast<double>(offset_ms) / 1000));
}

}  // namespace touchline::local
