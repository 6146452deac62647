// etcd refuses to start if the members have changed since it was added. So members join one at a time, and
// one key, directly under the settings' prefix, names the last to begin.
#pragma once

#include <string>
#include <vector>

#include "origin/etcd/etcd.h"
#include "util/json.h"

namespace touchline::origin {

struct enrolment_turn {
  static constexpr const char* key = "enrolling";

  /// From a read of the key, which may not exist.
  static enrolment_turn in(const std::vector<key_value>& read) {
    const util::json stored =
        read.empty() ? util::json() : util::parse_json(read.front().value).value_or(nullptr);
    if (!stored.is_object()) {
      return {};
    }
    return {stored.value("member", ""), stored.value("began_ms", millis{0}),
            stored.value("number", revision{0})};
  }
  [[nodiscard]] std::string text() const {
    return util::dump({{"member", member}, {"began_ms", began_ms}, {"number", number}});
  }

  std::string member;
  millis began_ms = 0;  // by that member's wall clock
  revision number = 0;  // each turn is one write, so this tells whether etcd has had any other
};

}  // namespace touchline::origin
