// FFmpeg waits for the next number of a live HLS playlist, even if a restarted encoder has begun to count
// anew. This tells such a source from one that has paused, by reading the playlist while no packet comes.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace touchline::ingest {

class playlist_watch {
 public:
  /// `fetch` gives the playlist's text, or throws.
  explicit playlist_watch(std::function<std::string()> fetch) : fetch_(std::move(fetch)) {}

  /// To be called often during a read that began at `began_us`.
  void check(std::int64_t began_us);
  /// The playlist has gone on, and FFmpeg has not followed.
  [[nodiscard]] bool is_left_behind() const;

 private:
  std::function<std::string()> fetch_;
  std::int64_t checked_us_ = 0;
  std::optional<std::uint64_t> next_number_;
  int changes_ = 0;  // during this read
};

}  // namespace touchline::ingest
