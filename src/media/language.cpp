#include "media/language.h"

#include <unicode/locid.h>

#include <algorithm>

namespace touchline::media {

std::string canonical_language(std::string_view name) {
  constexpr std::size_t max_tag_bytes = 35;
  if (name.size() > max_tag_bytes) {
    return {};
  }
  std::string tag(name);
  std::ranges::replace(tag, '_', '-');
  UErrorCode status = U_ZERO_ERROR;
  icu::Locale locale = icu::Locale::forLanguageTag(tag, status);
  locale.canonicalize(status);
  tag = locale.toLanguageTag<std::string>(status);
  return U_FAILURE(status) != 0 || tag == "und" ? std::string() : tag;
}

}  // namespace touchline::media
