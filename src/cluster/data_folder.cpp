#include "cluster/data_folder.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <vector>

#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* owner_mark = "owner.";
constexpr const char* next_owner_mark = "next-owner.";
constexpr const char* keeper_mark = "kept-by.";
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
  if (const std::vector<std::string> previous = labels_in(folder, owner_mark); !previous.empty()) {
    const bool claimable = previous.size() == 1 && !previous.front().ends_with(store_text(no_store));
    const fs::path destination = folder / set_aside / (claimable ? previous.front() : unclaimable_label());
    if (!data_in(folder).empty()) {
      log::warn("data of another cluster or store is set aside", {{"folder", destination.string()}});
    }
    move_data(folder, destination);
    for (const std::string& label : previous) {
      fs::remove(folder / (owner_mark + label));
    }
  }
  if (const fs::path returning = folder / set_aside / next; fs::exists(returning)) {
    log::info("data that was set aside is in use again", {{"folder", returning.string()}});
    move_data(returning, folder);
    fs::remove(returning);
  }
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
    labels.push_back((data_in(folder).empty() ? owner : writer).label());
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
  const fs::path draft = folder / set_aside / "draft";
  fs::remove_all(draft);
  fs::create_directories(draft);
  try {
    write(draft);
  } catch (const std::exception&) {
    fs::remove_all(draft);
    throw;
  }
  fs::rename(draft, folder / set_aside / owner.label());
}

}  // namespace touchline::cluster
