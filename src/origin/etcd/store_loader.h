// Founds a store from a backup: `touchline restore` leaves the backup's keys in each origin's data folder,
// and the origin writes them to etcd when it starts. The store's id goes last, and every write is conditional
// on its absence, so origins may race, and none uses a store that is half loaded.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

#include "cluster/data_owner.h"
#include "origin/etcd/etcd.h"
#include "util/scheduler.h"

namespace touchline::origin {

using stored_keys = std::map<std::string, std::string>;

/// In an origin's data folder, until it has been loaded.
constexpr const char* keys_to_load = "restored-keys.json";

/// These throw. In a file, and on the way to one, values are in base64url.
stored_keys decode_keys(stored_keys encoded);
void write_keys(const std::filesystem::path& file, const stored_keys& keys);
stored_keys read_keys(const std::filesystem::path& file);

class store_loader {
 public:
  /// `root` is as for a store_locator. Does nothing if there is no such file. Throws if it is unreadable.
  store_loader(util::scheduler& clock, etcd& root, cluster::data_owner owner, std::filesystem::path file);

  [[nodiscard]] bool loading() const { return loading_; }
  /// Why it cannot go on. Empty if it can.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  void write_batch();
  void on_founded(const std::string& store);

  etcd& root_;
  cluster::data_owner owner_;
  std::filesystem::path file_;
  bool loading_;
  stored_keys unwritten_;
  std::string problem_;
  rpc::retry_loop retry_;
};

}  // namespace touchline::origin
