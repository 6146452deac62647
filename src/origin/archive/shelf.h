// Where archived bytes lie: an origin's own disk, or a bucket. A page is stored with every blob that it
// names, so pages can be deleted one by one. The functions block, may run on several threads, and throw their
// failures.
#pragma once

#include <fmt/format.h>

#include <limits>
#include <string>

#include "feed/archive/page.h"
#include "util/bytes.h"

namespace touchline::origin {

namespace archive = feed::archive;
using feed::page_number;

constexpr page_number all_pages = std::numeric_limits<page_number>::max();

/// Under a shelf's root. A match's pages sort by their numbers.
inline std::string shelf_path(const archive::item& blob) {
  return fmt::format("{}/{:09}/{}", blob.match(), blob.page(), util::to_hex(blob.hash()));
}

/// What the job threw. Empty if it did not.
template <class Job>
std::string error_of(const Job& job) {
  try {
    job();
    return {};
  } catch (const std::exception& failure) {
    return failure.what();
  }
}

class shelf {
 public:
  virtual ~shelf() = default;

  /// The bytes are not checked. A disk that lacks the file gives null.
  [[nodiscard]] virtual shared_bytes get(const archive::item& blob) const = 0;
  /// Returns once the bytes are durable.
  virtual void put(const archive::item& blob, std::string_view bytes) const = 0;
  virtual void erase_before(match_id match, page_number first_kept) const = 0;
};

}  // namespace touchline::origin
