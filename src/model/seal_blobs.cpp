#include "model/seal_blobs.h"

#include <algorithm>

#include "model/tracks.h"

namespace touchline::model {

std::set<std::string> blobs_named(const seal& sealed) {
  std::set<std::string> hashes{sealed.base_hash(), sealed.init_hash()};
  std::ranges::move(track_blobs(sealed), std::inserter(hashes, hashes.end()));
  for (const sponsor& record : sealed.sponsors()) {
    hashes.insert(record.logo_hash());
  }
  hashes.erase("");
  return hashes;
}

}  // namespace touchline::model
