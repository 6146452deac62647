// A page of seals as the archive stores and ships it.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "feed/archive.pb.h"
#include "feed/follower.h"

namespace touchline::feed::archive {

constexpr page_number page_of(segment_number number) {
  return number / page_segments;
}

item item_at(match_id match, page_number page, std::string hash = {});

std::string pack(const page& seals);
/// Nothing unless it holds consecutive seals from the start of a page.
std::optional<page> unpack(std::string_view bytes);
item place_of(const page& seals);
/// Adds the page that has this hash. Earlier entries give up the names that it has.
index_entry& append(index& to, const std::string& hash, const page& seals);

/// The hash of every blob that its seals name.
std::set<std::string> blobs_named(const page& seals);
/// What players ask for without saying which segment it is for: inits' hashes and keys' ids.
std::set<std::string> names_in(const model::seal& sealed);

}  // namespace touchline::feed::archive
