// Serves a sponsor's logo. It needs no token, since a page shows it in an <img>.
#pragma once

#include <functional>
#include <string>

#include "http/http_server.h"
#include "model/match.pb.h"

namespace touchline::admin {

/// Calls back with a blob's bytes, or with null if they cannot be had.
using blob_reader = std::function<void(std::string_view hash, std::function<void(shared_bytes)>)>;

/// `version` is the `v` of the URL in a descriptor: the logo's hash, which makes the answer cacheable.
bool has_logo_version(const model::match_info& match, const std::string& sponsor, const std::string& version);
void serve_logo(const http::response_handle& reply, const model::match_info& match,
                const std::string& sponsor, const std::string& version, const blob_reader& read_blob);

}  // namespace touchline::admin
