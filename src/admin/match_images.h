// Serves a sponsor's logo or a team's crest. It needs no token, since a page shows it in an <img>.
#pragma once

#include <functional>
#include <string>

#include "http/http_server.h"
#include "model/match.pb.h"

namespace touchline::admin {

/// Calls back with a blob's bytes, or with null if they cannot be had.
using blob_reader = std::function<void(std::string_view hash, std::function<void(shared_bytes)>)>;

/// That of the image at `sponsors/OWNER/logo` or `teams/OWNER/crest`. Empty if there is none.
std::string image_hash(const model::match_info& match, bool is_crest, const std::string& owner);
/// `version` is the `v` of the URL in a descriptor: the image's hash, which makes the answer cacheable.
bool is_version_of(const std::string& hash, const std::string& version);
void serve_image(const http::response_handle& reply, const std::string& hash, const std::string& version,
                 const blob_reader& read_blob);

}  // namespace touchline::admin
