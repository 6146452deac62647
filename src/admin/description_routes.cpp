#include "admin/description_routes.h"

#include <fmt/format.h>

#include "admin/assets.h"
#include "admin/routes.h"
#include "embedded/api_description.h"
#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/looks.h"
#include "overlay/input/sponsors.h"
#include "util/json.h"

namespace touchline::admin {
namespace {

void serve_page(const http::response_handle& reply, const asset& page) {
  reply.respond({.content_type = page.content_type,
                 .headers = "Cache-Control: no-cache\r\nX-Content-Type-Options: nosniff\r\n"
                            "Access-Control-Allow-Origin: *\r\nReferrer-Policy: no-referrer\r\n",
                 .body = page.bytes});
}

void serve_api_description(const http::response_handle& reply) {
  reply.json(200, embedded::api_description().front().bytes, "Cache-Control: no-cache\r\n");
}

/// Whether a match's path names its catalogue, its sponsors, its looks or its result.
bool is_description(const path_parts& path) {
  constexpr std::array aspects{"sponsors", "result", "players", "theme", "teams"};
  return path.size() == 3 || (path.size() == 4 && std::ranges::count(aspects, path[3]) != 0);
}

/// `aspect` is what follows the match's name in the path.
std::string describe(const model::match_info& match, std::string_view aspect,
                     const auth::allow_list& allowed) {
  if (aspect == "sponsors") {
    return overlay::sponsors_json(
        match, [&](std::string_view sponsor) { return auth::allows(allowed, sponsor); },
        allowed && allowed->empty());
  }
  if (aspect.empty() || aspect == "result") {
    return aspect.empty() ? overlay::catalogue_json(match.choices()) : overlay::result_json(match);
  }
  const model::looks looks = overlay::looks_of(match.choices());
  if (aspect == "teams") {
    return util::dump(overlay::teams_json(looks, match.name(), {}));
  }
  return util::dump(aspect == "players" ? overlay::players_body(looks) : overlay::theme_body(looks));
}

bool is_image(const path_parts& path) {
  return path.size() == 6 &&
         ((path[3] == "sponsors" && path[5] == "logo") || (path[3] == "teams" && path[5] == "crest"));
}

}  // namespace

bool is_staff_token(const cluster::keys& secrets, std::string_view token) {
  return secrets.operator_token.accepts(token) || secrets.monitor_token.accepts(token) ||
         secrets.publisher_token.accepts(token);
}

bool description_routes::handle(const http::request& request, const http::response_handle& reply) {
  if (request.verb != http::method::get) {
    return false;
  }
  const path_parts path = split_path(request.path);
  const bool of_match = path.size() >= 3 && path[0] == "v1" && path[1] == "matches";
  if (const auto page = path.size() == 2 && path[0] == "ui" ? find_asset(path[1]) : std::nullopt) {
    serve_page(reply, *page);
  } else if (request.path == "/v1/openapi.json") {
    serve_api_description(reply);
  } else if (of_match && is_description(path)) {
    catalogue(request, reply);
  } else if (of_match && is_image(path) && read_blob_) {
    logo(request, reply);
  } else {
    return false;
  }
  return true;
}

void description_routes::logo(const http::request& request, const http::response_handle& reply) {
  const path_parts path = split_path(request.path);
  const auto hash_in = [is_crest = path[3] == "teams", owner = http::percent_decoded(path[4])](
                           const model::match_info& match) { return image_hash(match, is_crest, owner); };
  const std::string version = request.parameter("v").value_or("");
  const auto serve = [this, reply, hash_in, version](const model::match_info& match) {
    serve_image(reply, hash_in(match), version, read_blob_);
  };
  // A logo that is asked for by its hash is right however old the copy is.
  with_match_(path[2], freshness::any, reply, [=, this](const model::match_info& match) {
    if (is_version_of(hash_in(match), version)) {
      serve(match);
    } else {
      with_match_(match.name(), freshness::since_request, reply, serve);
    }
  });
}

void description_routes::catalogue(const http::request& request, const http::response_handle& reply) {
  const path_parts path = split_path(request.path);
  const auto serve = [this, name = std::string(path[2]),
                      aspect = std::string(path.size() == 4 ? path[3] : ""),
                      reply](const auth::allow_list& allowed) {
    with_match_(name, freshness::current, reply, [reply, aspect, allowed](const model::match_info& match) {
      reply.json(
          200, describe(match, aspect, allowed),
          fmt::format("{}Touchline-State: {}\r\n", http::no_store, match.ended_ms() == 0 ? "open" : "ended"));
    });
  };
  if (is_staff_token(secrets_, request.bearer())) {
    serve(std::nullopt);
  } else {
    members_.authorise(request.bearer(), path[2], reply,
                       [serve](const auth::member& member) { serve(member.sponsors); });
  }
}

}  // namespace touchline::admin
