#include "transcoder/file_client.h"

extern "C" {
#include <libavutil/avstring.h>
#include <libavutil/opt.h>
#include <libavutil/time.h>
}

#include <array>

namespace touchline::ingest {
namespace {

/// Empty if its protocol has none of that name.
std::string option_of(AVIOContext& file, const char* name) {
  std::uint8_t* value = nullptr;
  av_opt_get(&file, name, AV_OPT_SEARCH_CHILDREN, &value);
  const std::unique_ptr<std::uint8_t, decltype(&av_free)> owned(value, av_free);
  return value == nullptr ? "" : reinterpret_cast<const char*>(value);
}

}  // namespace

std::string resolve_uri(const std::string& url, const std::string& uri) {
  if (uri.starts_with("data:")) {
    return uri;
  }
  if (!url.starts_with("http")) {
    return uri.starts_with('/') || uri.find("://") != std::string::npos
               ? uri
               : url.substr(0, url.rfind('/') + 1) + uri;
  }
  return resolve_on_web(url, uri);
}

file_client::file_client(const read_settings& settings) : options_(settings.library_options), web_(settings) {
  const std::string scheme = settings.input.scheme();
  options_["rw_timeout"] = std::to_string(settings.max_silence_us);
  options_.try_emplace("protocol_whitelist", scheme.empty() || scheme == "file"
                                                 ? "file,data"
                                                 : scheme + ",http,https,httpproxy,tcp,tls,data");
}

fetched_file file_client::get(const std::string& url, std::optional<byte_range> range, std::stop_token stop) {
  const std::int64_t asked_us = av_gettime_relative();
  const std::string scheme = input_options{.url = url}.scheme();
  const bool is_on_web = (scheme == "http" || scheme == "https") &&
                         av_match_list(scheme.c_str(), options_["protocol_whitelist"].c_str(), ',') > 0;
  fetched_file fetched =
      is_on_web ? web_.get(url, range, std::move(stop)) : get_by_ffmpeg(url, range, std::move(stop));
  fetched.asked_us = asked_us;
  return fetched;
}

fetched_file file_client::get_by_ffmpeg(const std::string& url, std::optional<byte_range> range,
                                        std::stop_token stop) {
  av::dictionary options(options_);
  const AVIOInterruptCB interrupt{
      [](void* token) { return static_cast<std::stop_token*>(token)->stop_requested() ? 1 : 0; }, &stop};
  AVIOContext* opened = nullptr;
  std::int64_t result = avio_open2(&opened, url.c_str(), AVIO_FLAG_READ, &interrupt, options.get());
  const av::file file(opened);
  if (result >= 0 && range) {
    result = avio_seek(opened, range->offset, SEEK_SET);
  }
  return result < 0 ? fetched_file{.error = static_cast<int>(result)}
                    : read(*file, url, range ? std::optional(range->length) : std::nullopt);
}

fetched_file file_client::read(AVIOContext& file, const std::string& url,
                               std::optional<std::int64_t> length) {
  const std::string location = option_of(file, "location");
  fetched_file fetched{.url = location.empty() ? url : location, .asked_us = av_gettime_relative()};
  for (const std::string& each : {url, fetched.url}) {
    web_.add_cookies(options_["cookies"] + "\n" + option_of(file, "cookies"), each);
  }
  std::array<std::uint8_t, 65536> buffer{};
  for (std::int64_t left = length.value_or(INT64_MAX); left > 0;) {
    const int count =
        std::ssize(fetched.bytes) > max_file_bytes
            ? AVERROR(EFBIG)
            : avio_read(&file, buffer.data(), static_cast<int>(std::min(left, std::ssize(buffer))));
    if (count <= 0) {
      fetched.error = count == AVERROR_EOF && !length ? 0 : count;
      break;
    }
    fetched.bytes.append(reinterpret_cast<const char*>(buffer.data()), count);
    left -= count;
  }
  return fetched;
}

}  // namespace touchline::ingest
