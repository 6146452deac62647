// A match whose events come from sources that give them ids, and that is restored from its snapshot after
// each.
#pragma once

#include <gtest/gtest.h>

#include "overlay/folded_match.h"
#include "overlay/input/event_register.h"

namespace touchline::overlay {

struct named_feeds : folded_match {
  void send(std::string_view source, std::string_view id, std::string_view members, millis ago_ms = 0) {
    const event_batch named = parse_with_glitches(
        fmt::format(R"({{"source":"{}","id":"{}","time":{},{}}})", source, id, now_ms - ago_ms, members));
    const event_batch numbered = names.number(named, folded.feed_seq() + 1, sources);
    ASSERT_EQ(named.error + numbered.error, "");
    for (const event& each : numbered.events) {
      folded.apply(each);
      never_restored.apply(each);
    }
    folded = match_tracker::restore(folded.snapshot()).value();
    EXPECT_EQ(folded.figures(0), never_restored.figures(0));
  }
  void goal(std::string_view source, std::string_view id, millis ago_ms = 0, std::string_view player = "h9") {
    send(source, id, fmt::format(R"("type":"goal","team":"home","player":"{}")", player), ago_ms);
  }
  void period(std::string_view source, std::string_view name) {
    send(source, fmt::format("p{}", now_ms), fmt::format(R"("type":"period","period":"{}")", name));
    now_ms += 300'000;
  }
  util::json next() {
    sealed = seal_at(now_ms, sealed);
    now_ms += 2000;
    return util::json::parse(descriptors(info, sealed).of({}));
  }
  int score() { return next()["score"]["home"]; }
  [[nodiscard]] match_state figures() const { return parsed(folded.figures(0)); }
  static match_state parsed(const std::string& bytes) {
    match_state state;
    state.ParseFromString(bytes);
    return state;
  }

  /// Such as "1-1 (4-3)".
  [[nodiscard]] std::string scoreline() const {
    const match_state shown = figures();
    return fmt::format("{}-{}", shown.home().goals(), shown.away().goals()) +
           (shown.has_shootout() ? fmt::format(" ({}-{})", shown.shootout().home(), shown.shootout().away())
                                 : "");
  }

  event_register names;
  source_list sources;
  match_tracker never_restored;
  model::match_info info = match_with(R"({"languages":["en"],"stats":["score"],"sponsors":["a"]})");
  model::seal sealed;
  millis now_ms = 1799100000000;
};

}  // namespace touchline::overlay
