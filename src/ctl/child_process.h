// A program that this process started. The kernel kills it when the thread that started it ends, so nothing
// is left behind even by a crash. It has its own process group: Ctrl-C reaches only the parent.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "util/types.h"

namespace touchline::ctl {

struct child_options {
  std::vector<std::string> argv;  // the first is a path, or a name to find on PATH
  std::filesystem::path log;      // its output is appended here; shared with ours if empty
  std::vector<int> cores;         // confined to these, if there are any
  std::optional<gid_t> group;     // needs root
  /// Ours, which become its 0, 1, 2 and so on. If there are any, there are at least three, and no `log`.
  std::vector<int> descriptors;
  std::filesystem::path program;  // if it is set, the first of `argv` is only what `ps` shows
};

class child_process {
 public:
  /// Throws if the program cannot be run.
  explicit child_process(const child_options& options);
  child_process(const child_process&) = delete;
  child_process& operator=(const child_process&) = delete;
  ~child_process() { kill(); }

  [[nodiscard]] pid_t pid() const { return pid_; }
  bool running();
  /// Blocks until it ends, and gives its exit status, or 128 plus the signal that ended it.
  int wait();
  /// Does nothing once it has ended.
  void signal(int number);
  /// SIGKILL, and waits for it to go.
  void kill();

  /// Still right after it has ended.
  double cpu_s();
  double rss_mib();
  /// The highest that was seen while it ran.
  double peak_rss_mib();

 private:
  bool reap(int flags);

  pid_t pid_ = 0;
  std::optional<int> status_;
  double final_cpu_s_ = 0;
  double peak_rss_mib_ = 0;
};

/// Sends SIGTERM to all, and SIGKILL to those that still run after `timeout_ms`.
void stop_together(const std::vector<child_process*>& children, millis timeout_ms);

/// The two programs, which are installed in one folder with the one that is running.
std::filesystem::path server_program();
std::filesystem::path tools_program();
/// Looks on PATH and in the system's sbin folders.
std::optional<std::filesystem::path> find_program(const std::string& name);

}  // namespace touchline::ctl
