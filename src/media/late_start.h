// ffmpeg counts each track's timestamps from 0, and puts an empty edit in the initialisation segment of one
// that starts after the others. Browsers ignore that edit, so it is moved into the segments' timestamps.
#pragma once

#include <cstdint>
#include <string>

#include "util/types.h"

namespace touchline::media {

/// Takes the empty edit out of an initialisation segment of one track, and gives it in ticks of that track's
/// timescale. One that is no longer than a hole stays, and gives 0: nearly every stream has one.
std::uint64_t take_late_start(std::string& init);

/// The same for an initialisation segment of several tracks, as far as all of them start late. They are in
/// step without it, so their timestamps stay as they are.
millis take_shared_start_ms(std::string& init);

/// A media segment of one track, that many ticks later.
std::string with_late_start(std::string segment, std::uint64_t ticks);

}  // namespace touchline::media
