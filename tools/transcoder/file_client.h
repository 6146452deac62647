// Fetches the files of a playlist or manifest whole, through FFmpeg's protocols and with the input's options.
// It keeps cookies. A source on the web cannot name a local file, nor a local one the web.
#pragma once

#include <stop_token>

#include "ingest/source_playlist.h"
#include "transcoder/read_settings.h"

namespace touchline::ingest {

struct fetched_file {
  int error = 0;              // of FFmpeg's
  std::string bytes;          // as many as came
  std::string url;            // after redirects
  std::int64_t asked_us = 0;  // monotonic
};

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
  std::map<std::string, std::string> options_;
};

}  // namespace touchline::ingest
