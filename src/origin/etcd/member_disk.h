// An etcd member's data folder, and what can be proved about it.
//
// The file NAME.enrolled lies beside the folder, where emptying or restoring the folder leaves it alone. It
// shows that the member has been used, and holds a fingerprint of the disk that it last started on: the
// host's boot id, and the inode and change time of a file in the folder. No copy keeps those, and restoring
// a whole machine takes a boot.
#pragma once

#include <filesystem>
#include <optional>

#include "origin/etcd/etcd_startup.h"

namespace touchline::origin {

/// What an operator can tell a member that will not start by itself. Each may lose confirmed writes.
enum class recovery : std::uint8_t { trust_disk, follow_survivor, empty };

/// The member acts on it if it is waiting, or else when it next starts. Throws.
/// False if etcd already runs there. Only `follow_survivor` is then kept, for the origin beside the member,
/// which restarts it or withdraws the request. Any other would lie in wait for a later, different disk.
bool request_recovery(const std::filesystem::path& data_dir, recovery wanted);

/// Where such a request waits. An origin, too, looks for one in its own folder.
std::filesystem::path request_file(const std::filesystem::path& data_dir, recovery wanted);
/// `trust-disk` has been asked for there, and waits for tell_witnessed().
bool awaits_witness(const std::filesystem::path& data_dir);
/// The member's log is known to have reached that index. Throws.
void tell_witnessed(const std::filesystem::path& data_dir, std::uint64_t index);
/// What has become of `trust-disk` there. It stays `granted` only until the member starts. Throws.
disk_trust trust_in(const std::filesystem::path& data_dir, const log_summary& log);
/// The log in this member's folder was begun by `recover empty`.
bool was_emptied_on_request(const std::filesystem::path& data_dir);

/// A member runs on this folder, whether or not it has started etcd yet.
bool is_in_use(const std::filesystem::path& data_dir);

/// Kills the etcd that runs on this folder, if any, so that its supervisor starts the member again.
void end_etcd(const std::filesystem::path& data_dir);

std::filesystem::path log_folder(const std::filesystem::path& data_dir);

/// What mark_started() was last given there, or 0.
std::uint32_t keys_at_start(const std::filesystem::path& data_dir);

class member_disk {
 public:
  /// Locks the folder for as long as this process, or the etcd that replaces it, runs. Throws.
  explicit member_disk(const std::filesystem::path& data_dir);

  [[nodiscard]] member_phase phase() const;
  /// As it was when the folder was opened.
  [[nodiscard]] const log_summary& log() const { return log_; }
  /// 0 unless it is founding.
  [[nodiscard]] std::uint64_t founding_id() const;
  /// It has not started since mark_restored().
  [[nodiscard]] bool is_restored() const;
  /// Each request is returned once, except `trust_disk`, which is as below.
  [[nodiscard]] std::optional<recovery> take_recovery() const;
  /// If no origin is beside the member to be a witness, the operator's word is enough.
  [[nodiscard]] disk_trust trust(bool has_witness) const;
  /// What mark_compared() was last given since the member last started.
  [[nodiscard]] std::set<std::string> compared() const;

  void mark_unused() const;
  /// The same, and no earlier log counts, wherever it is.
  void mark_restored() const;
  /// The same as mark_unused(), and the origin beside it may then found an empty store.
  void mark_emptied_on_request() const;
  void mark_compared(const std::set<std::string>& names) const;
  void mark_founding(std::uint64_t id) const;
  /// Just before etcd starts, with the cluster::fingerprint_of() the keys that it will load.
  void mark_started(std::uint32_t keys = 0) const;
  void commit_log_as_voter() const { commit_as_voter(log_folder(folder_)); }
  /// Moves the log out of etcd's way. It is kept for good unless `working`, the others' log, continues it,
  /// and otherwise until the next one takes its place. A restore has no `working`.
  void set_log_aside(const std::optional<log_summary>& working) const;

 private:
  [[nodiscard]] bool is_as_left() const;
  [[nodiscard]] std::string fingerprint() const;

  std::filesystem::path folder_;
  std::filesystem::path member_ = folder_ / "member";  // etcd's own
  std::filesystem::path founding_ = folder_ / "founding";
  std::filesystem::path restored_ = folder_ / "restored";
  std::filesystem::path comparing_ = folder_ / "comparing";
  std::filesystem::path enrolled_;
  log_summary log_;
};

}  // namespace touchline::origin
