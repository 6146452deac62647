// The lean server's receipts, which have the product's size and its MAC, and the log that they are flushed
// to.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <fmt/compile.h>
#include <sodium.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <system_error>
#include <vector>

#include "io/socket.h"

namespace touchline::bench {

struct impression {
  std::uint32_t viewer = 0;
  std::uint32_t segment = 0;
};

using segment_list = absl::InlinedVector<std::uint32_t, 4>;

class receipt_log {
 public:
  using receipt = std::array<char, 40>;

  static receipt sign(impression seen) {
    static constexpr std::array<unsigned char, crypto_shorthash_siphashx24_KEYBYTES>
        key{};  // it guards nothing
    std::array<std::uint64_t, 2> mac{};
    crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(mac.data()),
                                reinterpret_cast<const unsigned char*>(&seen), sizeof seen, key.data());
    receipt text{};
    fmt::format_to(text.data(), FMT_COMPILE("{:08x}{:08x}{:016x}{:08x}"), seen.segment, seen.viewer, mac[0],
                   mac[1] >> 32);
    return text;
  }

  /// Takes a list with `gap` characters between receipts, up to the first that is forged. Returns their
  /// segments.
  segment_list take(std::string_view list, std::size_t gap) {
    segment_list segments;
    for (; list.size() >= sizeof(receipt); list.remove_prefix(std::min(list.size(), sizeof(receipt) + gap))) {
      impression seen;
      std::from_chars(&list.front(), &list[8], seen.segment, 16);
      std::from_chars(&list[8], &list[16], seen.viewer, 16);
      if (sodium_memcmp(sign(seen).data(), list.data(), sizeof(receipt)) != 0) {
        break;
      }
      unflushed_.push_back(seen);
      segments.push_back(seen.segment);
    }
    return segments;
  }

  void flush() {
    if (write(file_.get(), unflushed_.data(), unflushed_.size() * sizeof(impression)) < 0 ||
        fdatasync(file_.get()) != 0) {
      throw std::system_error(errno, std::generic_category(), "cannot write the log of receipts");
    }
    unflushed_.clear();
    ++flushes_;
  }
  [[nodiscard]] std::uint32_t flushes() const { return flushes_; }

 private:
  io::unique_fd file_ =
      io::checked_fd(open("/var/tmp", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600), "a log file");
  std::vector<impression> unflushed_;
  std::uint32_t flushes_ = 0;
};

}  // namespace touchline::bench
