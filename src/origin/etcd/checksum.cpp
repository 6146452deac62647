#include "origin/etcd/checksum.h"

#include "util/bytes.h"

namespace touchline::origin {
namespace {

/// Fields 2000 and 2003, each a fixed32, as varints of five bytes. They differ in more than one bit.
constexpr std::string_view value_tag{"\x85\xfd\x80\x80\x00", 5};
constexpr std::string_view keyed_tag{"\x9d\xfd\x80\x80\x00", 5};
constexpr std::size_t sum_bytes = 4;
constexpr std::size_t field_bytes = value_tag.size() + sum_bytes;

std::string sum_of(std::string_view value, std::string_view key) {
  const std::string digest = util::sha256(value);
  return (key.empty() ? digest : util::sha256(digest + std::string(key))).substr(0, sum_bytes);
}

}  // namespace

std::string with_checksum(std::string value, std::string_view key) {
  const std::string sum = sum_of(value, key);
  value.append(key.empty() ? value_tag : keyed_tag).append(sum);
  return value;
}

std::optional<std::string> without_checksum(std::string stored, std::string_view key) {
  if (stored.size() < field_bytes) {
    return stored;
  }
  const std::string_view value = std::string_view(stored).substr(0, stored.size() - field_bytes);
  const std::string_view tag = std::string_view(stored).substr(value.size(), value_tag.size());
  if (tag != value_tag && tag != keyed_tag) {
    return stored;
  }
  if (!stored.ends_with(sum_of(value, tag == keyed_tag ? key : ""))) {
    return std::nullopt;
  }
  stored.resize(value.size());
  return stored;
}

}  // namespace touchline::origin
