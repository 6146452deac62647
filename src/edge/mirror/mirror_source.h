// The control loop's end of the mirrors (mirror.h). After each packet of the feed it works out what has
// changed, and posts that to every viewer loop as one update.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "cluster/map_view.h"
#include "edge/mirror/mirror_update.h"
#include "util/mailbox.h"

namespace touchline::edge {

class mirror;

class mirror_source {
 public:
  /// The feed and the view must not be run once this has gone.
  mirror_source(
      util::scheduler& clock, util::mailbox& inbox, feed::edge_feed& feed, cluster::map_view& view,
      const cluster::cluster_clock& time, const cluster::keys& secrets,
      std::function<bool()> missed_a_rotation = [] { return false; });

  // The rest is for the mirrors, on the control loop.

  [[nodiscard]] const util::address<mirror_source>& address() const { return self_.address(); }
  [[nodiscard]] const cluster::map_view& view() const { return view_; }
  feed::edge_feed& feed() { return feed_; }
  /// Gives all that there is so far. The mirror is posted every later update.
  mirror_update subscribe(util::address<mirror> to);
  void publish();

 private:
  struct told_match {
    std::string info;
    segment_number next = 0;
    std::shared_ptr<const feed::held_seal> open;
    std::set<feed::page_number> recalled;
  };
  struct told_so_far {
    std::optional<cluster::keys> secrets;
    std::set<cluster::page_id> pages;
    std::uint64_t epoch = 0;
    absl::flat_hash_map<match_id, told_match> matches;
    cluster::cluster_clock::knowledge time;
    mirror_update::vouching vouched;
  };

  /// These bring `told` up to date.
  mirror_update changes_since(told_so_far& told, const std::set<match_id>& matches) const;
  void add_match(told_match& told, const feed::match& now, mirror_update& update) const;
  void add_blobs(const model::seal& sealed, mirror_update& update) const;

  const util::scheduler& clock_;
  feed::edge_feed& feed_;
  const cluster::map_view& view_;
  const cluster::cluster_clock& time_;
  const cluster::keys& secrets_;
  std::function<bool()> missed_a_rotation_;
  told_so_far told_;
  std::set<match_id> news_;
  std::vector<util::address<mirror>> mirrors_;
  util::addressee<mirror_source> self_;
  util::timer ticker_;
};

}  // namespace touchline::edge
