// Any bytes can be taken for a frame of AC-3. They are refused, or give a level that ffmpeg takes.
#include "harness.h"
#include "media/ac3.h"
#include "media/unsupported.h"

void fuzz_one(std::string_view input) try {
  const int level = touchline::media::read_ac3_header(input).dialogue_db;
  require(level >= -31 && level <= -1);
} catch (const touchline::media::unsupported&) {
  return;
}
