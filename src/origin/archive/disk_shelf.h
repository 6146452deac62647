// The archive on an origin's own disk. It shares that disk with the live store and with etcd, so it stops
// growing while they still have room.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <vector>

#include "origin/archive/shelf.h"

namespace touchline::origin {

/// In an origin's data folder.
constexpr const char* archive_folder = "archive-1";

class disk_shelf final : public shelf {
 public:
  using space_query = std::function<std::filesystem::space_info(const std::filesystem::path&)>;

  disk_shelf(std::filesystem::path folder, std::filesystem::path live_folder, space_query space = {});

  [[nodiscard]] shared_bytes get(const archive::item& blob) const override;
  void put(const archive::item& blob, std::string_view bytes) const override;
  void erase_before(match_id match, page_number first_kept) const override;

  /// Gives a page those of its blobs that are `intact` in the live store, without copying them, and names the
  /// ones that it still lacks. Throws if it lacks any and the disk is short of room.
  [[nodiscard]] std::vector<std::string> link(const archive::item& page, const std::set<std::string>& hashes,
                                              const std::set<std::string>& intact) const;
  void erase(const archive::item& blob) const;

 private:
  void require_room() const;

  std::filesystem::path folder_;
  std::filesystem::path live_folder_;
  space_query space_;
};

}  // namespace touchline::origin
