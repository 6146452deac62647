#include "origin/metadata/record_scan.h"

#include <algorithm>

namespace touchline::origin {
namespace {

constexpr std::uint64_t keys_per_read = 128;
/// A read's range is this many times as wide as the keys that the last one found.
constexpr std::uint32_t widening = 8;

}  // namespace

record_scan::record_scan(key_range whole) : next_(std::move(whole)), end_(next_.end) {
  next_.limit = keys_per_read;
  // A scan goes on after a key by appending a zero byte to it.
  const std::optional<record_key> start = parse_key(next_.first.substr(0, next_.first.find('\0')));
  look_ahead(start, start);
}

void record_scan::advance(std::span<const key_value> found, revision at) {
  next_.as_of = next_.as_of == 0 ? at : next_.as_of;
  if (found.size() == keys_per_read) {
    next_.first = found.back().key + '\0';
    look_ahead(parse_key(found.front().key), parse_key(found.back().key));
    return;
  }
  // The range has run out. One within a match widens to the next few matches, and any other to all the rest.
  next_.first = std::exchange(next_.end, end_);
  if (const std::optional<record_key> reached = parse_key(next_.first); reached && reached->index != 0) {
    next_.end = std::min(end_, key_of(reached->kind, reached->match + widening));
  }
}

void record_scan::look_ahead(const std::optional<record_key>& first, const std::optional<record_key>& last) {
  next_.end = end_;
  if (!first || !last) {
    return;
  }
  const match_id matches = first->kind == last->kind ? last->match - first->match : 1;
  const std::string bound =
      matches == 0 ? key_of(last->kind, last->match,
                            last->index + (widening * std::max(last->index - first->index, keys_per_read)))
                   : key_of(last->kind, last->match + (widening * matches));
  if (bound > next_.first) {  // or the number has wrapped round
    next_.end = std::min(end_, bound);
  }
}

}  // namespace touchline::origin
