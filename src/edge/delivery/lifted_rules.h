// The rules of territory that matches have lately had. A viewer whom one of them blacked out may have begun a
// segment with a slate at another edge, and the match's later parts would not decode after that.
#pragma once

#include <map>
#include <vector>

#include "feed/follower.h"

namespace touchline::edge {

class lifted_rules {
 public:
  void match_changed(const feed::match& match, millis now_ms);
  /// Whether one of them barred the country while some of that segment could be had.
  [[nodiscard]] bool barred(match_id match, segment_number number, country_code country, millis now_ms) const;

 private:
  struct lifted_rule {
    match_id match = 0;
    model::territories rule;
    segment_number last_segment = 0;
    millis kept_until_ms = 0;
  };

  std::map<match_id, model::territories> in_force_;
  std::vector<lifted_rule> lifted_;
};

}  // namespace touchline::edge
