#include "origin/etcd/store_loader.h"

#include "cluster/stored_map.h"
#include "origin/etcd/checksum.h"
#include "origin/etcd/store_fence.h"
#include "origin/etcd/store_locator.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/json.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

/// Within etcd's default limits on a transaction.
constexpr std::size_t max_batch_keys = 100;
constexpr std::size_t max_batch_bytes = std::size_t{512} << 10;

/// Two restores of one backup on empty disks have one store id, and give out the same match ids.
void draw_restore_id(stored_keys& keys) {
  const auto stored = keys.find(map_key);
  if (cluster::cluster_map map; stored != keys.end() && cluster::parse_stored(stored->second, map)) {
    map.set_restore_id(cluster::random_store_id());
    stored->second = map.SerializeAsString();
  }
}

}  // namespace

void write_keys(const std::filesystem::path& file, const stored_keys& keys) {
  nlohmann::json encoded;
  for (const auto& [key, value] : keys) {
    encoded[key] = util::to_base64url(value);
  }
  util::write_file(file, encoded.dump());
}

stored_keys decode_keys(stored_keys encoded) {
  for (auto& [key, value] : encoded) {
    std::optional<std::string> decoded = util::from_base64url(value);
    if (!decoded) {
      throw std::runtime_error("the backup's keys are damaged at " + key);
    }
    value = std::move(*decoded);
  }
  return encoded;
}

stored_keys read_keys(const std::filesystem::path& file) {
  return decode_keys(nlohmann::json::parse(util::read_file(file)).get<stored_keys>());
}

store_loader::store_loader(util::scheduler& clock, etcd& root, cluster::data_owner owner,
                           std::filesystem::path file)
    : root_(root),
      owner_(std::move(owner)),
      file_(std::move(file)),
      loading_(std::filesystem::exists(file_)),
      retry_(clock, root.retries()) {
  if (loading_) {
    unwritten_ = read_keys(file_);
    draw_restore_id(unwritten_);
    write_batch();
  }
}

void store_loader::write_batch() {
  const std::string id_key = store_id_key(owner_);
  transaction work{.conditions = {{.key = id_key}}, .reads = {{.first = id_key}}};
  auto next = unwritten_.begin();
  for (std::size_t bytes = 0; next != unwritten_.end() && work.puts.size() < max_batch_keys; ++next) {
    bytes += next->second.size();
    if (bytes > max_batch_bytes && !work.puts.empty()) {
      break;
    }
    work.puts.emplace_back(store_prefix(owner_) + next->first, with_checksum(next->second));
  }
  if (next == unwritten_.end()) {
    work.puts.emplace_back(id_key, cluster::store_text(owner_.store));
  }
  root_.run(work, [this, next](const outcome& result) {
    if (!result.answered()) {
      retry_.retry([this] { write_batch(); });
      return;
    }
    retry_.reset();
    if (!result.reads.at(0).empty()) {
      on_founded(result.reads.at(0).front().value);
    } else {
      unwritten_.erase(unwritten_.begin(), next);
      write_batch();
    }
  });
}

void store_loader::on_founded(const std::string& store) {
  if (!store_guard(owner_).admits(store)) {
    problem_ =
        "The backup cannot be restored, since etcd holds another store of this cluster. Stop the origins, "
        "and delete its keys or set another prefix.";
    log::error("this origin does not use etcd", {{"cause", problem_}});
    return;
  }
  log::info("the backup's store is in etcd");
  loading_ = false;
  unwritten_.clear();
  std::error_code ignored;
  std::filesystem::remove(file_, ignored);
}

}  // namespace touchline::origin
