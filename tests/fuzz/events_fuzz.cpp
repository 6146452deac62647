// Whatever is accepted as events has a stable canonical text, and folds into descriptors that are JSON.
#include "harness.h"
#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/event_register.h"
#include "overlay/input/plain_frame.h"
#include "overlay/match/match_tracker.h"
#include "util/json.h"

void fuzz_one(std::string_view input) {
  namespace overlay = touchline::overlay;
  static const auto choices = overlay::parse_catalogue(R"({"languages":["es"],"sponsors":["a"],
      "stats":["score","possession","distance","speed","radar","player:h9","figure:xg"]})")
                                  .choices;

  if (const auto plain = overlay::parse_plain_frame(input);
      plain && input.find('\n') == std::string_view::npos && input.size() < overlay::max_event_bytes / 2) {
    auto object = touchline::util::parse_json(input);
    require(object.has_value());
    (*object)["type"] = "Tracking";  // only the general reader takes this spelling
    require(plain == overlay::parse_event(object->dump()));
  }
  overlay::parse_events(input, overlay::numbering::if_absent);
  overlay::match_tracker folded;
  overlay::event_batch batch = overlay::parse_with_glitches(input);
  if (batch.named) {
    for (const overlay::event& event : batch.events) {
      auto again = overlay::parse_with_glitches(event.canonical).events;
      require(again.size() == 1);
      again.front().seq = event.seq;  // its place in the batch
      require(again.front() == event);
    }
    overlay::event_register names;
    overlay::source_list sources;
    const overlay::event_batch named = std::exchange(batch, names.number(batch, 1, sources));
    require(!batch.error.empty() || names.number(named, batch.events.size() + 1, sources).events.empty());
  }
  for (overlay::event event : batch.events) {
    require(touchline::util::json::accept(event.canonical));
    require(!event.source.empty() ||
            overlay::parse_with_glitches(event.canonical).events == std::vector{event});
    require(!event.source.empty() || batch.glitches.contains(event.seq) ||
            overlay::parse_event(event.canonical) == event);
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
