#include "admin/match_images.h"

#include <fmt/format.h>

#include "overlay/input/sponsors.h"
#include "util/bytes.h"

namespace touchline::admin {

std::string image_hash(const model::match_info& match, bool is_crest, const std::string& owner) {
  if (const model::looks& looks = match.choices().looks(); is_crest && (owner == "home" || owner == "away")) {
    return (owner == "home" ? looks.home() : looks.away()).crest_hash();
  }
  const model::sponsor* record = is_crest ? nullptr : overlay::find_record(match.choices(), owner);
  return record == nullptr ? "" : record->logo_hash();
}

bool is_version_of(const std::string& hash, const std::string& version) {
  return !version.empty() && version == util::to_hex(hash);
}

void serve_image(const http::response_handle& reply, const std::string& hash, const std::string& version,
                 const blob_reader& read_blob) {
  if (hash.empty()) {
    reply.problem(404, "This match has no such logo or crest. Use the path in a segment's descriptor.");
    return;
  }
  // An SVG can hold a script, which must not run as this site.
  const std::string headers = fmt::format(
      "Cache-Control: {}\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: sandbox\r\n",
      is_version_of(hash, version) ? "public, max-age=86400, immutable" : "no-cache");
  read_blob(hash, [reply, headers](const shared_bytes& bytes) {
    if (bytes) {
      reply.respond({.content_type = overlay::logo_type(*bytes), .headers = headers, .tail = bytes});
    } else {
      reply.problem(503, "This machine could not get the image. Ask again.", "Retry-After: 1\r\n");
    }
  });
}

}  // namespace touchline::admin
