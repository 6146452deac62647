// Everything that can be asked of the desk.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "feed/feed.pb.h"
#include "origin/desk.h"

namespace touchline::origin {

submission create_match(const desk& at, std::string name, feed::catalogue choices);
/// 200 once the match is in the mirror.
submission look_up_match(const desk& at, std::string name);
submission end_match(const desk& at, std::string name);
/// Erases all but the newest seal and the prints of the segments. The match must have ended.
submission retire_match(const desk& at, std::string name);

submission post_events(const desk& at, std::string name, std::string json_lines);

submission put_init(const desk& at, std::string name, std::string bytes);
submission put_segment(const desk& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes);

/// From an encoder that numbers as it likes and gives no times. It sends its init each time that it starts.
submission ingest_init(const desk& at, std::string name, std::string bytes);
/// `delay_ms` is how long the picture takes to get through the encoder.
submission ingest_segment(const desk& at, std::string name, std::uint64_t encoder_number, millis delay_ms,
                          std::string bytes);

/// An encoder ignores answers and never repeats, so its requests wait out more trouble.
constexpr millis encoder_patience_ms = 30'000;

}  // namespace touchline::origin
