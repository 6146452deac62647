#include "model/seal_blobs.h"

#include <algorithm>

#include "model/tracks.h"

namespace touchline::model {

std::set<std::string> images_named(const google::protobuf::RepeatedPtrField<sponsor>& sponsors,
                                   const looks& shown) {
  std::set<std::string> hashes{shown.home().crest_hash(), shown.away().crest_hash()};
  for (const sponsor& record : sponsors) {
    hashes.insert(record.logo_hash());
  }
  hashes.erase("");
  return hashes;
}

std::set<std::string> blobs_named(const seal& sealed) {
  std::set<std::string> hashes{sealed.base_hash(), sealed.init_hash()};
  std::ranges::move(track_blobs(sealed), std::inserter(hashes, hashes.end()));
  const auto add_further = [&hashes](const auto& media) {
    std::ranges::transform(media.further_bases(), std::inserter(hashes, hashes.end()), &further_base::hash);
  };
  add_further(sealed);
  std::ranges::for_each(sealed.tracks(), add_further, &track::media);
  hashes.merge(images_named(sealed.sponsors(), sealed.looks()));
  hashes.erase("");
  return hashes;
}

}  // namespace touchline::model
