#include "admin/sponsor_logo.h"

#include <fmt/format.h>

#include "overlay/input/sponsors.h"
#include "util/bytes.h"

namespace touchline::admin {

bool has_logo_version(const model::match_info& match, const std::string& sponsor,
                      const std::string& version) {
  const model::sponsor* record = overlay::find_record(match.choices(), sponsor);
  return record != nullptr && !version.empty() && version == util::to_hex(record->logo_hash());
}

void serve_logo(const http::response_handle& reply, const model::match_info& match,
                const std::string& sponsor, const std::string& version, const blob_reader& read_blob) {
  const model::sponsor* record = overlay::find_record(match.choices(), sponsor);
  if (record == nullptr || record->logo_hash().empty()) {
    reply.problem(404, "This match has no such sponsor with a logo. Use the path in a segment's descriptor.");
    return;
  }
  // An SVG can hold a script, which must not run as this site.
  const std::string headers = fmt::format(
      "Cache-Control: {}\r\nX-Content-Type-Options: nosniff\r\nContent-Security-Policy: sandbox\r\n",
      has_logo_version(match, sponsor, version) ? "public, max-age=86400, immutable" : "no-cache");
  read_blob(record->logo_hash(), [reply, headers](const shared_bytes& bytes) {
    if (bytes) {
      reply.respond({.content_type = overlay::logo_type(*bytes), .headers = headers, .tail = bytes});
    } else {
      reply.problem(503, "This machine could not get the logo. Ask again.", "Retry-After: 1\r\n");
    }
  });
}

}  // namespace touchline::admin
