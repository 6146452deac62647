// Copies into a backup the blobs that a store's keys name, in the live store and in the archive. Bytes cross
// the link once, however many names they have, and those that expire soonest go first.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>

#include "backup/backup_folder.h"
#include "backup/store_contents.h"
#include "ctl/progress.h"
#include "http/http_client.h"

namespace touchline::backup {

class blob_copier {
 public:
  /// It is given a blob's name under blobs/, on several threads at once.
  using source = std::function<http::fetched(const std::string& name)>;

  blob_copier(backup_folder to, missing_blobs policy, source from, ctl::progress& shown)
      : to_(std::move(to)), policy_(policy), from_(std::move(from)), shown_(shown) {}

  /// How many of the keys' blobs are lost, once the folder has all the others. Nothing if some could not be
  /// had, which may only have expired: call it again with newer keys. Throws if no backup can be made.
  std::optional<std::size_t> copy_round(const origin::stored_keys& keys);

 private:
  /// Why each name that could not be copied failed.
  using failure_map = std::map<std::string, std::string>;

  [[nodiscard]] bool is_absent(const std::string& name) const;
  void note_losses(const std::set<std::string>& named);
  failure_map copy(const std::vector<std::string>& names);
  /// The names of one blob. Why it failed, or empty.
  [[nodiscard]] std::string copy_blob(const std::vector<std::string>& names) const;
  [[nodiscard]] std::string download(const std::vector<std::string>& names) const;

  backup_folder to_;
  missing_blobs policy_;
  source from_;
  ctl::progress& shown_;
  std::map<std::string, sealed_blob> sealed_;
  std::map<std::string, std::string> held_;  // a name for each hash
  failure_map failures_;                     // of the last round
  std::set<std::string> lost_;
  std::size_t least_wanted_ = std::numeric_limits<std::size_t>::max();  // by any round
  int vain_rounds_ = 0;
};

}  // namespace touchline::backup
