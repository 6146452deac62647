#include "origin/etcd/checksum.h"

#include <string_view>

#include "util/bytes.h"

namespace touchline::origin {
namespace {

/// Field 2000, a fixed32, as a varint of five bytes.
constexpr std::string_view tag{"\x85\xfd\x80\x80\x00", 5};
constexpr std::size_t sum_bytes = 4;
constexpr std::size_t field_bytes = tag.size() + sum_bytes;

std::string sum_of(std::string_view value) {
  return util::sha256(value).substr(0, sum_bytes);
}

}  // namespace

std::string with_checksum(std::string value) {
  const std::string sum = sum_of(value);
  value.append(tag).append(sum);
  return value;
}

std::optional<std::string> without_checksum(std::string stored) {
  if (stored.size() < field_bytes || stored.compare(stored.size() - field_bytes, tag.size(), tag) != 0) {
    return stored;
  }
  const std::size_t size = stored.size() - field_bytes;
  if (!stored.ends_with(sum_of(std::string_view(stored).substr(0, size)))) {
    return std::nullopt;
  }
  stored.resize(size);
  return stored;
}

}  // namespace touchline::origin
