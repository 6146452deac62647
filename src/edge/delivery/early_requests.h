// Counts the held requests whose segment or part does not exist yet. The rest of those held are owed an
// answer now, and a fall in this count is the start of a burst.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "model/types.h"

namespace touchline::edge {

class early_requests {
 public:
  struct wanted {
    match_id match = 0;
    segment_number number = 0;
    std::uint16_t part = 0;

    bool operator==(const wanted&) const = default;
    template <class Hash>
    friend Hash AbslHashValue(Hash hash, const wanted& key) {
      return Hash::combine(std::move(hash), key.match, key.number, key.part);
    }
  };

  void add(wanted key);
  /// Does nothing if what it wanted has come since.
  void remove(wanted key);
  /// Stops counting the requests whose segment or part has come. Returns how many they were.
  std::size_t release(absl::FunctionRef<bool(wanted)> has_come);

  [[nodiscard]] std::size_t count() const { return count_; }

 private:
  absl::flat_hash_map<wanted, std::uint32_t> by_object_;
  std::size_t count_ = 0;
};

}  // namespace touchline::edge
