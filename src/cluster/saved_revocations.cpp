#include "cluster/saved_revocations.h"

#include <algorithm>
#include <utility>

#include "cluster/data_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t checksum_bytes = 32;
constexpr millis save_retry_ms = 5000;
/// They travel with each report until the map has them.
constexpr int max_unlisted = 500;
/// As long as a machine may be silent before it counts as dead.
constexpr millis max_await_ms = 20'000;

/// Until then nobody could join anyway, so waiting costs nothing.
bool some_shard_has_started(const cluster_map& map) {
  return std::ranges::any_of(map.shards(), [&](const shard_entry& shard) {
    const auto awaited = std::ranges::count_if(
        shard.replicas(), [&](node_id id) { return std::ranges::count(map.awaited_revocations(), id) > 0; });
    return 2 * awaited < shard.replicas_size();
  });
}

/// Each page of a node has a file of its own, so that none is written twice.
constexpr const char* pages_folder = "revocation-pages";

/// Adds the intact ones. False if there is any other.
bool read_pages(const fs::path& folder, page_map& pages) {
  bool are_intact = true;
  std::error_code absent;
  for (const fs::directory_entry& file : fs::directory_iterator(folder, absent)) {
    if (file.path().has_extension()) {  // a write that was cut short
      continue;
    }
    try {
      std::string bytes = util::read_file(file);
      const page_id id = id_of_page(bytes);
      if (file.path().filename() != page_name(id)) {
        throw std::runtime_error(file.path().string() + " is damaged");
      }
      pages.emplace(id, share(std::move(bytes)));
    } catch (const std::runtime_error& error) {
      log::warn("a page of revocations could not be read", {{"cause", error.what()}});
      are_intact = false;
    }
  }
  return are_intact;
}

class list_writer {
 public:
  list_writer(io::loop& loop, fs::path folder)
      : folder_(std::move(folder)), retry_(loop), thread_(loop, 1, "revocations") {}

  void save(const revocation_backup& all) {
    wanted_ = all;
    retry_.stop();
    write_wanted();
  }

 private:
  /// Changes that come during a write share the next.
  void write_wanted() {
    if (!wanted_ || std::exchange(writing_, true)) {
      return;
    }
    const auto all = std::make_shared<revocation_backup>(*std::exchange(wanted_, std::nullopt));
    const auto failure = std::make_shared<std::string>();
    thread_.run(
        [this, all, failure] {
          try {
            write(*all);
          } catch (const std::exception& error) {
            *failure = error.what();
          }
        },
        [this, all, failure] {
          writing_ = false;
          if (!failure->empty() && !wanted_) {
            log::warn("the list of revocations could not be saved", {{"cause", *failure}});
            retry_.once(save_retry_ms, [this, all] { save(*all); });
          }
          write_wanted();
        });
  }

  /// The pages go first, since the old list may have their entries.
  void write(const revocation_backup& all) {
    for (const auto& [id, bytes] : all.pages) {
      const fs::path file = folder_ / pages_folder / page_name(id);
      if (!intact_pages_.contains(id) && !(fs::exists(file) && util::read_file(file) == *bytes)) {
        fs::create_directories(file.parent_path());
        util::write_file(file, *bytes);
      }
      intact_pages_.insert(id);
    }
    write_revocations(folder_ / revocations_file, {all.entries});
  }

  fs::path folder_;
  std::optional<revocation_backup> wanted_;
  bool writing_ = false;
  std::set<page_id> intact_pages_;  // only the thread uses it
  util::timer retry_;
  io::workers thread_;
};

}  // namespace

void revocation_backup::merge(revocation_backup other) {
  merge_revocations(entries, other.entries, 0);
  pages.merge(other.pages);
}

std::optional<revocation_backup> read_revocations(const fs::path& file) {
  std::string bytes;
  try {
    bytes = util::read_file(file);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  const std::string contents = bytes.substr(std::min(bytes.size(), checksum_bytes));
  revocation_copy copy;
  if (!bytes.starts_with(util::sha256(contents)) || !copy.ParseFromString(contents)) {
    return std::nullopt;
  }
  revocation_backup all{.entries = copy.entries(),
                        .lost_before_epoch = copy.lost_before_epoch(),
                        .cluster_id = copy.cluster_id()};
  for (std::string& page : *copy.mutable_pages()) {
    const page_id id = id_of_page(page);
    all.pages.emplace(id, share(std::move(page)));
  }
  return all;
}

void write_revocations(const fs::path& file, const revocation_backup& all) {
  revocation_copy copy;
  *copy.mutable_entries() = all.entries;
  copy.set_lost_before_epoch(all.lost_before_epoch);
  copy.set_cluster_id(all.cluster_id);
  for (const auto& [id, bytes] : all.pages) {
    copy.add_pages(*bytes);
  }
  const std::string contents = copy.SerializeAsString();
  util::write_file(file, util::sha256(contents) + contents);
}

std::optional<revocation_backup> revocations_at(const fs::path& place) {
  std::optional<revocation_backup> list = read_revocations(place / revocations_file);
  return list && read_pages(place / pages_folder, list->pages) ? list : std::nullopt;
}

std::optional<revocation_backup> revocations_in(const fs::path& data_dir, const std::string& cluster_id) {
  revocation_backup all;
  bool has_list = false;
  for (const fs::path& place : places_of(data_dir, cluster_id)) {
    if (std::optional<revocation_backup> listed = read_revocations(place / revocations_file)) {
      all.merge(*std::move(listed));
      has_list = true;
    }
    read_pages(place / pages_folder, all.pages);
  }
  return has_list || !all.pages.empty() ? std::optional(std::move(all)) : std::nullopt;
}

void write_verdict(const fs::path& data_dir, list_verdict verdict) {
  if (verdict != list_missing) {
    util::write_file(data_dir / list_verdict_Name(verdict), "");
  }
}

list_verdict verdict_in(const fs::path& data_dir) {
  const auto is_marked = [&](list_verdict verdict) {
    return fs::exists(data_dir / list_verdict_Name(verdict));
  };
  if (is_marked(list_whole) && read_revocations(data_dir / revocations_file)) {
    return list_whole;
  }
  return is_marked(list_waived) ? list_waived : list_missing;
}

revocation_storage open_revocations(const node_context& node) {
  const fs::path& folder = node.settings.data_dir;
  return {revocations_in(folder, node.settings.owner.cluster_id).value_or(revocation_backup()),
          std::bind_front(&list_writer::save, std::make_shared<list_writer>(node.loop, folder)),
          verdict_in(folder)};
}

void await_revocations(cluster_map& map) {
  map.set_doubted_before_epoch(map.epoch() + 1);
  map.clear_awaited_revocations();
  for (int id = 0; id < map.nodes_size(); ++id) {
    map.add_awaited_revocations(id);
  }
}

void await_added_nodes(cluster_map& map, int first) {
  for (int id = first; id < map.nodes_size() && !map.awaited_revocations().empty(); ++id) {
    map.add_awaited_revocations(id);
  }
}

saved_revocations::saved_revocations(map_view& view, revocation_storage storage)
    : view_(view),
      known_(std::move(storage.loaded.entries)),
      save_(std::move(storage.save)),
      verdict_(storage.verdict) {
  for (auto& [id, bytes] : storage.loaded.pages) {
    view.add_page(std::move(bytes));
  }
  view.watch([this] { follow_map(); });
  follow_map();
}

void saved_revocations::follow_map() {
  if (view_.map().epoch() == 0) {
    return;
  }
  const bool learned = !merge_revocations(known_, view_.map().revocations(), 0).empty();
  if (learned || saved_pages_ != view_.pages().held().size()) {
    save();
  }
  unlisted_ = missing_from(view_.map(), view_.pages(), known_);
  while (unlisted_.size() > max_unlisted) {
    unlisted_.RemoveLast();
  }
  unlisted_pages_ = view_.pages().unnamed_by(view_.map());
}

void saved_revocations::save() {
  known_ = missing_from({}, view_.pages(), known_);
  saved_pages_ = view_.pages().held().size();
  save_({known_, view_.pages().held()});
}

void saved_revocations::add(const revocation_list& entries) {
  merge_revocations(known_, entries, 0);
  save();
  follow_map();
}

void saved_revocations::hear(node_id from, const revocation_list& entries,
                             const google::protobuf::RepeatedField<page_id>& pages, list_verdict verdict) {
  if (!merge_revocations(known_, entries, 0).empty()) {
    save();
  }
  if (std::vector<page_id> lacking = view_.pages().lacking(pages); !lacking.empty()) {
    view_.note_offer({from, std::move(lacking)});
  } else if (entries.size() < max_unlisted) {
    listed_nodes_.insert(from);
    verdict_ = std::max(verdict_, verdict);
  }
}

bool saved_revocations::restore_into(cluster_map& next, millis now_ms) {
  // A page keeps the epochs of the store that made it. Requests from now on must come after those.
  const bool skipped = next.epoch() < view_.pages().newest_epoch();
  next.set_epoch(std::max(next.epoch(), view_.pages().newest_epoch()));
  const bool merged =
      !merge_revocations(*next.mutable_revocations(), missing_from(next, view_.pages(), known_), next.epoch())
           .empty();
  const bool gained_pages =
      std::exchange(page_count_, next.revocation_pages_size()) != next.revocation_pages_size();
  if (std::exchange(awaited_count_, next.awaited_revocations_size()) != next.awaited_revocations_size() ||
      merged || gained_pages || !some_shard_has_started(next)) {
    progress_ms_ = now_ms;
  }
  const bool awaits_fewer = stop_awaiting(next, now_ms);
  return apply_verdict(next) || awaits_fewer || merged || skipped;
}

bool saved_revocations::apply_verdict(cluster_map& next) const {
  // A node that is still awaited may bring a whole list.
  const bool gives_up = verdict_ == list_waived && next.awaited_revocations().empty();
  if (next.doubted_before_epoch() == 0 || (verdict_ != list_whole && !gives_up)) {
    return false;
  }
  if (gives_up) {
    next.set_unnamed_before_epoch(next.doubted_before_epoch());
  }
  next.clear_doubted_before_epoch();
  return true;
}

bool saved_revocations::stop_awaiting(cluster_map& next, millis now_ms) {
  auto& awaited = *next.mutable_awaited_revocations();
  const auto done = std::remove_if(awaited.begin(), awaited.end(), [&](node_id id) {
    const node_entry& node = next.nodes(static_cast<int>(id));
    if (listed_nodes_.contains(id) || node.state() == removed) {
      return true;
    }
    const bool overdue = now_ms - progress_ms_ >= max_await_ms;
    if (overdue) {
      log::warn("members may join, though a node that may know of later revocations has not started",
                {{"absent", node.name()}});
    }
    return overdue;
  });
  const bool changed = done != awaited.end();
  awaited.erase(done, awaited.end());
  return changed;
}

}  // namespace touchline::cluster
