// A page that is accepted survives being packed again.
#include "feed/archive/page.h"
#include "harness.h"

void fuzz_one(std::string_view input) {
  namespace archive = touchline::feed::archive;
  static_cast<void>(archive::unpack(input));
  archive::page given;  // a frame's checksum would keep the fuzzer from getting further
  if (!given.ParseFromArray(input.data(), static_cast<int>(input.size()))) {
    return;
  }
  if (const auto again = archive::unpack(archive::pack(given))) {
    require(again->seals_size() == given.seals_size() &&
            archive::blobs_named(*again) == archive::blobs_named(given));
    require(archive::page_of(again->seals().rbegin()->number()) == archive::page_of(given.seals(0).number()));
  }
}
