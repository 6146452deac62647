#include "feed/archive/page.h"

#include <algorithm>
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

item place_of(const page& seals) {
  return item_at(seals.seals(0).match(), page_of(seals.seals(0).number()));
}

index_entry& append(index& to, const std::string& hash, const page& seals) {
  std::set<std::string> names;
  for (const model::seal& sealed : seals.seals()) {
    names.merge(names_in(sealed));
  }
  for (index_entry& each : *to.mutable_pages()) {
    auto& own = *each.mutable_names();
    own.erase(
        std::remove_if(own.begin(), own.end(), [&](const std::string& name) { return names.contains(name); }),
        own.end());
  }
  const model::seal& last = *seals.seals().rbegin();
  index_entry& added = *to.add_pages();
  added.set_page(page_of(last.number()));
  added.set_hash(hash);
  added.set_end_ms(last.played_ms() + last.duration_ms());
  added.mutable_names()->Assign(names.begin(), names.end());
  return added;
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
