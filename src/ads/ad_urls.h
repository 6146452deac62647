// Third parties' URLs: which may be fetched, and where they lead.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::ads {

/// The name or address with any port, in lower case. Empty unless it is an http or https URL with a plain
/// host.
std::string host_of(std::string_view url);

/// Whether its host is listed, or is under a listed `*.example.com`.
bool may_fetch(const model::ad_server& server, std::string_view url);

/// Where a reference in the document at `base` leads.
std::string resolve_url(const std::string& base, const std::string& reference);

}  // namespace touchline::ads
