// Fetches files by HTTP over a connection that it keeps, which FFmpeg's public interface cannot do. It takes
// those of the input's options that say who asks, through which proxy, and whom to trust.
#pragma once

#include <curl/curl.h>

#include <stop_token>

#include "ingest/source_playlist.h"
#include "transcoder/read_settings.h"

namespace touchline::ingest {

constexpr std::int64_t max_file_bytes = std::int64_t{512} << 20;

struct fetched_file {
  int error = 0;              // of FFmpeg's
  std::string bytes;          // as many as came
  std::string url;            // after redirects
  std::int64_t asked_us = 0;  // monotonic
};

/// The URL of a URI that is in the file at `url`, which is on the web.
std::string resolve_on_web(const std::string& url, const std::string& uri);

class web_client {
 public:
  explicit web_client(const read_settings& settings);
  /// A copy has the same cookies, and a connection of its own.
  web_client(const web_client& other);
  web_client(web_client&&) = default;
  web_client& operator=(const web_client&) = delete;

  /// `cookies` are as in FFmpeg's option. One that names no domain is for the host of `url`.
  void add_cookies(const std::string& cookies, const std::string& url);
  /// `stop` makes it fail within a second.
  fetched_file get(const std::string& url, std::optional<byte_range> range, std::stop_token stop);

 private:
  using text_list = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

  int error_of(CURLcode result, long status);

  const read_settings& settings_;
  text_list headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
  CURLcode last_result_ = CURLE_OK;
};

}  // namespace touchline::ingest
