// Fetches the files of a playlist or manifest whole, with the input's options.
// It keeps cookies. A source on the web cannot name a local file, nor a local one the web.
#pragma once

#include "transcoder/web_client.h"

namespace touchline::ingest {

/// The URL of a URI that is in the file at `url`.
std::string resolve_uri(const std::string& url, const std::string& uri);

class file_client {
 public:
  explicit file_client(const read_settings& settings);

  /// `stop` makes it fail.
  fetched_file get(const std::string& url, std::optional<byte_range> range = {}, std::stop_token stop = {});
  /// Of a file that is open already.
  fetched_file read(AVIOContext& file, const std::string& url, std::optional<std::int64_t> length = {});

 private:
  fetched_file get_by_ffmpeg(const std::string& url, std::optional<byte_range> range, std::stop_token stop);

  std::map<std::string, std::string> options_;
  web_client web_;
};

}  // namespace touchline::ingest
