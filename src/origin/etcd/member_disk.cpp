#include "origin/etcd/member_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <fstream>
#include <iterator>
#include <system_error>
#include <thread>

#include "cluster/data_folder.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr const char* stamp_name = "touchline-stamp";
constexpr const char* emptied_name = "emptied-on-request";
constexpr const char* witnessed_name = "witnessed";
/// In the order of `recovery`.
constexpr std::array recovery_names{"recover-trust-disk", "recover-follow-survivor", "recover-empty"};

/// A process that was just killed may hold the lock a moment longer.
void lock(const fs::path& folder) {
  const int held = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY);  // NOLINT(android-cloexec-open)
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  while (::flock(held, LOCK_EX | LOCK_NB) != 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::system_error(errno, std::generic_category(),
                              "another etcd member is running on " + folder.string());
    }
    std::this_thread::sleep_for(50ms);
  }
}

/// Zeros if there is no such file.
struct stat status_of(const fs::path& file) {
  struct stat status{};
  ::stat(file.c_str(), &status);
  return status;
}

void make_private_folder(const fs::path& folder) {
  fs::create_directories(folder);
  fs::permissions(folder, fs::perms::owner_all);
}

fs::path without_slash(const fs::path& folder) {
  return (fs::absolute(folder) / "").parent_path();
}

fs::path enrolled_file(const fs::path& data_dir) {
  return without_slash(data_dir).string() + ".enrolled";
}

bool has_log(const fs::path& data_dir) {
  return !log_files(log_folder(data_dir)).empty();
}

bool fits(recovery wanted, const fs::path& data_dir) {
  return wanted == recovery::follow_survivor || has_log(data_dir) == (wanted == recovery::trust_disk);
}

/// A new member's folder is like any empty one until the member starts.
bool is_a_members(const fs::path& data_dir) {
  return has_log(data_dir) || is_in_use(data_dir) || fs::exists(enrolled_file(data_dir));
}

bool is_an_origins(const fs::path& data_dir) {
  return cluster::is_data_folder(data_dir) && !fs::exists(data_dir / "ledger.db");
}

struct flock whole_file_lock() {
  struct flock all{};
  all.l_type = F_WRLCK;
  return all;
}

/// Nothing if the file has no lock. Not positive if the lock is no single process's, or that one is in
/// another container.
std::optional<pid_t> locker_of(const fs::path& file) {
  struct flock wanted = whole_file_lock();
  const int opened = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  const bool locked = ::fcntl(opened, F_OFD_GETLK, &wanted) == 0 && wanted.l_type != F_UNLCK;
  ::close(opened);
  return locked ? std::optional(wanted.l_pid) : std::nullopt;
}

/// etcd locks its log while it runs. A member that only waits does not.
bool runs_etcd(const fs::path& data_dir) {
  return std::ranges::any_of(log_files(log_folder(data_dir)),
                             [](const fs::path& file) { return locker_of(file).has_value(); });
}

}  // namespace

bool request_recovery(const fs::path& data_dir, recovery wanted) {
  if (!is_a_members(data_dir) && (wanted != recovery::empty || !is_an_origins(data_dir))) {
    throw std::runtime_error(
        data_dir.string() +
        " is no etcd member's folder; start this host's nodes, and give the one that the log names");
  }
  if (!fits(wanted, data_dir)) {
    throw std::runtime_error(data_dir.string() + (has_log(data_dir)
                                                      ? " holds a log; run this on a host that has lost its "
                                                        "own, or with the folder that an origin's log names"
                                                      : " holds no log; run this on a host that has one"));
  }
  const bool waits = !runs_etcd(data_dir);
  if (waits || wanted == recovery::follow_survivor) {
    fs::remove(data_dir / witnessed_name);
    util::write_file(request_file(data_dir, wanted), "");
  }
  return waits;
}

fs::path request_file(const fs::path& data_dir, recovery wanted) {
  return data_dir / recovery_names.at(static_cast<std::size_t>(wanted));
}

bool awaits_witness(const fs::path& data_dir) {
  std::error_code ignored;
  return fs::exists(request_file(data_dir, recovery::trust_disk), ignored) &&
         !fs::exists(data_dir / witnessed_name, ignored);
}

void tell_witnessed(const fs::path& data_dir, std::uint64_t index) {
  util::write_file(data_dir / witnessed_name, std::to_string(index));
}

disk_trust trust_in(const fs::path& data_dir, const log_summary& log) {
  std::uint64_t index = 0;
  const bool answered = static_cast<bool>(std::ifstream(data_dir / witnessed_name) >> index);
  if (log.last.index < index) {
    return disk_trust::refused;
  }
  if (!fs::exists(request_file(data_dir, recovery::trust_disk))) {
    return disk_trust::none;
  }
  return answered ? disk_trust::granted : disk_trust::awaits_edges;
}

bool was_emptied_on_request(const fs::path& data_dir) {
  std::error_code ignored;
  return fs::exists(data_dir / emptied_name, ignored);
}

bool is_in_use(const fs::path& data_dir) {
  const int folder = ::open(data_dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) {
    return false;
  }
  const bool locked = ::flock(folder, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  ::close(folder);
  return locked;
}

void end_etcd(const fs::path& data_dir) {
  if (const pid_t etcd = locker_of(data_dir / "member" / stamp_name).value_or(0); etcd > 0) {
    ::kill(etcd, SIGKILL);
  }
}

fs::path log_folder(const fs::path& data_dir) {
  return data_dir / "member" / "wal";
}

std::uint32_t keys_at_start(const fs::path& data_dir) {
  std::uint32_t keys = 0;
  std::ifstream(data_dir / "member" / stamp_name) >> keys;
  return keys;
}

member_disk::member_disk(const fs::path& data_dir)
    : folder_(without_slash(data_dir)), enrolled_(enrolled_file(data_dir)) {
  make_private_folder(folder_);
  lock(folder_);
  log_ = summarise_log(log_folder(folder_));
  fs::remove(folder_ / witnessed_name);  // it may have been restored with the log
  if (fs::exists(log_folder(folder_))) {
    fs::remove(founding_);
  }
}

member_phase member_disk::phase() const {
  if (!log_files(log_folder(folder_)).empty()) {
    return is_as_left() ? member_phase::intact : member_phase::doubtful;
  }
  if (founding_id() != 0) {
    return member_phase::founding;
  }
  return fs::exists(enrolled_) ? member_phase::emptied : member_phase::unused;
}

/// A tool that restores only the files that differ leaves the stamp alone, but it then sets the log's
/// modification time, which etcd's own writes always leave equal to its change time.
bool member_disk::is_as_left() const {
  const struct stat newest = status_of(log_files(log_folder(folder_)).back());
  return fs::exists(enrolled_) && util::read_file(enrolled_) == fingerprint() &&
         newest.st_mtim.tv_sec == newest.st_ctim.tv_sec && newest.st_mtim.tv_nsec == newest.st_ctim.tv_nsec;
}

std::string member_disk::fingerprint() const {
  const struct stat stamp = status_of(member_ / stamp_name);
  return fmt::format("{} {}.{:09} {}", stamp.st_ino, stamp.st_ctim.tv_sec, stamp.st_ctim.tv_nsec,
                     util::read_file("/proc/sys/kernel/random/boot_id"));
}

std::uint64_t member_disk::founding_id() const {
  std::uint64_t id = 0;
  std::ifstream(founding_) >> id;
  return id;
}

std::optional<recovery> member_disk::take_recovery() const {
  for (const recovery each : {recovery::follow_survivor, recovery::empty}) {
    if (fs::remove(request_file(folder_, each)) && fits(each, folder_)) {
      return each;
    }
  }
  return std::nullopt;
}

disk_trust member_disk::trust(bool has_witness) const {
  const disk_trust found = has_log(folder_) ? trust_in(folder_, log_) : disk_trust::none;
  if (found == disk_trust::refused) {  // or it would lie in wait for witnesses that know less
    fs::remove(request_file(folder_, recovery::trust_disk));
  }
  return found == disk_trust::awaits_edges && !has_witness ? disk_trust::granted : found;
}

std::set<std::string> member_disk::compared() const {
  std::ifstream file(comparing_);
  return {std::istream_iterator<std::string>(file), {}};
}

void member_disk::mark_compared(const std::set<std::string>& names) const {
  util::write_file(comparing_, fmt::to_string(fmt::join(names, "\n")));
}

void member_disk::mark_unused() const {
  fs::remove(comparing_);
  for (const char* name : recovery_names) {
    fs::remove(folder_ / name);
  }
  fs::remove(folder_ / emptied_name);
  fs::remove(enrolled_);
}

void member_disk::mark_restored() const {
  mark_unused();
  util::write_file(restored_, "");
}

bool member_disk::is_restored() const {
  return fs::exists(restored_);
}

void member_disk::mark_emptied_on_request() const {
  mark_unused();
  util::write_file(folder_ / emptied_name, "");
}

void member_disk::mark_founding(std::uint64_t id) const {
  util::write_file(founding_, std::to_string(id));
}

void member_disk::mark_started(std::uint32_t keys) const {
  fs::remove(restored_);
  fs::remove(comparing_);
  fs::remove(request_file(folder_, recovery::trust_disk));
  fs::remove(folder_ / witnessed_name);
  make_private_folder(member_);
  util::write_file(member_ / stamp_name, std::to_string(keys));
  util::write_file(enrolled_, fingerprint());
  util::flush_folder(folder_);
  // etcd inherits this lock, by which end_etcd() finds it. Unlike a pid file, it cannot outlive the process.
  struct flock held = whole_file_lock();
  ::fcntl(::open((member_ / stamp_name).c_str(), O_WRONLY), F_SETLK, &held);  // NOLINT(android-cloexec-open)
}

void member_disk::set_log_aside(const std::optional<log_summary>& working) const {
  util::write_file(enrolled_, "");
  fs::remove(founding_);
  if (log_files(log_folder(folder_)).empty()) {
    fs::remove_all(member_);
    return;
  }
  const bool continued = working && log_.etcd_cluster_id == working->etcd_cluster_id &&
                         log_.last.term <= working->last.term && log_.last.index <= working->last.index;
  const fs::path destination =
      folder_ / (continued ? "previous"
                           : fmt::format("set-aside.{:x}.{}.{}", log_.etcd_cluster_id, log_.last.term,
                                         log_.last.index));
  if (working && !continued) {
    log::error("this member's log has entries that the working etcd lacks, and is kept",
               {{"folder", destination.string()}});
  }
  fs::remove_all(destination);
  fs::rename(member_, destination);  // all at once: half a log is worse than none
}

}  // namespace touchline::origin
