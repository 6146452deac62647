#include "overlay/phrases.h"

#include <absl/strings/ascii.h>

#include "embedded/phrases.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

std::map<std::string, phrasebook> load_books() {
  const util::json file = util::json::parse(embedded::phrases().front().bytes);
  std::map<std::string, phrasebook> books;
  for (const auto& [tag, phrases] : file.items()) {
    for (const auto& [key, english] : file.at("en").items()) {
      books[absl::AsciiStrToLower(tag)][key] = util::dump(phrases.value(key, english));
    }
  }
  return books;
}

}  // namespace

const phrasebook& phrasebook_for(std::string_view language_tag) {
  static const std::map<std::string, phrasebook> books = load_books();
  std::string tag = absl::AsciiStrToLower(std::string(language_tag));
  while (!books.contains(tag)) {
    const std::size_t last_subtag = tag.rfind('-');
    tag = last_subtag == std::string::npos ? "en" : tag.substr(0, last_subtag);
  }
  return books.at(tag);
}

}  // namespace touchline::overlay
