#include "backup/restore_backup.h"

#include <fmt/format.h>

#include "backup/backup_folder.h"
#include "cluster/data_folder.h"
#include "io/socket.h"
#include "origin/etcd/member_disk.h"
#include "origin/etcd/store_loader.h"
#include "store/sqlite_file.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;

void copy_durably(const fs::path& from, const fs::path& to) {
  fs::create_directories(to.parent_path());
  util::write_file(to, util::read_file(from));
}

void require_stopped(const cluster::node_settings& node) {
  try {
    io::listen_on(node.listen);
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("{}. Run this on the host of {}, with it stopped", error.what(), node.name));
  }
}

void restore_node(const backup_folder& from, const cluster::data_owner& owner,
                  const cluster::node_settings& node) {
  if (node.role == cluster::process_role::etcd) {
    const origin::member_disk disk(node.data_dir);
    disk.set_log_aside({});
    disk.mark_unused();
    return;
  }
  cluster::open_data_folder(node.data_dir, owner.cluster_id);
  cluster::reassign_data_folder(node.data_dir, owner);
  if (node.role == cluster::process_role::origin) {
    copy_durably(from.keys(), node.data_dir / origin::keys_to_load);
    std::error_code no_blobs;
    for (const fs::directory_entry& blob : fs::directory_iterator(from.blobs(), no_blobs)) {
      copy_durably(blob, node.data_dir / "blobs-1" / blob.path().filename());
    }
  } else if (fs::exists(from.edge(node.name))) {
    copy_durably(from.edge(node.name), node.data_dir / "ledger.db");
    store::sqlite_file(node.data_dir / "ledger.db").set_owner(owner.label());
  }
}

}  // namespace

void restore_backup(const fs::path& folder, const std::vector<cluster::node_settings>& nodes,
                    std::uint32_t attempt) {
  const backup_folder from{folder};
  cluster::data_owner owner = from.verify();
  owner.store = util::stable_hash(owner.store, attempt);
  for (const cluster::node_settings& node : nodes) {
    if (node.owner.cluster_id != owner.cluster_id) {
      throw std::runtime_error(
          "the backup is of another cluster; use the settings and keys that it ran with");
    }
    require_stopped(node);
    if (cluster::has_held(node.data_dir, owner)) {
      throw std::runtime_error(
          fmt::format("{} has been restored from this backup before; add --attempt {} on every host",
                      node.name, attempt + 1));
    }
  }
  for (const cluster::node_settings& node : nodes) {
    restore_node(from, owner, node);
  }
}

}  // namespace touchline::backup
