// Fetches a document from the internet. It is a module (util/modules.h), since libcurl brings thirty
// libraries.
#pragma once

#include <string>

namespace touchline::auth {

class downloader {
 public:
  virtual ~downloader() = default;
  /// Blocks, and throws the cause of a failure. With no `ca_file` it trusts the system's authorities.
  [[nodiscard]] virtual std::string download(const std::string& url, const std::string& ca_file) const = 0;
};

}  // namespace touchline::auth

extern "C" [[gnu::visibility("default")]] const touchline::auth::downloader* touchline_downloader();
