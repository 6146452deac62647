// Where things lie on a replica's disk. A key is a kind, then big-endian numbers, so that keys sort by them.
//
//   entry    shard                 the newest entry seen, kept even after the shard has gone elsewhere
//   emptied  shard                 empty: the disk came without the shard or was damaged
//   summary  shard, match          of the snapshot with the same numbers
//   snapshot shard, match          a whole partition
//   log      serial, shard, match  records that may be in no snapshot yet
//   opened                         see ledger_stamp.h; it is written again each time that the disk is read
//   opened   gaps                  likewise
//   beacons  match, break, session, hash   see beacon_store.h
#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "model/types.h"

namespace touchline::sessions {

using partition_id = std::pair<shard_id, match_id>;

namespace disk_keys {

constexpr char entry = 'E';
constexpr char emptied = 'M';
constexpr char summary = 'S';
constexpr char snapshot = 'B';
constexpr char log = 'L';
constexpr char opened = 'O';
constexpr char gaps = 'G';
constexpr char beacons = 'T';

template <class... Numbers>
std::string make(char kind, Numbers... numbers) {
  std::string key(1, kind);
  [[maybe_unused]] const auto append = [&key](auto number) {
    boost::endian::native_to_big_inplace(number);
    key.append(reinterpret_cast<const char*>(&number), sizeof number);
  };
  (append(numbers), ...);
  return key;
}

/// 0 if the key is too short.
template <class Number>
Number number_at(std::string_view key, std::size_t offset) {
  Number number = 0;
  if (offset <= key.size() && key.size() - offset >= sizeof number) {
    key.copy(reinterpret_cast<char*>(&number), sizeof number, offset);
  }
  return boost::endian::big_to_native(number);
}

/// Of a summary, a snapshot or a log row.
inline partition_id partition_of(std::string_view key) {
  return {number_at<shard_id>(key, key.size() - 8), number_at<match_id>(key, key.size() - 4)};
}

}  // namespace disk_keys
}  // namespace touchline::sessions
