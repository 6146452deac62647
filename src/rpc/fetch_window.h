// A budget of bytes in flight, for fetches that can wait. A blob's size is not known until it comes, so each
// counts as the mean of the last few. One fetch may always be open.
#pragma once

#include <cstddef>

namespace touchline::rpc {

class fetch_window {
 public:
  explicit fetch_window(std::size_t budget_bytes)
      : budget_bytes_(budget_bytes), mean_bytes_(budget_bytes / 2) {}

  /// If it is true, call end() when the fetch is over.
  [[nodiscard]] bool try_begin() {
    const bool fits = open_ == 0 || (open_ < max_open && (open_ + 1) * mean_bytes_ <= budget_bytes_);
    open_ += fits ? 1 : 0;
    return fits;
  }
  void note_size(std::size_t bytes) { mean_bytes_ = ((3 * mean_bytes_) + bytes) / 4; }
  void end() { --open_; }
  [[nodiscard]] bool is_idle() const { return open_ == 0; }
  [[nodiscard]] std::size_t budget_bytes() const { return budget_bytes_; }
  void set_budget_bytes(std::size_t bytes) { budget_bytes_ = bytes; }

 private:
  static constexpr std::size_t max_open = 16;

  std::size_t budget_bytes_;
  std::size_t mean_bytes_;
  std::size_t open_ = 0;
};

}  // namespace touchline::rpc
