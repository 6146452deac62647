// An edge's copy of the matches. Updates can be repeated, lost or reordered, so all that it knows only grows:
// a seal shows once those before it do, and a match ends once its last seal shows.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "cluster/cluster_clock.h"
#include "feed/blobs/blob_cache.h"
#include "feed/follower.h"
#include "feed/match_listing.h"
#include "feed/match_names.h"
#include "feed/update_builder.h"
#include "model/types.h"

namespace touchline::feed {

class match_replica final : public update_source {
 public:
  match_replica(const util::scheduler& clock, const cluster::cluster_clock& time, const blob_cache& blobs)
      : clock_(clock), time_(time), blobs_(blobs) {}

  /// Takes the update's matches and seals; its blobs must be in the cache. True if any of it was new.
  bool apply(const wire::update& update);
  /// Drops the seals that another node says are past retention.
  void trim(const wire::position& elsewhere);
  /// Lets go of the bases of matches that were seen to end five minutes ago, and after an hour their seals.
  void expire();
  /// Picks up initialisation segments that have reached the cache, and names those that have not.
  std::vector<std::string> missing_inits();
  /// The matches that have changed since the last call.
  std::vector<const match*> take_changed();
  /// Those, and the ones with changes that no watcher needs to hear of.
  std::set<match_id> take_touched();

  /// These three know nothing of the map.
  [[nodiscard]] wire::position position() const;
  [[nodiscard]] bool covers(const wire::position& named) const;
  [[nodiscard]] wire::request lacking(const wire::position& named) const;

  [[nodiscard]] const match* find(match_id id) const;
  [[nodiscard]] const match* find(std::string_view name) const;
  /// The catalogue or the newest seal of a running or lately ended match names this blob.
  [[nodiscard]] bool is_on_air(const std::string& hash) const;
  /// The match must be known.
  std::map<page_number, held_page>& recalled(match_id id) {
    touched_.insert(id);
    return copies_.at(id).shown.recalled;
  }
  /// Rises when a match is created, ended or deleted, or its sponsors change.
  [[nodiscard]] std::uint32_t info_version() const { return info_version_; }

  [[nodiscard]] std::vector<std::pair<match_id, int>> matches() const override;
  [[nodiscard]] std::optional<wire::match_entry> entry(match_id id) const override;
  [[nodiscard]] std::optional<wire::shipped_seal> sealed(match_id id, segment_number number) const override;

 private:
  /// Those of one seal.
  struct pinned_blobs {
    std::vector<shared_bytes> blobs;
    std::size_t bytes = 0;
  };

  struct match_copy {
    match shown;
    segment_number next = 0;
    std::string init_hash;
    std::uint64_t init_revision = 0;
    millis seen_to_end_ms = 0;  // monotonic, since this machine's wall clock may be far out
    absl::btree_map<segment_number, std::shared_ptr<const held_seal>> early;
    std::deque<pinned_blobs> newest_bases;  // kept whatever the cache's budget

    [[nodiscard]] bool ended() const { return shown.info.ended_ms() != 0; }
    [[nodiscard]] wire::head head() const;
  };

  bool apply(const wire::match_entry& entry);
  bool apply(const wire::shipped_seal& shipped);
  bool apply_open(const wire::shipped_seal& shipped);
  [[nodiscard]] std::shared_ptr<const held_seal> hold(const wire::shipped_seal& shipped) const;
  void note_replay(const model::match_info& info);
  void skip_to(match_copy& copy, segment_number first);
  void pin(match_copy& copy, const model::seal& sealed) const;
  void advance(match_copy& copy);
  [[nodiscard]] std::size_t largest_newest_base_bytes() const;
  [[nodiscard]] bool covers(const wire::head& named) const;

  const util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  const blob_cache& blobs_;
  std::map<match_id, match_copy> copies_;
  match_names names_;
  std::set<match_id> live_;  // running, or ended and within retention
  std::set<match_id> changed_;
  std::set<match_id> touched_;
  std::map<match_id, std::set<match_id>> replays_;  // with their bills
  match_listing listing_;
  std::uint32_t info_version_ = 0;
};

}  // namespace touchline::feed
