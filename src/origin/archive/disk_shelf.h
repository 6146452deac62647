// The archive on an origin's own disk. It shares that disk with the live store and with etcd, so it stops
// growing while they still have room.
#pragma once

#include <filesystem>
#include <functional>

#include "origin/archive/shelf.h"

namespace touchline::origin {

/// In an origin's data folder.
constexpr const char* archive_folder = "archive-1";

class disk_shelf final : public shelf {
 public:
  using space_query = std::function<std::filesystem::space_info(const std::filesystem::path&)>;

  disk_shelf(std::filesystem::path folder, std::filesystem::path live_folder, space_query space = {});

  [[nodiscard]] shared_bytes get(const archive::item& blob) const override;
  [[nodiscard]] std::set<std::string> list(const archive::item& page) const override;
  /// Links those that are intact in the live store. Throws if the disk is short of room.
  [[nodiscard]] std::set<std::string> prepare(const archive::item& page,
                                              std::set<std::string> hashes) const override;
  void put(const archive::item& blob, std::string_view bytes) const override;
  void erase_pages(const archive::item& first, page_number end) const override;

  void erase(const archive::item& blob) const;

 private:
  [[nodiscard]] std::filesystem::path folder_of(const archive::item& page) const;
  void make_folder(const archive::item& page) const;
  void require_room() const;

  std::filesystem::path folder_;
  std::filesystem::path live_folder_;
  space_query space_;
};

}  // namespace touchline::origin
