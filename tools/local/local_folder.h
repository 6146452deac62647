// The folder of a cluster on this host: made on the first run, reopened on later ones, and used by one
// launcher at a time.
#pragma once

#include <filesystem>

#include "cluster/config/settings_file.h"
#include "local/local_cluster.h"
#include "util/file_lock.h"

namespace touchline::local {

class local_folder {
 public:
  /// Throws if another launcher has it, or if it holds a cluster of another size.
  explicit local_folder(const local_cluster_options& options);

  [[nodiscard]] const cluster::settings_file& settings() const { return settings_; }
  [[nodiscard]] std::filesystem::path cluster_json() const { return dir_ / "cluster.json"; }
  [[nodiscard]] std::filesystem::path log_file(const std::string& name) const {
    return dir_ / "logs" / (name + ".log");
  }

 private:
  std::filesystem::path dir_;
  util::file_lock lock_;
  cluster::settings_file settings_;
};

}  // namespace touchline::local
