#include "origin/metadata/event_checkpointer.h"

namespace touchline::origin {
namespace {

constexpr std::uint64_t events_between_checkpoints = 1024;

}  // namespace

event_checkpointer::event_checkpointer(metadata_cache& feed, offload worker)
    : feed_(feed), worker_(std::move(worker)) {
  feed.on_progress([this](const std::set<match_id>& touched) {
    for (const match_id id : touched) {
      look_ahead(id);
    }
  });
}

event_checkpoint event_checkpointer::nearest(const match_metadata& match, std::uint64_t feed_seq) const {
  const std::uint64_t sealed = match.video().previous().feed_seq();
  const auto after = snapshots_.upper_bound({match.id(), feed_seq});
  if (after == snapshots_.begin() || std::prev(after)->first <= std::pair(match.id(), sealed)) {
    return {sealed, match.video().snapshot()};
  }
  return {std::prev(after)->first.second, std::prev(after)->second};
}

void event_checkpointer::look_ahead(match_id id) {
  const match_metadata& match = feed_.matches().at(id);
  const bool wanted = match.exists() && match.video().info().ended_ms() == 0 && !match.video().retired();
  const std::uint64_t sealed = match.video().previous().feed_seq();
  snapshots_.erase(snapshots_.lower_bound({id, 0}),
                   snapshots_.upper_bound({id, wanted ? sealed : match.loaded_through()}));
  if (busy_ || !wanted || match.loaded_through() < sealed + events_between_checkpoints) {
    return;
  }
  event_checkpoint from = nearest(match, match.loaded_through());
  if (const std::uint64_t target = from.feed_seq + events_between_checkpoints;
      target <= match.loaded_through()) {
    busy_ = true;
    compute(worker_, event_applier(match, std::move(from), target),
            [this, id](event_applier::result applied) {
              busy_ = false;
              if (applied.valid) {
                snapshots_[{id, applied.feed_seq}] = std::move(applied.snapshot);
                for (const auto& [each, copy] : feed_.matches()) {
                  look_ahead(each);
                }
              }
            });
  }
}

}  // namespace touchline::origin
