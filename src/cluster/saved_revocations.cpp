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

std::string encode(const revocation_list& list) {
  cluster_map holder;
  *holder.mutable_revocations() = list;
  return holder.SerializeAsString();
}

class list_writer {
 public:
  list_writer(io::loop& loop, fs::path file)
      : file_(std::move(file)), retry_(loop), thread_(loop, 1, "revocations") {}

  void save(const revocation_list& list) {
    newest_ = list;
    retry_.stop();
    const auto failure = std::make_shared<std::string>();
    thread_.run(
        [file = file_, list, failure] {
          try {
            write_revocations(file, list);
          } catch (const std::exception& error) {
            *failure = error.what();
          }
        },
        [this, failure] {
          if (!failure->empty()) {
            log::warn("the list of revocations could not be saved", {{"cause", *failure}});
            retry_.once(save_retry_ms, [this] { save(newest_); });
          }
        });
  }

 private:
  fs::path file_;
  revocation_list newest_;
  util::timer retry_;
  io::workers thread_;
};

}  // namespace

std::optional<revocation_list> read_revocations(const fs::path& file) {
  std::string bytes;
  try {
    bytes = util::read_file(file);
  } catch (const std::system_error&) {
    return std::nullopt;
  }
  const std::string contents = bytes.substr(std::min(bytes.size(), checksum_bytes));
  if (cluster_map holder; bytes.starts_with(util::sha256(contents)) && holder.ParseFromString(contents)) {
    return holder.revocations();
  }
  return std::nullopt;
}

void write_revocations(const fs::path& file, const revocation_list& list) {
  const std::string contents = encode(list);
  util::write_file(file, util::sha256(contents) + contents);
}

std::optional<revocation_list> revocations_in(const fs::path& data_dir, const std::string& cluster_id) {
  std::optional<revocation_list> all;
  for (const fs::path& place : places_of(data_dir, cluster_id)) {
    if (const std::optional<revocation_list> list = read_revocations(place / revocations_file)) {
      merge_revocations(all ? *all : all.emplace(), *list, 0);
    }
  }
  return all;
}

revocation_storage open_revocations(const node_context& node) {
  const fs::path& folder = node.settings.data_dir;
  return {revocations_in(folder, node.settings.owner.cluster_id).value_or(revocation_list()),
          std::bind_front(&list_writer::save,
                          std::make_shared<list_writer>(node.loop, folder / revocations_file))};
}

void await_revocations(cluster_map& map) {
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
    : view_(view), known_(std::move(storage.loaded)), save_(std::move(storage.save)) {
  view.watch([this] { follow_map(); });
  follow_map();
}

void saved_revocations::follow_map() {
  if (view_.map().epoch() == 0) {
    return;
  }
  const bool learned = !merge_revocations(known_, view_.map().revocations(), 0).empty();
  if (!std::exchange(saved_once_, true) || learned) {
    save_(known_);
  }
  reported_.clear();
  unlisted_ = missing_from(view_.map(), known_);
  while (unlisted_.size() > max_unlisted) {
    unlisted_.RemoveLast();
  }
}

void saved_revocations::hear(node_id from, const revocation_list& entries) {
  if (!merge_revocations(known_, entries, 0).empty()) {
    save_(known_);
  }
  for (const revocation& entry : entries) {
    reported_.insert(entry.member());
  }
  if (entries.size() < max_unlisted) {
    listed_nodes_.insert(from);
  }
}

bool saved_revocations::restore_into(cluster_map& next, millis now_ms) {
  const bool merged =
      !merge_revocations(*next.mutable_revocations(), missing_from(next, known_, reported_), next.epoch())
           .empty();
  if (std::exchange(awaited_count_, next.awaited_revocations_size()) != next.awaited_revocations_size() ||
      merged || !some_shard_has_started(next)) {
    progress_ms_ = now_ms;
  }
  return stop_awaiting(next, now_ms) || merged;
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
