// What this machine's viewers will want of a match's next segment: the variants that they have asked for
// lately. Those are ordered from their owners without waiting for any viewer to ask, so a stock player, which
// asks at a moment of its own, finds its composite here and causes no message. An order says whether its
// viewers will already be waiting when the segment comes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "feed/follower.h"
#include "render/object_key.h"

namespace touchline::render {

class standing_orders {
 public:
  using visitor = absl::FunctionRef<void(const object_key& key, std::uint32_t viewers, bool waited_for)>;

  /// So many more viewers have asked for it. Only whole segments near the live edge count.
  void note(const feed::match& match, const object_key& key, std::uint32_t viewers);
  /// Once for each segment, it visits what is wanted of the next, and forgets what nobody asks for any more.
  void renew(const feed::match& match, visitor order);
  void forget_ended(const feed::follower& feed);

 private:
  /// Requests since the newest segment came, and in the period before that.
  struct demand {
    std::uint32_t recent = 0;
    std::uint32_t earlier = 0;
    std::optional<segment_number> waited_for;  // the last segment that was asked for before it came
  };
  struct match_orders {
    segment_number ordered = 0;
    absl::btree_map<object_key, demand> wanted;  // with no segment's number
  };

  std::map<match_id, match_orders> matches_;
};

}  // namespace touchline::render
