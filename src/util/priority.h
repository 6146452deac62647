// The classes of work that share one thread, and the rule for whose turn it is.
//
// The first class that has work goes next. A class that has had work waiting for `max_starvation_us` also
// gets its minimum share of the thread's time, until it has caught up. So a short burst runs in strict
// order, and a long one starves nothing.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace touchline::util {

enum class priority : std::uint8_t {
  peers,         // other nodes' messages, results from other threads, and timers that name no class
  prompt_reads,  // requests from clients that do not long-poll, and so cannot wait for a slow burst to end
  writes,        // responses to clients
  compositing,   // starting and finishing composites
  reads,         // other requests from clients
  handshakes,    // opening and closing connections
  upkeep,        // repair, compaction, reports
};

constexpr std::size_t priority_count = 7;
using priority_set = std::bitset<priority_count>;

constexpr std::size_t index_of(priority level) {
  return static_cast<std::size_t>(level);
}

class priority_arbiter {
 public:
  /// How long a class runs before the arbiter is asked again.
  static constexpr std::int64_t slice_us = 2000;
  /// Long enough for most of a burst, and short of the 350 ms within which a node must begin a response.
  static constexpr std::int64_t max_starvation_us = 200'000;

  /// Whose turn it is, among the classes that have work. Nothing if none has.
  [[nodiscard]] std::optional<priority> next(priority_set ready) const;
  /// A class among them that is owed a slice of its minimum share.
  [[nodiscard]] std::optional<priority> overdue(priority_set ready) const;
  /// Records that `ran` used the thread, and which classes had work left afterwards.
  void charge(priority ran, std::int64_t elapsed_us, priority_set ready);

 private:
  struct account {
    std::int64_t backlogged_us = 0;  // for how long it has had work without a break
    std::int64_t owed_us = 0;
  };

  std::array<account, priority_count> accounts_;
};

}  // namespace touchline::util
