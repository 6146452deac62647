#include "cluster/data_folder.h"

#include <absl/strings/numbers.h>

#include <optional>
#include <vector>

#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* owner_mark = "owner.";
constexpr const char* next_owner_mark = "next-owner.";
constexpr const char* set_aside = "set-aside";

std::string label_of(const data_owner& owner) {
  return owner.cluster_id + "." + store_text(owner.store);
}

/// For data that must never come back by itself.
std::string unclaimable_label() {
  return label_of({"unknown", random_store_id()});
}

std::optional<std::string> find_label(const fs::path& folder, std::string_view mark) {
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const std::string name = entry.path().filename();
        name.starts_with(mark) && !name.ends_with(".draft")) {
      return name.substr(mark.size());
    }
  }
  return std::nullopt;
}

std::vector<fs::path> data_in(const fs::path& folder) {
  std::vector<fs::path> found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(owner_mark) && !name.starts_with(next_owner_mark) && name != set_aside &&
        name != "lost+found") {
      found.push_back(entry.path());
    }
  }
  return found;
}

void move_data(const fs::path& from, const fs::path& to) {
  for (const fs::path& file : data_in(from)) {
    fs::create_directories(to);
    fs::rename(file, to / file.filename());
  }
}

/// Each step can be repeated: the old mark goes only when its files have, and the new one comes last.
void finish_move(const fs::path& folder, const std::string& next) {
  if (const std::optional<std::string> previous = find_label(folder, owner_mark)) {
    const bool has_store = !previous->ends_with(store_text(no_store));
    const fs::path destination = folder / set_aside / (has_store ? *previous : unclaimable_label());
    log::warn("data of another cluster or store is set aside", {{"folder", destination.string()}});
    move_data(folder, destination);
    fs::remove(folder / (owner_mark + *previous));
  }
  if (const fs::path returning = folder / set_aside / next; fs::exists(returning)) {
    log::info("data that was set aside is in use again", {{"folder", returning.string()}});
    move_data(returning, folder);
    fs::remove(returning);
  }
  fs::rename(folder / (next_owner_mark + next), folder / (owner_mark + next));
}

void change_owner(const fs::path& folder, const data_owner& next) {
  util::write_file(folder / (next_owner_mark + label_of(next)), "");
  finish_move(folder, label_of(next));
}

}  // namespace

data_owner open_data_folder(const fs::path& folder, const std::string& cluster_id) {
  if (const std::optional<std::string> next = find_label(folder, next_owner_mark)) {
    finish_move(folder, *next);
  }
  data_owner owner{cluster_id};
  std::optional<std::string> label = find_label(folder, owner_mark);
  if (!label) {
    const bool empty = data_in(folder).empty();
    label = empty || owner.predates_store_ids() ? label_of({cluster_id, empty ? no_store : unnamed_store})
                                                : label_of({"unknown"});
    util::write_file(folder / (owner_mark + *label), "");
  }
  if (!label->starts_with(cluster_id + ".") ||
      !absl::SimpleHexAtoi(label->substr(cluster_id.size() + 1), &owner.store)) {
    owner.store = no_store;
    change_owner(folder, owner);
  }
  return owner;
}

void reassign_data_folder(const fs::path& folder, const data_owner& next) {
  // A node without a store has heard from nobody, so its files hold nothing and can stay.
  const fs::path storeless = folder / (owner_mark + label_of({next.cluster_id}));
  if (fs::exists(storeless) && !fs::exists(folder / set_aside / label_of(next))) {
    const fs::path mark = folder / (owner_mark + label_of(next));
    fs::rename(storeless, mark);
    util::write_file(mark, "");  // flushes the folder
  } else {
    change_owner(folder, next);
  }
}

bool has_held(const fs::path& folder, const data_owner& owner) {
  return fs::exists(folder / (owner_mark + label_of(owner))) ||
         fs::exists(folder / set_aside / label_of(owner));
}

}  // namespace touchline::cluster
