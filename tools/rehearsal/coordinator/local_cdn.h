// A real nginx as each of a rehearsal's CDNs, with the settings that `touchline nginx` prints. Each has an
// address of its own, outside the limited links.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "ctl/child_process.h"
#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::rehearsal {

class local_cdn {
 public:
  /// URLs on which no other rehearsal is likely to listen.
  static std::vector<std::string> draw_urls(std::uint32_t count, bool https);
  static bool has_address(std::uint32_t address);

  /// For the cluster in that folder, whose settings name such URLs. Throws if nginx cannot be run.
  explicit local_cdn(const std::filesystem::path& cluster);

  /// Of the first. `what` is `kill` or `pause`.
  void fail(action what);
  void recover();
  /// How many objects they have fetched from the edges, and in how many requests.
  [[nodiscard]] util::json pulls() const;

 private:
  struct cache {
    void start();

    std::filesystem::path folder;
    std::optional<ctl::child_process> nginx;
  };

  std::deque<cache> caches_;
};

}  // namespace touchline::rehearsal
