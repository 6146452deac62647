#include "ctl/process_restart.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <system_error>
#include <thread>

#include "ctl/child_process.h"

namespace touchline::ctl {
namespace {

constexpr std::chrono::seconds stop_timeout{10};

/// A zombie whose threads have all ended has let go of its sockets and locks.
bool has_gone(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  const std::string text{std::istreambuf_iterator<char>(status), {}};
  return text.empty() ||
         (text.find("State:\tZ") != std::string::npos && text.find("Threads:\t1\n") != std::string::npos);
}

bool end_with(pid_t pid, int signal) {
  ::kill(pid, signal);
  const auto deadline = std::chrono::steady_clock::now() + stop_timeout;
  while (!has_gone(pid) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return has_gone(pid);
}

pid_t start_detached(std::vector<std::string> words, const std::filesystem::path& log) {
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) {
    argv.push_back(word.data());
  }
  argv.push_back(nullptr);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words.at(0).c_str(), &files, &attributes, argv.data(), environ);
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "running " + words.front());
  }
  return pid;
}

}  // namespace

bool is_running_node(const node_record& node) {
  std::ifstream file(fmt::format("/proc/{}/cmdline", node.pid));
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) {
    words.push_back(word);
  }
  // An etcd member replaces its command line with etcd's, which names its folder.
  const auto names_folder = [&](const std::string& word) {
    return word.find(node.data_dir) != std::string::npos;
  };
  return !words.empty() &&
         (words == node.argv || (node.role == process_role::etcd && !node.data_dir.empty() &&
                                 std::ranges::any_of(words, names_folder)));
}

pid_t restart_here(const node_record& node, const std::filesystem::path& log) {
  if (is_running_node(node) && !end_with(node.pid, SIGTERM) && !end_with(node.pid, SIGKILL)) {
    throw std::runtime_error(fmt::format("{} (pid {}) would not stop; do you own it?", node.name, node.pid));
  }
  return start_detached(node.argv, log);
}

void restart_with(const std::string& command, const node_record& node) {
  const std::string filled = absl::StrReplaceAll(
      command, {{"{name}", node.name}, {"{host}", node.host}, {"{role}", std::string(to_text(node.role))}});
  if (const int status = child_process({.argv = {"sh", "-c", filled}}).wait(); status != 0) {
    throw std::runtime_error(fmt::format("'{}' ended with status {}", filled, status));
  }
}

}  // namespace touchline::ctl
