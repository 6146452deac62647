#include "backup/backup_folder.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "util/bytes.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::backup {
namespace {

namespace fs = std::filesystem;

constexpr int format_version = 1;
constexpr const char* manifest_name = "manifest.json";

std::string checksum_of(const fs::path& file) {
  return util::to_hex(util::sha256(util::read_file(file)));
}

bool is_intact(const fs::path& file, const std::string& checksum) {
  try {
    return checksum_of(file) == checksum;
  } catch (const std::system_error& failure) {
    if (failure.code() == std::errc::permission_denied) {
      throw;
    }
    return false;
  }
}

/// By the edge's name.
std::map<std::string, std::string> edge_checksums(const backup_folder& folder) {
  const nlohmann::json manifest = nlohmann::json::parse(util::read_file(folder.path / manifest_name));
  std::map<std::string, std::string> checksums;
  for (const auto& [name, checksum] : manifest.at("files").items()) {
    if (const fs::path file = folder.path / name; file == folder.edge(file.stem())) {
      checksums[file.stem()] = checksum;
    }
  }
  return checksums;
}

}  // namespace

bool backup_folder::has_blob(const std::string& hash) const {
  return is_intact(blobs() / hash, fs::path(hash).filename());
}

std::set<std::string> backup_folder::listed_edges() const {
  const std::map<std::string, std::string> checksums = edge_checksums(*this);
  const auto names = std::views::keys(checksums);
  return {names.begin(), names.end()};
}

std::set<std::string> backup_folder::intact_edges() const {
  std::set<std::string> names;
  for (const auto& [name, checksum] : edge_checksums(*this)) {
    if (is_intact(edge(name), checksum)) {
      names.insert(name);
    }
  }
  return names;
}

void backup_folder::write_manifest(const cluster::data_owner& restored) const {
  nlohmann::json files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
    if (entry.is_regular_file() && entry.path() != unfinished()) {
      files[entry.path().lexically_relative(path)] = checksum_of(entry);
    }
  }
  const nlohmann::json manifest{{"version", format_version},
                                {"cluster_id", restored.cluster_id},
                                {"restored_store", cluster::store_text(restored.store)},
                                {"files", std::move(files)}};
  util::write_file(unfinished(), manifest.dump(2) + "\n");
  fs::rename(unfinished(), path / manifest_name);
  util::flush_folder(path);
}

cluster::data_owner backup_folder::verify(missing_blobs policy) const {
  std::error_code unreadable;
  const bool finished = fs::exists(path / manifest_name, unreadable);
  if (unreadable) {
    throw std::system_error(
        unreadable,
        fmt::format("give {0} to the user that the nodes run as, with 'sudo chown -R touchline: {0}'",
                    path.string()));
  }
  if (!finished) {
    throw std::runtime_error(
        fmt::format("{} is not a finished backup: it has no {}", path.string(), manifest_name));
  }
  const nlohmann::json manifest = nlohmann::json::parse(util::read_file(path / manifest_name));
  if (manifest.at("version") != format_version) {
    throw std::runtime_error("a later release made this backup; restore it with that release");
  }
  for (const auto& [name, checksum] : manifest.at("files").items()) {
    const bool is_vital = path / name == keys();
    if ((is_vital || policy == missing_blobs::refuse) && !is_intact(path / name, checksum)) {
      throw std::runtime_error(fmt::format("{} is {}; copy the backup again{}", (path / name).string(),
                                           fs::exists(path / name) ? "damaged" : "missing",
                                           is_vital ? "" : ", or add --partial to restore the rest"));
    }
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(edges(), unreadable)) {
    if (entry.path() == edge(entry.path().stem()) &&
        !manifest.at("files").contains(entry.path().lexically_relative(path).string())) {
      throw std::runtime_error(fmt::format(
          "{} is of another backup; delete it, or copy this one to an empty folder", entry.path().string()));
    }
  }
  return {manifest.at("cluster_id"),
          std::stoull(manifest.at("restored_store").get<std::string>(), nullptr, 16)};
}

}  // namespace touchline::backup
