// Whatever is accepted as events has a stable canonical text, and folds into descriptors that are JSON.
#include "harness.h"
#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"
#include "overlay/match/match_tracker.h"
#include "util/json.h"

void fuzz_one(std::string_view input) {
  namespace overlay = touchline::overlay;
  static const auto choices = overlay::parse_catalogue(R"({"languages":["es"],"sponsors":["a"],
      "stats":["score","possession","distance","speed","radar","player:h9"]})")
                                  .choices;

  overlay::parse_events(input, overlay::numbering::if_absent);
  overlay::match_tracker folded;
  const overlay::event_batch batch = overlay::parse_with_glitches(input);
  for (overlay::event event : batch.events) {
    require(overlay::parse_with_glitches(event.canonical).events == std::vector{event});
    require(batch.glitches.contains(event.seq) || overlay::parse_event(event.canonical) == event);
    event.seq = folded.feed_seq() + 1;
    folded.apply(event);
  }
  require(overlay::match_tracker::restore(folded.snapshot())->figures(0) == folded.figures(0));

  touchline::model::match_info match;
  *match.mutable_choices() = choices;
  touchline::model::seal sealed;
  sealed.set_figures(folded.figures(0));
  const overlay::descriptors texts(match, sealed);
  for (int stats = 0; stats < choices.stats_size(); ++stats) {
    require(touchline::util::json::accept(texts.of({.stats = static_cast<std::uint16_t>(stats)})));
  }
}
