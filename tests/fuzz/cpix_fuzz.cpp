// Any answer of a key service is refused, or gives a whole key and tags that cannot break out of a playlist's
// line.
#include "harness.h"
#include "media/cenc/cpix.h"
#include "media/unsupported.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  try {
    const auto answer = media::cenc::read_cpix(input, {"final", "the id of a key.", "an IV, 16 bytes."});
    require(answer.key.size() == 16 && answer.described.id().size() == 16 &&
            answer.described.iv().size() == 16);
    for (const auto& signal : answer.described.signals()) {
      require(!signal.uri().empty() && signal.uri().find_first_of("\"\r\n") == std::string::npos);
    }
  } catch (const media::unsupported&) {
    return;
  }
}
