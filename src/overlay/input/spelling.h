// Compares what a user wrote with a word that we know, so that a near miss is never taken for an unknown
// word.
#pragma once

#include <string>
#include <string_view>

namespace touchline::overlay {

/// In lower case, without spaces or punctuation: "First Half" and "first_half" both give "firsthalf".
std::string folded(std::string_view word);

/// Once folded, they differ by at most one added, dropped, changed or swapped letter. Words of one or two
/// letters must be equal, since every other such word is that close to them.
bool is_near_miss(std::string_view written, std::string_view known);

}  // namespace touchline::overlay
