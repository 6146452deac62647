// Only one path names an object, or a cache could be made to fetch it under many.
#include "edge/cdn/shared_object.h"
#include "harness.h"

void fuzz_one(std::string_view input) {
  const auto object = touchline::edge::shared_object::parse(input);
  require(!object || object->path() == input);
}
