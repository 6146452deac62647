// The overlay's words in each language, from phrases.json.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace touchline::overlay {

/// Every key of the English book, each with its phrase as a JSON string, quotes included.
using phrasebook = std::map<std::string, std::string, std::less<>>;

/// Drops subtags from the end until a book is found (es-MX finds es), and ends at English.
/// The reference is good for the life of the process.
const phrasebook& phrasebook_for(std::string_view language_tag);

}  // namespace touchline::overlay
