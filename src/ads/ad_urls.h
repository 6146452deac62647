// Third parties' URLs: which may be fetched, and what goes in their macros.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::ads {

/// The name or address with any port, in lower case. Empty unless it is an http or https URL with a plain
/// host.
std::string host_of(std::string_view url);

/// Whether its host is listed, or is under a listed `*.example.com`.
bool may_fetch(const model::ad_server& server, std::string_view url);

struct macro_values {
  std::string session;
  std::string country;
  std::string language;
  std::uint32_t break_number = 0;
  millis now_ms = 0;  // Unix time
};

/// It also escapes whatever a request's line cannot hold.
std::string with_macros(std::string_view url, const macro_values& values);

/// Where a reference in the document at `base` leads.
std::string resolve_url(const std::string& base, const std::string& reference);

}  // namespace touchline::ads
