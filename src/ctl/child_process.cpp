#include "ctl/child_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <fstream>
#include <limits>
#include <span>
#include <system_error>
#include <thread>

namespace touchline::ctl {
namespace {

constexpr int could_not_run = 127;

/// Worked out beforehand, since the child may only make system calls until it has replaced itself.
struct launch_plan {
  const char* program = nullptr;
  char* const* argv = nullptr;
  const char* log = nullptr;
  const cpu_set_t* cores = nullptr;
  const gid_t* group = nullptr;
  std::span<int> descriptors;
  pid_t parent = getpid();
  volatile int error = 0;
};

bool redirect(int stream, const char* path, int flags) {
  const int opened = open(path, flags | O_CLOEXEC, 0600);
  return opened >= 0 && dup2(opened, stream) >= 0;
}

/// They are first copied to higher numbers, so that none is overwritten before its turn.
bool renumber(std::span<int> descriptors) {
  for (int& each : descriptors) {
    each = fcntl(each, F_DUPFD, descriptors.size());
  }
  int number = 0;
  return std::ranges::all_of(descriptors, [&number](int each) { return dup2(each, number++) >= 0; });
}

[[noreturn]] __attribute__((no_sanitize("address"))) void become(launch_plan& plan) {
  const sigset_t none{};
  // The group changes by a bare system call, as the C library would change it in the parent's threads too.
  // It goes first because it clears the death signal.
  const bool ready =
      (plan.group == nullptr || syscall(SYS_setgid, *plan.group) == 0) && setpgid(0, 0) == 0 &&
      prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == plan.parent &&
      (plan.cores == nullptr || sched_setaffinity(0, sizeof(cpu_set_t), plan.cores) == 0) &&
      (plan.descriptors.empty() ? redirect(STDIN_FILENO, "/dev/null", O_RDONLY)
                                : renumber(plan.descriptors)) &&
      (plan.log == nullptr || (redirect(STDOUT_FILENO, plan.log, O_WRONLY | O_CREAT | O_APPEND) &&
                               dup2(STDOUT_FILENO, STDERR_FILENO) >= 0)) &&
      pthread_sigmask(SIG_SETMASK, &none, nullptr) == 0;
  if (ready) {
    close_range(std::max<unsigned>(plan.descriptors.size(), STDERR_FILENO + 1), ~0U, 0);
    execv(plan.program, plan.argv);
  }
  plan.error = errno;
  _exit(could_not_run);
}

/// posix_spawn() cannot set a death signal, and fork() copies the page tables of a large parent.
pid_t spawn(launch_plan& plan) {
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    become(plan);
  }
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
  if (pid < 0) {
    plan.error = errno;
  }
  return pid;
}

double status_mib(pid_t pid, std::string_view label) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word;) {
    if (double kib = 0; word == label && status >> kib) {
      return kib / 1024;
    }
  }
  return 0;
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

}  // namespace

child_process::child_process(const child_options& options) {
  std::vector<std::string> words = options.argv;
  const auto program = options.program.empty() ? find_program(words.at(0)) : options.program;
  if (!program) {
    throw std::runtime_error(fmt::format("the program '{}' was not found; install it", words[0]));
  }
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  cpu_set_t cores{};
  for (const int core : options.cores) {
    CPU_SET(core, &cores);
  }
  std::vector<int> descriptors = options.descriptors;
  launch_plan plan{program->c_str(),
                   argv.data(),
                   options.log.empty() ? nullptr : options.log.c_str(),
                   options.cores.empty() ? nullptr : &cores,
                   options.group ? &*options.group : nullptr,
                   descriptors};
  pid_ = spawn(plan);
  if (plan.error != 0) {
    if (pid_ > 0) {
      wait();
    }
    throw std::system_error(plan.error, std::generic_category(), "cannot start " + words[0]);
  }
}

bool child_process::reap(int flags) {
  while (!status_) {
    int status = 0;
    rusage used{};
    const pid_t ended = wait4(pid_, &status, flags, &used);
    if (ended == 0) {
      return false;
    }
    if (ended > 0 || errno != EINTR) {
      status_ = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
      final_cpu_s_ = seconds(used.ru_utime) + seconds(used.ru_stime);
    }
  }
  return true;
}

bool child_process::running() {
  return !reap(WNOHANG);
}

int child_process::wait() {
  reap(0);
  return *status_;
}

void child_process::signal(int number) {
  if (!status_) {  // until it is reaped, its pid cannot be anyone else's
    if (number == SIGKILL || number == SIGTERM) {
      peak_rss_mib();
    }
    ::kill(pid_, number);
  }
}

void child_process::kill() {
  signal(SIGKILL);
  wait();
}

double child_process::cpu_s() {
  clockid_t clock{};
  timespec used{};
  if (running() && clock_getcpuclockid(pid_, &clock) == 0 && clock_gettime(clock, &used) == 0) {
    return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }
  return final_cpu_s_;
}

double child_process::rss_mib() {
  return running() ? status_mib(pid_, "VmRSS:") : 0;
}

double child_process::peak_rss_mib() {
  // The peak that wait4() gives would be the parent's, whose memory the child shared at first.
  if (!status_) {
    peak_rss_mib_ = std::max(peak_rss_mib_, status_mib(pid_, "VmHWM:"));
  }
  return peak_rss_mib_;
}

void stop_together(const std::vector<child_process*>& children, millis timeout_ms) {
  for (child_process* child : children) {
    child->signal(SIGTERM);
    child->signal(SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(timeout_ms);
  for (child_process* child : children) {
    while (child->running() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    child->kill();
  }
}

std::filesystem::path server_program() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("touchline");
}

std::filesystem::path tools_program() {
  return server_program().replace_filename("touchline-tools");
}

std::optional<std::filesystem::path> find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    return name;
  }
  const char* path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe): nothing sets the environment
  const std::string folders = std::string(path == nullptr ? "/usr/bin" : path) + ":/usr/sbin:/sbin";
  for (const auto folder : absl::StrSplit(folders, ':', absl::SkipEmpty())) {
    auto candidate = std::filesystem::path(std::string(folder)) / name;
    if (access(candidate.c_str(), X_OK) == 0) {
      return candidate;
    }
  }
  return std::nullopt;
}

}  // namespace touchline::ctl
