// An accepted catalogue survives its JSON form, and an accepted choice is inside the catalogue.
#include "harness.h"
#include "overlay/input/catalogue.h"

void fuzz_one(std::string_view input) {
  namespace overlay = touchline::overlay;
  static const auto usual =
      overlay::parse_catalogue(R"({"languages":["en","es"],"stats":["none"],"sponsors":["aurora"]})").choices;

  if (const auto parsed = overlay::parse_catalogue(input); parsed.error.empty()) {
    const auto again = overlay::parse_catalogue(overlay::catalogue_json(parsed.choices));
    require(overlay::same_catalogue(again.choices, parsed.choices));
    const std::string first = "{" + overlay::choice_members(parsed.choices, {}) + "}";
    require(overlay::parse_choice(parsed.choices, first).status == 200);
  }
  const overlay::parsed_choice chosen = overlay::parse_choice(usual, input);
  require(chosen.error.empty() == (chosen.status == 200));
  require(chosen.choice.language < 2 && chosen.choice.stats == 0 && chosen.choice.sponsor == 0);
}
