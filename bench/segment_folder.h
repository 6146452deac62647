// A folder of ready-made segments, one file each, for servers that only deliver: 0.m4s, 1.m4s and so on.
#pragma once

#include <fmt/format.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

#include "io/socket.h"
#include "util/files.h"
#include "util/types.h"

namespace touchline::bench {

/// Atomically, with no flush to wait for.
inline void add_segment_file(const std::filesystem::path& folder, std::size_t number,
                             std::string_view bytes) {
  std::ofstream(folder / "next", std::ios::binary) << bytes;
  std::filesystem::rename(folder / "next", folder / fmt::format("{}.m4s", number));
}

/// The number in ".../17.m4s".
inline std::optional<std::size_t> segment_named_in(std::string_view text) {
  const std::size_t end = text.find(".m4s");
  if (end == std::string_view::npos) {
    return std::nullopt;
  }
  std::size_t number = 0;
  std::from_chars(&text[text.rfind('/', end) + 1], &text[end], number);
  return number;
}

class segment_folder {
 public:
  explicit segment_folder(std::filesystem::path path) : path_(std::move(path)) {
    inotify_add_watch(changes_.get(), path_.c_str(), IN_MOVED_TO);
  }

  /// Readable once there is something for refresh() to load.
  [[nodiscard]] int fd() const { return changes_.get(); }

  void refresh() {
    std::array<char, 4096> events{};
    while (read(changes_.get(), events.data(), events.size()) > 0) {
    }
    while (std::filesystem::exists(next_file())) {
      segments_.push_back(share(util::read_file(next_file())));
    }
  }

  /// Null if it has not come yet.
  [[nodiscard]] shared_bytes find(std::size_t number) const {
    return number < segments_.size() ? segments_[number] : nullptr;
  }

 private:
  [[nodiscard]] std::filesystem::path next_file() const {
    return path_ / fmt::format("{}.m4s", segments_.size());
  }

  std::filesystem::path path_;
  io::unique_fd changes_ = io::checked_fd(inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "a folder watch");
  std::vector<shared_bytes> segments_;
};

}  // namespace touchline::bench
