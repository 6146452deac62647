// Whether video can take bands. Each function returns the cause and the mend for a 422, or nothing if it can.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace touchline::pixels {

/// `cause` is a clause, such as "it is interlaced".
std::string refusal_for(std::string_view cause);

std::optional<std::string> check_init(std::string_view init);

/// What can be told at once, and without the initialisation segment.
std::optional<std::string> check_slices(std::string_view segment);

/// Decodes the base, and the base spliced with bands of noise, and compares every sample of the play. That
/// takes a tenth of a second or more. Throws if this machine has no decoder.
std::optional<std::string> verify_segment(std::string_view init, std::string_view segment);

}  // namespace touchline::pixels
