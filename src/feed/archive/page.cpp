#include "feed/archive/page.h"

#include <utility>

#include "feed/packing.h"
#include "model/seal_blobs.h"

namespace touchline::feed::archive {
namespace {

/// etcd takes no record that is larger than 1.5 MiB.
constexpr std::size_t max_page_bytes = page_segments * (std::size_t{3} << 19);

}  // namespace

item item_at(match_id match, page_number page, std::string hash) {
  item made;
  made.set_match(match);
  made.set_page(page);
  made.set_hash(std::move(hash));
  return made;
}

// An edge asks for a page by its number, so the frame's checksum is all that it can check.
std::string pack(const page& seals) {
  return pack_message(seals);
}

std::optional<page> unpack(std::string_view bytes) {
  page parsed;
  if (!unpack_message(bytes, max_page_bytes, parsed) || parsed.seals().empty() ||
      std::cmp_greater(parsed.seals_size(), page_segments)) {
    return std::nullopt;
  }
  segment_number expected = page_of(parsed.seals(0).number()) * page_segments;
  for (const model::seal& sealed : parsed.seals()) {
    if (sealed.number() != expected++) {
      return std::nullopt;
    }
  }
  return parsed;
}

std::set<std::string> blobs_named(const page& seals) {
  std::set<std::string> hashes;
  for (const model::seal& sealed : seals.seals()) {
    hashes.merge(model::blobs_named(sealed));
  }
  return hashes;
}

std::set<std::string> names_in(const model::seal& sealed) {
  std::set<std::string> names{sealed.init_hash(), sealed.keys().current().id(), sealed.keys().next().id()};
  for (const model::track& each : sealed.tracks()) {
    names.insert(each.media().init_hash());
  }
  names.erase("");
  return names;
}

}  // namespace touchline::feed::archive
