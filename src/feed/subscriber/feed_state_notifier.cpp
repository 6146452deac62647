#include "feed/subscriber/feed_state_notifier.h"

#include "util/log.h"

namespace touchline::feed {

void feed_state_notifier::review_soon() {
  if (!review_.pending()) {
    review_.once(0, [this] { review(); });
  }
}

void feed_state_notifier::review() {
  const millis now_ms = clock_.now_ms();
  feed_state state = feed_state::cut_off;
  for (const auto& [candidate, until_ms] :
       {std::pair(feed_state::current, beats_.current_until_ms()),
        std::pair(feed_state::missing_everywhere, beats_.in_touch_until_ms())}) {
    if (now_ms <= until_ms) {
      state = candidate;
      expiry_.once(until_ms + 1 - now_ms, [this] { review_soon(); });
      break;
    }
  }
  cut_off_.Set(state == feed_state::cut_off ? 1 : 0);
  current_.Set(state == feed_state::current ? 1 : 0);
  if (const feed_state before = std::exchange(state_, state); before != state) {
    report(before);
  }
}

void feed_state_notifier::report(feed_state before) {
  losses_.Increment(before == feed_state::current ? 1 : 0);
  if (state_ == feed_state::current) {
    log::info("has the live feed");
  } else if (state_ == feed_state::cut_off) {
    log::warn("cut off from the live feed: viewers are redirected");
  } else if (before == feed_state::current) {
    log::warn("no site has the live feed: viewers stay");
  }
  for (const auto& watcher : watchers_) {
    watcher();
  }
}

}  // namespace touchline::feed
