// What goes in the macros of third parties' URLs: those of IAB's list for VAST 4, and four of our own.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "model/types.h"

namespace touchline::ads {

/// The viewer's, as its player's requests show it. What is not known is empty.
struct device {
  std::string address;
  std::string user_agent;
  std::string page_origin;
  std::string accept_language;
  std::string requested_with;

  /// The lines that tell a third party on whose behalf a request is made (VAST 4.3, section 1.1.3).
  [[nodiscard]] std::string headers() const;
};

struct macro_values {
  std::string session;
  std::string country;
  std::string language;
  std::uint32_t break_number = 0;
  millis now_ms = 0;  // Unix time
  ads::device device;
};

/// The macros of one ad or one event, by name. Their values are encoded already.
using extra_macros = std::map<std::string, std::string, std::less<>>;

/// How this program names itself to third parties.
std::string_view server_user_agent();

/// A macro of IAB's that has no value becomes -1, and one of nobody's is left alone. It also escapes whatever
/// a request's line cannot hold.
std::string with_macros(std::string_view url, const macro_values& values, const extra_macros& extra = {});

/// The value of a macro that is a list. Each entry is encoded, and the commas between them are not.
std::string macro_list(const std::vector<std::string>& entries);
/// The value of a playhead's macro.
std::string macro_timecode(millis at_ms);

}  // namespace touchline::ads
