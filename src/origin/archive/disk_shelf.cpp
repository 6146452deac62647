#include "origin/archive/disk_shelf.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "origin/blobs/local_blob_store.h"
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

fs::path disk_shelf::folder_of(const archive::item& page) const {
  return (folder_ / shelf_path(page)).parent_path();
}

void disk_shelf::make_folder(const archive::item& page) const {
  if (const fs::path folder = folder_of(page); fs::create_directories(folder)) {
    for (const fs::path& each : {folder.parent_path(), folder_, folder_.parent_path()}) {
      util::flush_folder(each);
    }
  }
}

std::set<std::string> disk_shelf::list(const archive::item& page) const {
  const fs::path folder = folder_of(page);
  std::set<std::string> hashes = hashes_in(folder);
  std::erase_if(hashes, [&](const std::string& hash) {
    std::error_code failed;
    return fs::file_size(folder / util::to_hex(hash), failed) == 0 || failed;
  });
  return hashes;
}

std::set<std::string> disk_shelf::prepare(const archive::item& page, std::set<std::string> hashes) const {
  make_folder(page);
  require_room();
  const fs::path folder = folder_of(page);
  std::erase_if(hashes, [&](const std::string& hash) {
    const std::string name = util::to_hex(hash);
    if (!read_checked(live_folder_ / name, hash)) {
      return false;
    }
    std::error_code refused;  // as when the archive has a disk of its own
    fs::create_hard_link(live_folder_ / name, folder / name, refused);
    return !refused;
  });
  util::flush_folder(folder);
  return hashes;
}

void disk_shelf::put(const archive::item& blob, std::string_view bytes) const {
  make_folder(blob);
  util::write_file(folder_ / shelf_path(blob), bytes);
}

void disk_shelf::erase(const archive::item& blob) const {
  fs::remove(folder_ / shelf_path(blob));
}

void disk_shelf::erase_pages(const archive::item& first, page_number end) const {
  const fs::path pages = folder_of(first).parent_path();
  for (const page_number page : numbers_in(pages)) {
    if (page >= first.page() && page < end) {
      fs::remove_all(folder_of(archive::item_at(first.match(), page)));
    }
  }
  if (end == all_pages) {
    fs::remove_all(pages);
  }
}

// While the archive takes nothing, the live store keeps each segment for twice as long.
void disk_shelf::require_room() const {
  const fs::space_info space = space_ ? space_(folder_) : fs::space(folder_);
  std::uintmax_t reserved = std::min(spare_bytes, space.capacity / 10);
  if (space.available >= reserved + (space.capacity - space.free)) {
    return;  // the live store is no larger than all that is in use
  }
  std::map<fs::file_time_type, std::uintmax_t, std::greater<>> bytes_by_time;
  std::error_code gone;
  for (const fs::directory_entry& entry : fs::directory_iterator(live_folder_, gone)) {
    if (const std::uintmax_t size = entry.file_size(gone); !gone) {
      bytes_by_time[entry.last_write_time(gone)] += size;
    }
  }
  // Older files are those that wait for the archive. They are the growth that the room is kept for.
  for (const auto& [written, size] : bytes_by_time) {
    reserved +=
        written + std::chrono::milliseconds(feed::retention_ms) >= bytes_by_time.begin()->first ? size : 0;
  }
  if (space.available < reserved) {
    throw std::runtime_error(fmt::format("the disk has {} MiB free, and {} MiB are kept for live video",
                                         space.available >> 20, reserved >> 20));
  }
}

}  // namespace touchline::origin
