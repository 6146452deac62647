// Wall clocks that can be stepped for one node at a time, by running each under libfaketime.
// A node reads its offset from a file of its name at every look at the clock. Monotonic clocks are untouched.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ctl/cluster_file.h"

namespace touchline::local {

class stepped_clocks {
 public:
  /// Every clock starts right. Throws if libfaketime is not installed.
  stepped_clocks(const std::filesystem::path& folder, const ctl::cluster_file& cluster,
                 std::optional<millis> hold_ms);
  stepped_clocks(const stepped_clocks&) = delete;
  stepped_clocks& operator=(const stepped_clocks&) = delete;
  /// Removes the shared memory that libfaketime leaves behind when a process is killed.
  ~stepped_clocks();

  /// Runs the node's own command line, in the same process.
  [[nodiscard]] std::vector<std::string> command_for(const ctl::node_record& node) const;
  void started(pid_t pid) { pids_.push_back(pid); }
  void step(const std::string& name, millis by_ms);

 private:
  std::filesystem::path folder_;
  std::optional<millis> hold_ms_;
  std::map<std::string, millis> offsets_ms_;
  std::vector<pid_t> pids_;
};

}  // namespace touchline::local
