#include "cluster/data_folder.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* owner_mark = "owner.";
constexpr const char* next_owner_mark = "next-owner.";
constexpr const char* keeper_mark = "kept-by.";
constexpr const char* keys_mark = "keys-generation.";
constexpr const char* set_aside = "set-aside";

/// For data that must never come back by itself.
std::string unclaimable_label() {
  return data_owner{"unknown", random_store_id()}.label();
}

std::string keeper_label(const std::string& name, node_id id) {
  return fmt::format("{}.{}", name, id);
}

std::vector<std::string> labels_in(const fs::path& folder, std::string_view mark) {
  std::vector<std::string> labels;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const std::string name = entry.path().filename();
        name.starts_with(mark) && !name.ends_with(".draft")) {
      labels.push_back(name.substr(mark.size()));
    }
  }
  return labels;
}

/// A mount point, or a link to a folder.
bool is_volume(const fs::path& entry) {
  struct statx status{};
  ::statx(AT_FDCWD, entry.c_str(), 0, STATX_TYPE, &status);
  return S_ISDIR(status.stx_mode) &&
         (fs::is_symlink(entry) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
}

std::vector<fs::path> entries_in(const fs::path& folder) {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(owner_mark) && !name.starts_with(next_owner_mark) && !name.starts_with(keys_mark) &&
        name != set_aside && name != "lost+found") {
      found.push_back(entry.path());
    }
  }
  return found;
}

std::vector<fs::path> volumes_in(const fs::path& folder) {
  std::vector<fs::path> found = entries_in(folder);
  std::erase_if(found, std::not_fn(is_volume));
  return found;
}

bool has_data(const fs::path& folder) {
  return std::ranges::any_of(entries_in(folder),
                             [](const fs::path& entry) { return !is_volume(entry) || has_data(entry); });
}

/// A folder that was set aside before its volume was mounted must be copied there.
void move_entry(const fs::path& from, const fs::path& to) {
  try {
    fs::rename(from, to);
    return;
  } catch (const fs::filesystem_error& error) {
    if (error.code() != std::errc::cross_device_link) {
      throw;
    }
  }
  if (fs::is_directory(from)) {
    fs::create_directory(to);
    util::flush_folder(to.parent_path());
    for (const fs::path& entry : entries_in(from)) {
      move_entry(entry, to / entry.filename());
    }
  } else {
    util::write_file(to, util::read_file(from));
  }
  fs::remove(from);
}

/// Volumes stay where they are.
void move_data(const fs::path& from, const fs::path& to) {
  for (const fs::path& entry : entries_in(from)) {
    if (!is_volume(entry)) {
      fs::create_directories(to);
      move_entry(entry, to / entry.filename());
    }
  }
}

void take_back(const fs::path& returning, const fs::path& to) {
  if (!fs::exists(returning)) {
    return;
  }
  log::info("data that was set aside is in use again", {{"folder", returning.string()}});
  for (const fs::path& entry : entries_in(returning)) {
    const fs::path place = to / entry.filename();
    is_volume(place) && !is_volume(entry) ? take_back(entry, place) : move_entry(entry, place);
  }
  fs::remove(returning);
}

/// Each step can be repeated: the old mark goes only when its files have, and the new one comes last.
void finish_move(const fs::path& folder, const std::string& next) {
  if (const std::vector<std::string> previous = labels_in(folder, owner_mark); !previous.empty()) {
    const bool claimable = previous.size() == 1 && !previous.front().ends_with(store_text(no_store));
    const fs::path aside = fs::path(set_aside) / (claimable ? previous.front() : unclaimable_label());
    if (has_data(folder)) {
      log::warn("data of another cluster or store is set aside", {{"folder", (folder / aside).string()}});
    }
    move_data(folder, folder / aside);
    for (const fs::path& volume : volumes_in(folder)) {
      move_data(volume, volume / aside);
      util::flush_folder(volume);  // the marks are on another disk, whose writes could otherwise come first
    }
    for (const std::string& label : previous) {
      fs::remove(folder / (owner_mark + label));
    }
  }
  for (const fs::path& volume : volumes_in(folder)) {
    take_back(volume / set_aside / next, volume);
    util::flush_folder(volume);
  }
  take_back(folder / set_aside / next, folder);
  fs::rename(folder / (next_owner_mark + next), folder / (owner_mark + next));
}

void change_owner(const fs::path& folder, const data_owner& next) {
  util::write_file(folder / (next_owner_mark + next.label()), "");
  finish_move(folder, next.label());
}

}  // namespace

data_owner open_data_folder(const fs::path& folder, const std::string& cluster_id) {
  for (const std::string& next : labels_in(folder, next_owner_mark)) {
    finish_move(folder, next);
  }
  data_owner owner{cluster_id};
  std::vector<std::string> labels = labels_in(folder, owner_mark);
  if (labels.empty()) {
    const data_owner writer =
        owner.predates_store_ids() ? data_owner{cluster_id, unnamed_store} : data_owner{"unknown"};
    labels.push_back((has_data(folder) ? writer : owner).label());
    util::write_file(folder / (owner_mark + labels.front()), "");
  }
  // Two marks mean that one folder has been copied over another.
  if (labels.size() > 1 || !labels.front().starts_with(cluster_id + ".") ||
      !absl::SimpleHexAtoi(labels.front().substr(cluster_id.size() + 1), &owner.store)) {
    owner.store = no_store;
    change_owner(folder, owner);
  }
  return owner;
}

void reassign_data_folder(const fs::path& folder, const data_owner& next) {
  // A node without a store has heard from nobody, so its files hold nothing and can stay.
  const fs::path storeless = folder / (owner_mark + data_owner{next.cluster_id}.label());
  if (fs::exists(storeless) && !fs::exists(folder / set_aside / next.label())) {
    const fs::path mark = folder / (owner_mark + next.label());
    fs::rename(storeless, mark);
    util::write_file(mark, "");  // flushes the folder
  } else {
    change_owner(folder, next);
  }
}

bool is_data_folder(const fs::path& folder) {
  return !labels_in(folder, owner_mark).empty();
}

void require_keeper(const fs::path& folder, const std::string& name, node_id id) {
  for (const std::string& label : labels_in(folder, keeper_mark)) {
    if (label != keeper_label(name, id)) {
      throw std::runtime_error(fmt::format(
          "{} holds the data of {} (a node's name and id), but the settings make this node {}. Keep every "
          "[[node]] in its first order, removed ones too, and give each node its own folder",
          folder.string(), label, keeper_label(name, id)));
    }
  }
}

void mark_keeper(const fs::path& folder, const std::string& name, node_id id) {
  try {
    if (const fs::path mark = folder / (keeper_mark + keeper_label(name, id)); !fs::exists(mark)) {
      util::write_file(mark, "");
    }
  } catch (const std::exception& error) {
    log::warn("the data folder could not be marked as this node's", {{"cause", error.what()}});
  }
}

fs::path keys_generation_file(const fs::path& folder, const std::string& cluster_id) {
  return folder / (keys_mark + cluster_id);
}

std::optional<fs::path> place_of(const fs::path& folder, const data_owner& owner) {
  if (fs::exists(folder / (owner_mark + owner.label()))) {
    return folder;
  }
  const fs::path aside = folder / set_aside / owner.label();
  return fs::exists(aside) ? std::optional(aside) : std::nullopt;
}

std::vector<fs::path> places_of(const fs::path& folder, const std::string& cluster_id) {
  std::vector<fs::path> places{folder};
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder / set_aside, absent)) {
    if (entry.path().filename().string().starts_with(cluster_id + ".")) {
      places.push_back(entry.path());
    }
  }
  return places;
}

void add_set_aside(const fs::path& folder, const data_owner& owner,
                   const std::function<void(const fs::path&)>& write) {
  const fs::path draft = fs::path(set_aside) / "draft";
  const fs::path aside = fs::path(set_aside) / owner.label();
  const std::vector<fs::path> volumes = volumes_in(folder);
  const auto discard = [&] {
    fs::remove_all(folder / draft);
    std::ranges::for_each(volumes, [&](const fs::path& volume) { fs::remove_all(volume / draft); });
  };
  discard();
  fs::create_directories(folder / draft);
  try {
    for (const fs::path& volume : volumes) {
      fs::create_directories(volume / draft);
      fs::create_directory_symlink(fs::absolute(volume / draft), folder / draft / volume.filename());
    }
    write(folder / draft);
  } catch (const std::exception&) {
    discard();
    throw;
  }
  for (const fs::path& volume : volumes) {
    fs::remove(folder / draft / volume.filename());
    if (fs::exists(volume / aside)) {  // from an attempt that died before the last rename
      fs::rename(volume / aside, volume / set_aside / unclaimable_label());
    }
    fs::rename(volume / draft, volume / aside);
    util::flush_folder(volume / set_aside);
  }
  fs::rename(folder / draft, folder / aside);
}

}  // namespace touchline::cluster
