// The servers under comparison, each in every tuning that is tried.
#pragma once

#include <functional>

#include "stage.h"

namespace touchline::bench {

struct contender {
  std::string name;
  std::string tuning;
  /// Starts it for this many viewers. Empty for Touchline Edge, which the load generator starts itself.
  std::function<void(stage&, std::size_t viewers)> start;
  /// It only delivers a file, so all its viewers make the same choices.
  bool one_combination = false;
  bool https = false;
  /// Segments are published in parts, and viewers get them as they are made.
  bool in_parts = false;

  /// Its row in the results.
  [[nodiscard]] std::string row() const { return https ? name + "_https" : name; }
};

std::vector<contender> all_contenders();

/// `command` is run with HOST:PORT and a segment_folder after it, in `processes` copies or as many as fit.
contender file_server(std::string name, const std::vector<std::string>& command, std::size_t processes = 0);

}  // namespace touchline::bench
