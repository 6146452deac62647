// A country, by its two-letter code of ISO 3166-1.
#pragma once

#include <array>
#include <string_view>

namespace touchline {

struct country_code {
  std::array<char, 2> letters{};  // capitals, or zeros if the country is not known

  [[nodiscard]] bool known() const { return letters[0] != 0; }
  /// Empty if it is not known.
  [[nodiscard]] std::string_view text() const { return {letters.data(), known() ? letters.size() : 0}; }
  bool operator==(const country_code&) const = default;
};

}  // namespace touchline
