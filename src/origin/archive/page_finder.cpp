#include "origin/archive/page_finder.h"

#include <map>

namespace touchline::origin {

shared_bytes page_finder::find(const shelf& from, const archive::item& page) {
  std::set<std::string> hashes = from.list(page);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(hashes, [this](const std::string& hash) { return video_.contains(hash); });
  }
  std::map<millis, shared_bytes> by_sealing;
  std::set<std::string> video;
  for (archive::item blob = page; const std::string& hash : hashes) {
    blob.set_hash(hash);
    const shared_bytes bytes = from.get(blob);
    if (!bytes || util::sha256(*bytes) != hash) {
      continue;
    }
    if (const auto seals = archive::unpack(*bytes); !seals) {
      video.insert(hash);
    } else if (shelf_path(archive::place_of(*seals)) == shelf_path(page)) {
      by_sealing[seals->seals().rbegin()->sealed_ms()] = bytes;
    }
  }
  if (by_sealing.size() == 1) {
    return by_sealing.begin()->second;
  }
  const std::lock_guard lock(mutex_);
  video_.merge(video);
  return nullptr;
}

}  // namespace touchline::origin
