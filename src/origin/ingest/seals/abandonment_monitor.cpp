#include "origin/ingest/seals/abandonment_monitor.h"

#include <algorithm>

#include "model/tunables.h"
#include "origin/ingest/seals/closing.h"

namespace touchline::origin {
namespace {

constexpr millis check_period_ms = 50;
/// Parts of over a second cannot come that often. The next of those may be this late.
constexpr millis long_part_grace_ms = 700;
/// Whatever durations the parts claim.
constexpr millis max_silence_ms = 10'000;

millis allowed_silence_ms(const model::seal& open) {
  return std::clamp(open.parts().rbegin()->duration_ms() + long_part_grace_ms, tune::abandoned_after_ms(),
                    max_silence_ms);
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
    return !entry.second.closing && !matches.at(entry.first).video().has_open();
  });
  if (!open_.empty()) {
    next_check_.once(check_period_ms, [this] { check_all(); });
  }
  for (auto& [id, seen] : open_) {
    if (!seen.closing) {
      check(matches.at(id).video(), seen);
    }
  }
}

void abandonment_monitor::check(const video_head& head, progress& seen) {
  const publishing_context& context = requests_.context();
  const model::seal& open = head.open();
  const millis now_ms = context.clock.running_ms();
  // While etcd does not answer no part can be sealed, which is not the encoder's fault.
  if (seen.number != open.number() || seen.parts != open.parts_size() || !context.feed.current()) {
    seen = {open.number(), open.parts_size(), now_ms};
  } else if (now_ms - seen.since_ms >= allowed_silence_ms(open)) {
    seen.closing = true;
    requests_.submit(close_abandoned(requests_, head.info(), seen.number, seen.parts),
                     [&seen](const publish_result&) { seen.closing = false; });
  }
}

}  // namespace touchline::origin
