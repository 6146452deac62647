// Reads a long range of keys, in order, in a time that grows only with their number. etcd walks all of a
// range whatever the read's limit, so each read ends where the keys so far suggest that a few more reads'
// worth will have passed.
#pragma once

#include <span>

#include "origin/metadata/record_keys.h"

namespace touchline::origin {

class record_scan {
 public:
  explicit record_scan(key_range whole);

  [[nodiscard]] bool finished() const { return next_.first >= end_; }
  [[nodiscard]] const key_range& next_read() const { return next_; }
  /// Takes what that read found. Unless the range named a revision, the later reads are as of `at`.
  void advance(std::span<const key_value> found, revision at);

 private:
  void look_ahead(const std::optional<record_key>& first, const std::optional<record_key>& last);

  key_range next_;
  std::string end_;
};

}  // namespace touchline::origin
