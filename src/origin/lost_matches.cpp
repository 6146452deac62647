#include "origin/lost_matches.h"

#include "util/log.h"

namespace touchline::origin {
namespace {

constexpr millis loss_check_ms = 100;

}  // namespace

lost_matches::lost_matches(util::scheduler& clock, const cluster::cluster_clock& time,
                           metadata_cache& matches, std::function<std::optional<match_id>()> highest_at_edges)
    : time_(time), matches_(matches), highest_at_edges_(std::move(highest_at_edges)), timer_(clock) {
  check();
  timer_.every(loss_check_ms, [this] { check(); });
}

/// The write loses if it is only this origin that is behind.
void lost_matches::check() {
  const std::optional<match_id> highest = highest_at_edges_();
  matches_.set_highest_at_edges(highest);
  const std::optional<millis> now_ms = time_.now_ms();
  const match_id id = matches_.first_gap();
  if (writing_ || !now_ms || !matches_.current() || id > highest.value_or(0)) {
    return;
  }
  video_head tombstone;
  tombstone.set_format(stored_format);
  tombstone.set_retired(true);
  tombstone.set_lost(true);
  tombstone.mutable_info()->set_id(id);
  tombstone.mutable_info()->set_ended_ms(*now_ms);
  tombstone.mutable_info()->set_deleted(true);
  const std::string key = key_of(record::video_head, id);
  writing_ = true;
  matches_.commit(id, {.conditions = {{key, 0}}, .puts = {{key, tombstone.SerializeAsString()}}},
                  [this, id](const outcome& result) {
                    writing_ = false;
                    if (result.held) {
                      log::error("the edges know of a match that etcd has lost, so it is closed",
                                 {{"match_id", id}});
                    }
                  });
}

}  // namespace touchline::origin
