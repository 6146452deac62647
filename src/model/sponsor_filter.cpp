#include "model/sponsor_filter.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline {
namespace {

std::uint64_t hash_of(std::string_view name) {
  return util::stable_hash(name) >> (64 - sponsor_filter::hash_bits);
}

}  // namespace

void sponsor_filter::add(std::string_view name) {
  name_hashes.push_back(hash_of(name));
}

bool sponsor_filter::lists(std::string_view name) const {
  return std::ranges::find(name_hashes, hash_of(name)) != name_hashes.end();
}

}  // namespace touchline
