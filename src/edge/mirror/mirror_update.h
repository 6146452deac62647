// One step of what the control loop tells every viewer loop. It never changes once it is posted, and all of
// the loops share it. Whatever it leaves empty is as it was.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/cluster_clock.h"
#include "cluster/config/secrets.h"
#include "cluster/map.pb.h"
#include "feed/subscriber/edge_feed.h"

namespace touchline::edge {

struct match_update {
  match_id id = 0;
  std::optional<model::match_info> info;
  std::optional<model::match_info> ending;  // goes with `info`
  feed::held_page new_seals;
  std::size_t seals_kept = 0;  // the newest so many, with those
  std::shared_ptr<const feed::held_seal> open;
  shared_bytes newest_init;
  /// Every page that is recalled. One that the loops have already is empty.
  std::map<feed::page_number, feed::held_page> recalled;
  bool is_news = false;  // for the follower's watchers
};

struct mirror_update {
  /// What shows how fresh the rest is. It comes with or after all that it vouches for.
  struct vouching {
    feed::feed_times times;
    std::uint64_t newest_epoch = 0;
    bool map_unconfirmed = false;
    bool missed_a_rotation = false;  // of the keys

    bool operator==(const vouching&) const = default;
  };

  std::optional<cluster::keys> secrets;
  std::vector<shared_bytes> revocation_pages;
  std::optional<cluster::cluster_map> map;
  /// Those that the new seals name, by hash. The control loop's cache alone decides how long each is kept.
  std::vector<std::pair<std::string, std::weak_ptr<const std::string>>> blobs;
  std::vector<match_update> matches;
  cluster::cluster_clock::knowledge time;
  vouching vouched;
};

}  // namespace touchline::edge
