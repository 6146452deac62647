#include "origin/ingest/uploads/staged_sealer.h"

#include "cluster/origin_timings.h"
#include "origin/encoder/playout.h"
#include "origin/encoder/staging.h"
#include "origin/encoder/status.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

constexpr millis staged_check_ms = 50;

}  // namespace

staged_sealer::staged_sealer(publish_queue& requests)
    : requests_(requests), next_check_(requests.context().clock) {
  requests_.context().feed.watch([this](match_id id) { on_change(id); });
}

void staged_sealer::on_change(match_id id) {
  const video_head& head = requests_.context().feed.matches().at(id).video();
  const encoder_status status = encoder_status_of(head);
  for (std::size_t index = 0; head.info().ended_ms() == 0 && index < status.left_out.size(); ++index) {
    if (logged_omissions_.emplace(id, index).second) {
      log::warn("part of the encoder's stream is left out",
                {{"match", head.info().name()}, {"what", status.left_out[index]}});
    }
  }
  if (status.present) {
    util::gauge("touchline_encoder_lag_seconds",
                "How much later than at their quickest an encoder's segments arrive",
                {{"match", head.info().name()}})
        .Set(head.info().ended_ms() == 0 ? static_cast<double>(status.lag_ms) / 1000 : 0);
  }
  if (encoder::has_segments_to_seal(head.encoders())) {
    watched_.try_emplace(id);
    next_check_.once(0, [this] { check_all(); });
  }
}

void staged_sealer::check_all() {
  const auto& matches = requests_.context().feed.matches();
  std::erase_if(watched_, [&matches](const auto& entry) {
    const auto match = matches.find(entry.first);
    return !entry.second.sealing &&
           (match == matches.end() || !encoder::has_segments_to_seal(match->second.video().encoders()));
  });
  if (!watched_.empty()) {
    next_check_.once(staged_check_ms, [this] { check_all(); });
  }
  for (auto& [id, watched] : watched_) {
    if (!watched.sealing) {
      check(matches.at(id), watched);
    }
  }
}

void staged_sealer::check(const match_metadata& match, watched_match& watched) {
  const publishing_context& context = requests_.context();
  const std::optional<millis> now_ms = context.time.now_ms();
  if (!now_ms) {
    return;
  }
  encoder_state state = match.video().encoders();
  encoder::settle(state, *now_ms);
  const auto due = encoder::take_due_segment(state, *now_ms);
  if (!due) {
    return;
  }
  if (std::exchange(watched.due_id, due->segment.id()) != due->segment.id()) {
    watched.due_since_ms = context.clock.now_ms();
  }
  if (due->segment.origin() == context.view.self() ||
      context.clock.now_ms() - watched.due_since_ms >=
          cluster::origin_timings(context.view.map()).staged_takeover_ms) {
    watched.sealing = true;
    requests_.submit(seal_staged(requests_, match.video().info(), watched.due_id),
                     [&watched](const publish_result&) { watched.sealing = false; });
  }
}

}  // namespace touchline::origin
