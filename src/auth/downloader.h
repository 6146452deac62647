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
  std::string method;          // if it is neither GET nor POST
  std::string s3_region;       // with one, the request is signed by AWS Signature Version 4
  std::string s3_credentials;  // ACCESS_KEY:SECRET
  long timeout_ms = 3000;
  std::size_t max_bytes = std::size_t{1} << 20;
};

struct download_answer {
  long status = 0;
  std::string body;
  std::string location;  // of a redirect that was not followed
};

class downloader {
 public:
  virtual ~downloader() = default;
  /// Blocks, and throws the cause of a failure. Any status but 2xx is one.
  [[nodiscard]] virtual std::string download(const download_request& asked) const = 0;
  /// The same, but it gives the answer whatever its status.
  [[nodiscard]] virtual download_answer exchange(const download_request& asked) const = 0;
};

}  // namespace touchline::auth

extern "C" [[gnu::visibility("default")]] const touchline::auth::downloader* touchline_downloader();
