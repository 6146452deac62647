// An edge's copy of each match's creatives. They are fetched as soon as they are announced, a page at a time,
// so that a break finds them in memory. Video never waits for one: a viewer gets the match instead.
#pragma once

#include <map>
#include <set>

#include "ads/stitching.h"
#include "feed/follower.h"
#include "render/object_key.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::render {

using creative_key = std::pair<match_id, creative_id>;

/// What the store held at one moment, for the viewer loops.
struct creative_stock {
  /// Whether the source's ads are here, and were encoded for every track that `sealed` has.
  [[nodiscard]] bool can_show(const source_key& key, const model::advertising& all,
                              const model::seal& sealed) const;
  /// It has yet to fetch some that the match had when this edge first saw it.
  [[nodiscard]] bool is_catching_up(match_id match) const { return !caught_up.contains(match); }
  bool operator==(const creative_stock&) const = default;

  std::map<creative_key, segment_number> whole_at;  // the match's next segment, when the last page came
  std::set<match_id> caught_up;
};

class creative_store {
 public:
  using media_list = std::vector<std::shared_ptr<const ads::creative_media>>;

  using stock_handler = std::function<void(std::shared_ptr<const creative_stock>)>;

  creative_store(util::scheduler& clock, feed::follower& feed, stock_handler on_change)
      : feed_(feed), on_change_(std::move(on_change)), timer_(clock) {}

  void match_changed(const feed::match& match);
  /// Those of the source's ads, in order. Empty unless all are here.
  [[nodiscard]] media_list media_of(const source_key& key) const;

 private:
  struct held_creative {
    std::shared_ptr<ads::creative_media> media = std::make_shared<ads::creative_media>();
    int pages = 0;
    std::uint64_t last_failure = 0;  // its place among all failures, which sends it to the back of the queue
    std::optional<segment_number> whole_at;  // as in creative_stock
  };

  void review();
  void take_stock();
  void add_page(creative_key key, const shared_bytes& page);
  /// Null once nobody can be shown it.
  [[nodiscard]] const model::creative* record_of(creative_key key) const;

  feed::follower& feed_;
  stock_handler on_change_;
  creative_stock stock_;
  std::map<creative_key, held_creative> held_;
  std::map<match_id, int> at_first_sight_;  // how many each match had
  std::uint64_t failures_ = 0;
  bool fetching_ = false;
  util::timer timer_;
  prometheus::Gauge& missing_ = util::gauge(
      "touchline_creatives_missing", "Creatives that this machine has yet to fetch, and so cannot show.");
};

}  // namespace touchline::render
