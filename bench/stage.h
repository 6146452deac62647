// The processes and files of one trial. They run on the server's cores unless that is said, and are
// stopped at the end.
#pragma once

#include <list>
#include <optional>

#include "ctl/child_process.h"
#include "ctl/cluster_file.h"
#include "workload.h"

namespace touchline::bench {

class stage {
 public:
  explicit stage(const workload& load);
  stage(const stage&) = delete;
  stage& operator=(const stage&) = delete;
  ~stage();

  /// A new host:port on loopback.
  std::string new_address();
  /// Returns the file that takes its output.
  /// With `pinned_as`, it is the nth of its kind, and keeps to the nth core.
  std::filesystem::path start(const std::vector<std::string>& argv,
                              std::optional<std::size_t> pinned_as = {});
  /// Edges that are added after this speak HTTPS, with path("certificate.pem") and path("key.pem").
  void issue_certificate();
  /// One compositing backend for each of `count` cores, and one more to take the feed. Returns the former.
  std::vector<std::string> start_backends(std::size_t count, bool pinned = false);
  /// For a server that only delivers files. A backend on the viewers' cores takes the feed, and puts each
  /// segment in memory("segments"). It answers a viewer's request with that file's name, once it is there.
  std::string start_file_writer();
  /// The publisher will call this one.
  void add_origin(const std::string& address);
  /// Viewers will be spread evenly over these.
  void add_edge(const std::string& address);
  [[nodiscard]] std::size_t edges() const { return cluster_.nodes.size() - 1; }
  /// Waits until everything listens, and describes it for the load generator.
  std::filesystem::path describe();

  /// A file in this trial's folder.
  [[nodiscard]] std::filesystem::path path(std::string_view name) const { return folder_ / name; }
  /// A folder in memory.
  [[nodiscard]] std::filesystem::path memory(std::string_view name) const { return memory_ / name; }
  [[nodiscard]] const workload& load() const { return load_; }

 private:
  std::filesystem::path start_on(const std::vector<int>& cores, const std::vector<std::string>& argv);

  const workload& load_;
  std::filesystem::path folder_;
  std::filesystem::path memory_;
  std::string host_;
  std::vector<std::string> addresses_;
  std::list<ctl::child_process> processes_;
  ctl::cluster_file cluster_;
};

/// Sleeps, and throws if the user has asked to stop. The first call must come before any thread starts.
void pause_for(millis duration_ms);

/// How many processes it takes to hold this many descriptors: a whole number for each server core, or, if
/// `fewest`, as few as the file limit allows.
std::size_t processes_for(const workload& load, std::size_t files, bool fewest = false);
std::size_t file_limit();
/// The product's rule: processes are pinned if there is exactly one for each core.
bool can_pin(const workload& load, std::size_t processes);

}  // namespace touchline::bench
