#include "admin/assets.h"

#include "embedded/web_files.h"

namespace touchline::admin {
namespace {

std::string_view content_type_of(std::string_view name) {
  if (name.ends_with(".html")) {
    return "text/html; charset=utf-8";
  }
  if (name.ends_with(".js")) {
    return "text/javascript; charset=utf-8";
  }
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "image/svg+xml";
}

}  // namespace

std::optional<asset> find_asset(std::string_view name) {
  for (const util::embedded_file& file : embedded::web_files()) {
    if (file.name == name) {
      return asset{file.bytes, content_type_of(name)};
    }
  }
  return std::nullopt;
}

}  // namespace touchline::admin
