// An accepted catalogue, package, theme or list of players survives its JSON form, and an accepted choice is
// inside the catalogue.
#include "harness.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/looks.h"
#include "overlay/input/packages.h"

void fuzz_one(std::string_view input) {
  namespace overlay = touchline::overlay;
  static const auto usual =
      overlay::parse_catalogue(R"({"languages":["en","es"],"stats":["none"],"sponsors":["aurora"]})").choices;

  if (const auto parsed = overlay::parse_catalogue(input); parsed.error.empty()) {
    const auto again = overlay::parse_catalogue(overlay::catalogue_json(parsed.choices));
    auto without_short_names = parsed.choices;
    std::ranges::for_each(*without_short_names.mutable_players(),
                          &touchline::model::player::clear_short_name);
    require(overlay::same_catalogue(again.choices, without_short_names));
    const std::uint16_t sponsor = parsed.choices.sponsors().empty() ? touchline::no_sponsor : 0;
    const std::string first = "{" + overlay::choice_members(parsed.choices, {.sponsor = sponsor}) + "}";
    require(overlay::parse_choice(parsed.choices, first).status == 200);
  }
  touchline::model::looks looks;
  if (!overlay::put_theme(looks, usual, input).empty()) {
    looks.Clear();
  }
  if (!overlay::put_players(looks, input).empty()) {
    looks.clear_players();
  }
  touchline::model::looks copy;
  require(overlay::put_theme(copy, usual, overlay::theme_body(looks).dump()).empty());
  require(overlay::put_players(copy, overlay::players_body(looks).dump()).empty());
  require(overlay::theme_body(copy) == overlay::theme_body(looks) &&
          overlay::players_body(copy) == overlay::players_body(looks));
  const overlay::parsed_choice chosen = overlay::parse_choice(usual, input);
  require(chosen.error.empty() == (chosen.status == 200));
  require(chosen.choice.language < 2 && chosen.choice.stats == 0 &&
          (chosen.choice.sponsor == 0 || chosen.choice.sponsor == touchline::no_sponsor));

  touchline::model::package package;
  touchline::model::package again;
  if (bool unknown = false; overlay::read_package(usual, input, package, unknown).empty()) {
    overlay::read_package(usual, touchline::util::dump(overlay::package_json(usual, package)), again,
                          unknown);
    require(again.SerializeAsString() == package.SerializeAsString());
  }
}
