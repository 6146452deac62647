// Keeps a rendition_cap's history in a file, so that an edge that restarts lists what it listed before.
#pragma once

#include <filesystem>
#include <optional>

#include "edge/load/rendition_cap.h"
#include "io/loop.h"

namespace touchline::edge {

class kept_withdrawals {
 public:
  kept_withdrawals(io::loop& loop, std::filesystem::path file, rendition_cap& cap);

 private:
  void save(const rendition_cap::withdrawals& all);

  io::loop& loop_;
  std::filesystem::path file_;
  /// A full link cannot wait for a disk. Most edges never withdraw a rendition, and never start it.
  std::optional<io::workers> writer_;
};

}  // namespace touchline::edge
