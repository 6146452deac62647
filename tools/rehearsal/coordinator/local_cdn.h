// A real nginx as a rehearsal's CDN, with the settings that `touchline nginx` prints. It has an address of
// its own, outside the limited links.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "ctl/child_process.h"
#include "rehearsal/scenario/scenario.h"
#include "util/json.h"

namespace touchline::rehearsal {

class local_cdn {
 public:
  /// A URL on which no other rehearsal is likely to listen.
  static std::string draw_url(bool https);
  static bool has_address(std::uint32_t address);

  /// For the cluster in that folder, whose settings name such a URL. Throws if nginx cannot be run.
  explicit local_cdn(const std::filesystem::path& cluster);

  /// `what` is `kill` or `pause`.
  void fail(action what);
  void recover();
  /// How many objects it has fetched from the edges, and in how many requests.
  [[nodiscard]] util::json pulls() const;

 private:
  void start();

  std::filesystem::path folder_;
  std::optional<ctl::child_process> nginx_;
};

}  // namespace touchline::rehearsal
