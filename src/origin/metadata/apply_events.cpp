#include "origin/metadata/apply_events.h"

#include <algorithm>

#include "origin/metadata/fingerprints.h"
#include "overlay/match/match_tracker.h"

namespace touchline::origin {
namespace {

/// Keeps a seal's transaction small when it ends a long backlog. Later seals fingerprint the rest.
constexpr std::uint64_t max_event_pages_a_seal = 8;

template <class Visitor>
void for_each_event(const std::vector<batch>& batches, std::uint64_t first, std::uint64_t last,
                    Visitor visit) {
  for (const batch& part : batches) {
    for (std::uint64_t seq = std::max(first, part.first); seq <= std::min(last, part.last); ++seq) {
      visit(seq, part.at(seq));
    }
  }
}

}  // namespace

std::uint64_t prefix_for(const match_metadata& match, millis time_ms) {
  std::uint64_t prefix = match.video().previous().feed_seq();
  while (prefix < match.loaded_through()) {
    const batch& part = match.batch_with(prefix + 1);
    for (; prefix < part.last; ++prefix) {
      if (part.at(prefix + 1).time_ms() > time_ms) {
        return prefix;
      }
    }
  }
  return prefix;
}

event_applier::event_applier(const match_metadata& match, event_checkpoint from, std::uint64_t feed_seq)
    : from_(std::move(from)),
      feed_seq_(feed_seq),
      sealed_feed_seq_(match.video().previous().feed_seq()),
      to_apply_(match.batches_with(from_.feed_seq + 1, feed_seq)) {}

event_applier event_applier::for_seal(const match_metadata& match, event_checkpoint from,
                                      std::uint64_t feed_seq) {
  event_applier job(match, std::move(from), feed_seq);
  job.fingerprinted_ = match.video().fingerprinted_events();
  const std::uint64_t pages =
      std::min((feed_seq - job.fingerprinted_) / events_a_page, max_event_pages_a_seal);
  job.fingerprint_through_ = job.fingerprinted_ + pages * events_a_page;
  job.to_fingerprint_ = match.batches_with(job.fingerprinted_ + 1, job.fingerprint_through_);
  return job;
}

event_applier event_applier::for_result(const match_metadata& match, event_checkpoint from, millis end_ms) {
  const std::uint64_t through = std::max(match.loaded_through(), from.feed_seq);
  event_applier job(match, std::move(from), through);
  job.latest_ms_ = end_ms;
  return job;
}

event_applier::result event_applier::operator()() const {
  auto state =
      from_.snapshot.empty() ? overlay::match_tracker() : overlay::match_tracker::restore(from_.snapshot);
  if (!state) {
    return {};
  }
  for_each_event(to_apply_, from_.feed_seq + 1, feed_seq_, [&](std::uint64_t seq, const stored_event& event) {
    if (event.time_ms() <= latest_ms_) {
      state->apply({seq, event.time_ms(), event.canonical()});
    }
  });
  result applied{.valid = true,
                 .feed_seq = feed_seq_,
                 .snapshot = state->snapshot(),
                 .figures = state->figures(sealed_feed_seq_)};
  applied.event_pages.resize((fingerprint_through_ - fingerprinted_) / events_a_page);
  for_each_event(to_fingerprint_, fingerprinted_ + 1, fingerprint_through_,
                 [&](std::uint64_t seq, const stored_event& event) {
                   applied.event_pages[(seq - fingerprinted_ - 1) / events_a_page] +=
                       event_fingerprint(event.canonical());
                 });
  return applied;
}

}  // namespace touchline::origin
