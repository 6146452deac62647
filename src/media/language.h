// Encoders name one language in several ways: "de", "deu", "ger", "GER".
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// The BCP 47 tag, which has only letters, digits and '-'. Empty for "und" and for what is no tag.
std::string canonical_language(std::string_view name);

}  // namespace touchline::media
