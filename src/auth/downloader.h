// Fetches a document from the internet. It is a module (util/modules.h), since libcurl brings thirty
// libraries.
#pragma once

#include <string>
#include <vector>

namespace touchline::auth {

struct download_request {
  std::string url;
  std::string ca_file;               // if it is empty, the system's authorities are trusted
  std::string body;                  // if there is one, it is posted, and no redirect is followed
  std::vector<std::string> headers;  // whole lines
  std::string certificate_file;
  std::string key_file;
};

class downloader {
 public:
  virtual ~downloader() = default;
  /// Blocks, and throws the cause of a failure.
  [[nodiscard]] virtual std::string download(const download_request& asked) const = 0;
};

}  // namespace touchline::auth

extern "C" [[gnu::visibility("default")]] const touchline::auth::downloader* touchline_downloader();
