// Where archived bytes lie: an origin's own disk, or a bucket. A page is stored with every blob that it
// names, so pages can be deleted one by one. The functions block, may run on several threads, and throw their
// failures.
#pragma once

#include <fmt/format.h>

#include <limits>
#include <set>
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

/// Under the cluster's folder in a bucket.
inline std::string bucket_path(const archive::item& blob) {
  std::string path = shelf_path(blob);
  return blob.folder() == 0 ? path : path.insert(path.find('/'), fmt::format("-{:016x}", blob.folder()));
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

  /// The bytes are not checked. Null if there is no such file.
  [[nodiscard]] virtual shared_bytes get(const archive::item& blob) const = 0;
  /// The hashes that name the page's files, less any that are empty.
  [[nodiscard]] virtual std::set<std::string> list(const archive::item& page) const = 0;
  /// Comes before video is put. It gives those of the page's blobs that it had no cheaper way to store.
  [[nodiscard]] virtual std::set<std::string> prepare(const archive::item& /*page*/,
                                                      std::set<std::string> hashes) const {
    return hashes;
  }
  /// Returns once the bytes are durable.
  virtual void put(const archive::item& blob, std::string_view bytes) const = 0;
  /// The match's pages from that one up to `end`.
  virtual void erase_pages(const archive::item& first, page_number end) const = 0;
};

}  // namespace touchline::origin
