#include "origin/archive/disk_shelf.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "util/files.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;

/// For etcd, logs and new matches. A small disk keeps a tenth of itself.
constexpr std::uintmax_t spare_bytes = std::uintmax_t{2} << 30;

std::vector<std::uint32_t> numbers_in(const fs::path& folder) {
  std::vector<std::uint32_t> numbers;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, ignored)) {
    if (std::uint32_t number = 0; absl::SimpleAtoi(entry.path().filename().string(), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace

disk_shelf::disk_shelf(fs::path folder, fs::path live_folder, space_query space)
    : folder_(std::move(folder)), live_folder_(std::move(live_folder)), space_(std::move(space)) {}

shared_bytes disk_shelf::get(const archive::item& blob) const {
  const fs::path file = folder_ / shelf_path(blob);
  return fs::exists(file) ? share(util::read_file(file)) : nullptr;
}

void disk_shelf::put(const archive::item& blob, std::string_view bytes) const {
  util::write_file(folder_ / shelf_path(blob), bytes);
}

void disk_shelf::erase(const archive::item& blob) const {
  fs::remove(folder_ / shelf_path(blob));
}

void disk_shelf::erase_before(match_id match, page_number first_kept) const {
  const fs::path pages = folder_ / std::to_string(match);
  for (const page_number page : numbers_in(pages)) {
    if (page < first_kept) {
      fs::remove_all(folder_ / shelf_path(archive::item_at(match, page)));
    }
  }
  if (first_kept == all_pages) {
    fs::remove_all(pages);
  }
}

std::vector<std::string> disk_shelf::link(const archive::item& page, const std::set<std::string>& hashes,
                                          const std::set<std::string>& intact) const {
  const fs::path folder = (folder_ / shelf_path(page)).parent_path();
  std::vector<std::string> lacking;
  std::ranges::copy_if(hashes, std::back_inserter(lacking),
                       [&](const std::string& hash) { return !fs::exists(folder / util::to_hex(hash)); });
  if (!lacking.empty()) {
    fs::create_directories(folder);
    require_room();
  }
  std::erase_if(lacking, [&](const std::string& hash) {
    std::error_code refused;  // as when the archive has a disk of its own
    if (intact.contains(hash)) {
      fs::create_hard_link(live_folder_ / util::to_hex(hash), folder / util::to_hex(hash), refused);
    }
    return intact.contains(hash) && !refused;
  });
  for (const fs::path& each : {folder, folder.parent_path(), folder_, folder_.parent_path()}) {
    util::flush_folder(each);
  }
  return lacking;
}

// While the archive takes nothing, the live store keeps each segment for twice as long.
void disk_shelf::require_room() const {
  const fs::space_info space = space_ ? space_(folder_) : fs::space(folder_);
  std::uintmax_t reserved = std::min(spare_bytes, space.capacity / 10);
  if (space.available >= reserved + (space.capacity - space.free)) {
    return;  // the live store is no larger than all that is in use
  }
  std::error_code gone;
  for (const fs::directory_entry& entry : fs::directory_iterator(live_folder_, gone)) {
    const std::uintmax_t size = entry.file_size(gone);
    reserved += gone ? 0 : size;
  }
  if (space.available < reserved) {
    throw std::runtime_error(fmt::format("the disk has {} MiB free, and {} MiB are kept for live video",
                                         space.available >> 20, reserved >> 20));
  }
}

}  // namespace touchline::origin
