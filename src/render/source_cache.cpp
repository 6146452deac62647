#include "render/source_cache.h"

#include <algorithm>

namespace touchline::render {
namespace {

// The promise is 2 s from the base arriving. The rest is for writing the plain segments.
constexpr millis live_patience_ms = 1800;
// For a viewer who asks late in that period, having just joined or been displaced.
constexpr millis least_patience_ms = 350;
constexpr millis promised_ms = 2300;  // 2 s later than on time
constexpr millis catch_up_patience_ms = 1000;
constexpr millis backlog_step_ms = 250;
constexpr millis most_backlog_steps = 4;
// The site's arrival time is by another machine's clock, so it is believed only this far.
constexpr millis most_relay_delay_ms = 500;
constexpr std::size_t most_prepared = 16;

}  // namespace

bool source_cache::note(const feed::match& match) {
  newest_segment& newest = newest_[match.info.id()];
  if (match.next() <= newest.next) {
    return false;
  }
  const millis relay_delay_ms = clock_.wall_ms() - match.seals.back()->arrived_ms;
  const bool believable = relay_delay_ms >= 0 && relay_delay_ms <= most_relay_delay_ms;
  newest = {match.next(), clock_.now_ms() - (believable ? relay_delay_ms : 0)};
  return true;
}

bool source_cache::exists(segment_key segment) const {
  const auto newest = newest_.find(segment.match);
  return newest != newest_.end() && segment.number < newest->second.next;
}

segment_number source_cache::behind(segment_key segment) const {
  return newest_.at(segment.match).next - 1 - segment.number;
}

bool source_cache::past(segment_key segment, segment_number by) const {
  if (exists(segment)) {
    return behind(segment) >= by;
  }
  const feed::match* known = match(segment.match);
  return known != nullptr && known->info.ended_ms() != 0 && segment.number >= known->info.segment_count();
}

std::optional<millis> source_cache::arrived_ms(segment_key segment) const {
  const feed::match& known = *match(segment.match);
  const auto held = known.find(segment.number);
  if (!held || !exists(segment)) {
    return std::nullopt;
  }
  return newest_.at(segment.match).arrived_ms - (known.seals.back()->arrived_ms - held->arrived_ms);
}

bool source_cache::in_backlog(segment_key segment) const {
  const std::optional<millis> came_ms = arrived_ms(segment);
  const auto came_with = [&](segment_number other) {
    const std::optional<millis> other_ms = arrived_ms({segment.match, other});
    return other_ms && std::abs(*other_ms - *came_ms) < segment_period_ms / 2;
  };
  return came_ms && clock_.now_ms() - *came_ms <= promised_ms &&
         (came_with(segment.number - 1) || came_with(segment.number + 1));
}

millis source_cache::plain_at_ms(segment_key segment) const {
  const millis now_ms = clock_.now_ms();
  if (in_backlog(segment)) {
    // When a backlog comes all at once, its viewers still have the later segments to get in the same 2 s.
    const millis steps_left = std::min<millis>(behind(segment), most_backlog_steps);
    return std::max(*arrived_ms(segment) + live_patience_ms - steps_left * backlog_step_ms,
                    now_ms + backlog_step_ms / 2);
  }
  const millis newest_ms = newest_.at(segment.match).arrived_ms;
  const bool live = behind(segment) == 0 && now_ms - newest_ms <= segment_period_ms;
  return live ? std::max(newest_ms + live_patience_ms, now_ms + least_patience_ms)
              : now_ms + catch_up_patience_ms;
}

void source_cache::composer(segment_key segment, std::function<void(composer_ptr)> done) {
  if (const auto ready = prepared_.find(segment); ready != prepared_.end()) {
    ready->second.used_ms = clock_.now_ms();
    done(ready->second.composer);
    return;
  }
  const feed::match* known = match(segment.match);
  const auto held = known != nullptr ? known->find(segment.number) : nullptr;
  if (!held) {
    done(nullptr);
  } else if (shared_bytes base = feed_.held(held->sealed.base_hash())) {
    done(keep(segment, held->sealed, std::move(base)));
  } else {
    feed_.fetch(held->sealed.base_hash(),
                [this, segment, held, done = std::move(done)](shared_bytes fetched) {
                  done(fetched ? keep(segment, held->sealed, std::move(fetched)) : nullptr);
                });
  }
}

void source_cache::plain(segment_key segment, std::function<void(shared_bytes)> done) {
  composer(segment, [this, segment, done = std::move(done)](const composer_ptr& made_by) {
    if (!made_by) {
      done(nullptr);
      return;
    }
    shared_bytes& bytes = prepared_.at(segment).plain;
    if (!bytes) {
      bytes = share(made_by->plain());
    }
    done(bytes);
  });
}

source_cache::composer_ptr source_cache::keep(segment_key segment, const model::seal& sealed,
                                              shared_bytes base) {
  if (prepared_.size() >= most_prepared) {
    prepared_.erase(
        std::ranges::min_element(prepared_, {}, [](const auto& entry) { return entry.second.used_ms; }));
  }
  auto made =
      std::make_shared<const overlay::compositor>(match(segment.match)->info, sealed, std::move(base));
  prepared_[segment] = {made, nullptr, clock_.now_ms()};
  return made;
}

}  // namespace touchline::render
