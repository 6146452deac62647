// Lets a restored cluster delete from the bucket again.
//
// Every origin is restored with the same heads, which say that the cluster that made the backup may still use
// their folders. A host that knows better is also given a list of matches, and changes their heads once it
// runs. So one such host is enough, whichever origin loads the store, and however late that host starts.
#pragma once

#include <filesystem>
#include <set>

#include "origin/archive/archive_store.h"

namespace touchline::origin {

/// Replaces the list in an origin's data folder. Throws.
void write_bucket_claims(const std::filesystem::path& data_dir, const std::set<match_id>& matches);

class bucket_claims {
 public:
  bucket_claims(const archive_context& context, const std::filesystem::path& data_dir);

 private:
  void claim_next();

  const archive_context& context_;
  std::set<match_id> matches_;
  bool writing_ = false;
  util::timer timer_;
};

}  // namespace touchline::origin
