#include "origin/ingest/seals/abandonment_monitor.h"

#include <algorithm>

#include "cluster/origin_timings.h"
#include "model/tunables.h"
#include "origin/encoder/state.h"

namespace touchline::origin {
namespace {

constexpr millis abandonment_check_ms = 50;
/// Parts of over a second cannot come that often. The next of those may be this late.
constexpr millis long_part_grace_ms = 700;
/// Whatever durations the parts claim.
constexpr millis max_silence_ms = 10'000;

millis allowed_silence_ms(const model::seal& open) {
  return std::clamp(open.parts().rbegin()->duration_ms() + long_part_grace_ms, tune::abandoned_after_ms(),
                    max_silence_ms);
}

/// After that, an encoder counts as stopped even if it is connected, since its machine may have lost power.
millis allowed_stall_ms(const video_head& head) {
  const encoder_run* run = encoder::find_run(head.encoders(), head.encoders().open_run());
  return run != nullptr && encoder::is_in_order(*run) ? encoder::max_stall_ms
                                                      : (2 * segment_period_ms) + encoder::jitter_ms;
}

}  // namespace

abandonment_monitor::abandonment_monitor(publish_queue& requests)
    : requests_(requests), next_check_(requests.context().clock) {
  requests_.context().feed.watch([this](match_id id) {
    if (requests_.context().feed.matches().at(id).video().has_open()) {
      open_.try_emplace(id);
      next_check_.once(0, [this] { check_all(); });
    }
  });
}

void abandonment_monitor::check_all() {
  const auto& matches = requests_.context().feed.matches();
  std::erase_if(open_, [&matches](const auto& entry) {
    return !entry.second.writing && !matches.at(entry.first).video().has_open();
  });
  if (!open_.empty()) {
    next_check_.once(abandonment_check_ms, [this] { check_all(); });
  }
  for (auto& [id, seen] : open_) {
    if (!seen.writing) {
      check(matches.at(id).video(), seen);
    }
  }
}

void abandonment_monitor::check(const video_head& head, progress& seen) {
  const publishing_context& context = requests_.context();
  const open_progress open = open_progress::of(head);
  const millis now_ms = context.clock.running_ms();
  // While etcd does not answer no part can be sealed, which is not the encoder's fault.
  if (seen.open.number != open.number || seen.open.parts != open.parts || !context.feed.current()) {
    seen = {open, now_ms, now_ms};
  } else if (seen.open != open) {
    seen = {open, seen.part_ms, now_ms};
  }
  const auto write = [&](submission job) {
    seen.writing = true;
    requests_.submit(std::move(job), [&seen](const publish_result&) { seen.writing = false; });
  };
  // A repeated upload may have got no further than the first.
  const auto is_being_uploaded = [&](const model::part& part) {
    return requests_.uploads().has({head.info().name(), part.hash()});
  };
  const millis silence_ms = allowed_silence_ms(head.open());
  const millis last_ms = seen.part_ms + std::max(allowed_stall_ms(head), silence_ms);
  const millis due_ms = std::min(seen.part_or_renewal_ms + silence_ms, last_ms);
  // A part that has come in time may still be on its way between the origins.
  if (now_ms >= due_ms + cluster::origin_timings(context.view.map()).sealing_ms) {
    write(close_abandoned(requests_, head.info(), open));
  } else if (due_ms < last_ms && due_ms - now_ms <= tune::abandoned_after_ms() / 3 &&
             std::ranges::any_of(head.open().parts(), is_being_uploaded)) {
    write(renew_open(requests_, head.info(), open));
  }
}

}  // namespace touchline::origin
