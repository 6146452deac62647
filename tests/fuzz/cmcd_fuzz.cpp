// Whatever a player sends, its figures stay in bounds.
#include "edge/monitoring/cmcd.h"
#include "harness.h"

void fuzz_one(std::string_view input) {
  touchline::edge::cmcd said;
  said.read(input);
  require(said.present == !input.empty() && said.bitrate_kbit_s.value_or(0) <= 200'000);
}
