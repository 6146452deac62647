// The results of compositing a segment's parts, kept from when each part comes until the segment is put
// together. A part's bytes never change, so the descriptor is all that a result depends on.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>
#include <string>
#include <vector>

namespace touchline::overlay {

/// For one segment, and for many threads at once.
class part_proofs {
 public:
  /// Runs `composite` unless that part has been composited with that descriptor.
  std::string get(const std::string& descriptor, std::size_t index,
                  absl::FunctionRef<std::string()> composite);

 private:
  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::vector<std::string>> by_descriptor_;
};

}  // namespace touchline::overlay
