// Whatever other cookies a player has, it gets back the offer that it was given.
#include "edge/routes/counting_players.h"
#include "harness.h"

void fuzz_one(std::string_view input) {
  const auto offer_in = [](std::string_view cookies) {
    const touchline::http::http_field field{"Cookie", cookies};
    return touchline::edge::first_offer_in({.fields = {&field, 1}});
  };
  require(!offer_in(input) || input.find("touchline-tracks=") != std::string_view::npos);
  const auto offer = offer_in("touchline-tracks=5; " + std::string(input));
  require(offer && offer->tracks == 5);
}
