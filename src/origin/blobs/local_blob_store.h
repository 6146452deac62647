// One origin's own copies of segments, by SHA-256: a file each, and the newest in memory too.
// The disk is never trusted. A file counts only once this process has flushed it or checked its hash.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "origin/offload.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::origin {

struct blob {
  std::string hash;
  shared_bytes bytes;

  static blob of(std::string content);
};

/// Null unless the file can be read, and has that hash.
shared_bytes read_checked(const std::filesystem::path& path, const std::string& hash);
/// Those that name files there, as far as it can be read.
std::set<std::string> hashes_in(const std::filesystem::path& folder);

class local_blob_store {
 public:
  /// Empty once the bytes are flushed; otherwise why they are not.
  using write_callback = std::function<void(const std::string& error)>;
  using read_callback = std::function<void(shared_bytes)>;

  local_blob_store(util::scheduler& clock, std::filesystem::path folder, offload writer, offload reader);

  void write(const blob& item, write_callback done);
  /// Null if there is no intact copy. `done` may run before this returns.
  void read(const std::string& hash, read_callback done);
  /// In memory only.
  void remember(const blob& item);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] bool on_disk(const std::string& hash) const;
  /// The disk did not take the last segment that it was given, nor the same bytes since.
  [[nodiscard]] bool failing() const { return failing_; }
  /// Deletes the files that are not wanted, sparing any that a publisher may be about to seal.
  void prune(const std::set<std::string>& wanted);
  /// Ceases to count the files that have gone, and checks one more by its hash.
  void audit(std::function<void()> done);

 private:
  struct file {
    millis written_ms = 0;
    bool valid = false;
  };

  [[nodiscard]] std::filesystem::path path_of(const std::string& hash) const;
  void list_files();
  void read_from_disk(const std::string& hash, read_callback done);
  /// Those that came during one flush share the next.
  void flush_next();
  void on_written(const blob& item, const std::string& error);
  void note_outcome(const shared_bytes& bytes, const std::string& error);

  util::scheduler& clock_;
  std::filesystem::path folder_;
  offload writer_;
  offload reader_;
  std::map<std::string, file> files_;
  std::string last_audited_;
  std::map<std::string, std::vector<write_callback>> writing_;
  std::size_t writing_bytes_ = 0;
  std::deque<blob> unflushed_;  // those of `writing_` that the writer has yet to get
  bool flushing_ = false;
  std::map<std::string, shared_bytes> cache_;
  std::deque<std::string> cache_order_;  // oldest first
  std::size_t cache_bytes_ = 0;
  bool failing_ = false;
  util::timer next_trial_{clock_};
  prometheus::Counter& disk_failures_ =
      util::counter("touchline_origin_disk_failures_total", "Segments that this origin's disk did not take");
  prometheus::Counter& damaged_files_ =
      util::counter("touchline_origin_damaged_files_total", "Stored segments that failed their hash");
  prometheus::Gauge& file_count_ = util::gauge("touchline_origin_files", "Segments on this origin's disk");
};

}  // namespace touchline::origin
