#include "feed/subscriber/blob_check.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline::feed {

std::vector<std::string> drop_corrupt_blobs(wire::update& update) {
  std::vector<std::string> dropped;
  const auto rejects = [&dropped](const wire::blob& blob) {
    const bool corrupt = util::sha256(blob.body()) != blob.hash();
    if (corrupt) {
      dropped.push_back(blob.hash());
    }
    return corrupt;
  };
  if (update.has_base() && rejects(update.base())) {
    update.clear_base();
  }
  if (update.has_init() && rejects(update.init())) {
    update.clear_init();
  }
  if (update.has_part() && rejects(update.part())) {
    update.clear_part();
  }
  auto& others = *update.mutable_track_blobs();
  others.erase(std::remove_if(others.begin(), others.end(), rejects), others.end());
  return dropped;
}

}  // namespace touchline::feed
