// Any bytes can be taken for a segment with further bases. Taking them apart loses no byte and adds none.
#include "harness.h"
#include "pixels/further_bases.h"

void fuzz_one(std::string_view input) {
  namespace pixels = touchline::pixels;
  std::size_t size = pixels::detach_base(input, touchline::model::usual_base).size();
  for (const auto& [kind, attached] : pixels::bases_attached(input)) {
    require(kind == touchline::model::usual_base || pixels::detach_base(input, kind).size() < attached);
    size += attached;
  }
  require(size == input.size());
  require(!pixels::bases_attached(input).empty() || !pixels::check_further_bases(input, false));
  static_cast<void>(pixels::check_further_bases(input, true));
}
