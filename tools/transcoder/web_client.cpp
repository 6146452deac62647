#include "transcoder/web_client.h"

extern "C" {
#include <libavutil/time.h>
}

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <utility>

#include "util/log.h"

namespace touchline::ingest {
namespace {

/// By FFmpeg's names for them.
const std::map<std::string, CURLoption> text_options{
    {"user_agent", CURLOPT_USERAGENT}, {"referer", CURLOPT_REFERER}, {"http_proxy", CURLOPT_PROXY},
    {"ca_file", CURLOPT_CAINFO},       {"cafile", CURLOPT_CAINFO},   {"cert_file", CURLOPT_SSLCERT},
    {"key_file", CURLOPT_SSLKEY}};
const std::map<long, int> status_errors{{400, AVERROR_HTTP_BAD_REQUEST},
                                        {401, AVERROR_HTTP_UNAUTHORIZED},
                                        {403, AVERROR_HTTP_FORBIDDEN},
                                        {404, AVERROR_HTTP_NOT_FOUND}};

/// FFmpeg takes spaces, and an @ in a user's name or password, as they are typed.
std::string escaped(const std::string& url) {
  const std::size_t at = url.rfind('@', url.find_first_of("/?#", url.find("://") + 3));
  const std::size_t host = at == std::string::npos ? 0 : at;
  return absl::StrReplaceAll(absl::StrReplaceAll(url.substr(0, host), {{"@", "%40"}}) + url.substr(host),
                             {{" ", "%20"}});
}

/// A `Set-Cookie` value as a line of a cookie file, which is the only form that binds it to one host.
std::string cookie_line(absl::string_view cookie, const std::string& url) {
  std::array<char, 256> host{};
  std::array<char, 4096> path{};
  av_url_split(nullptr, 0, nullptr, 0, host.data(), host.size(), nullptr, path.data(), path.size(),
               url.c_str());
  const std::string file = path.data();
  const std::string folder = file.substr(0, file.rfind('/', file.find('?')));
  using field = std::pair<std::string, std::string>;
  const field halves = absl::StrSplit(absl::StripAsciiWhitespace(cookie), absl::MaxSplits(';', 1));
  const field own = absl::StrSplit(halves.first, absl::MaxSplits('=', 1));
  std::map<std::string, std::string> attributes{{"path", folder.empty() ? "/" : folder}};
  for (const absl::string_view each : absl::StrSplit(halves.second, ';')) {
    const field attribute = absl::StrSplit(absl::StripAsciiWhitespace(each), absl::MaxSplits('=', 1));
    attributes[absl::AsciiStrToLower(attribute.first)] = attribute.second;
  }
  const std::string domain = attributes["domain"];  // FFmpeg wants its port too
  return fmt::format("{}\t{}\t{}\t{}\t0\t{}\t{}",
                     domain.empty() ? host.data() : domain.substr(0, domain.find(':')),
                     domain.empty() ? "FALSE" : "TRUE", attributes["path"],
                     attributes.contains("secure") ? "TRUE" : "FALSE", own.first, own.second);
}

struct transfer {
  std::stop_token stop;
  std::int64_t max_silence_us = 0;
  std::int64_t heard_us = av_gettime_relative();
  std::string bytes;

  static std::size_t on_bytes(char* more, std::size_t /*size*/, std::size_t count, void* context) {
    auto& self = *static_cast<transfer*>(context);
    self.heard_us = av_gettime_relative();
    return std::ssize(self.bytes.append(more, count)) <= max_file_bytes ? count : 0;
  }

  static int on_wait(void* context, curl_off_t /*size*/, curl_off_t /*received*/, curl_off_t /*to_send*/,
                     curl_off_t /*sent*/) {
    const auto& self = *static_cast<transfer*>(context);
    return self.stop.stop_requested() || av_gettime_relative() - self.heard_us > self.max_silence_us ? 1 : 0;
  }
};

}  // namespace

std::string resolve_on_web(const std::string& url, const std::string& uri) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, escaped(url).c_str(), 0) == CURLUE_OK &&
      curl_url_set(parsed.get(), CURLUPART_URL, uri.c_str(), CURLU_ALLOW_SPACE) == CURLUE_OK) {
    curl_url_get(parsed.get(), CURLUPART_URL, &text, 0);
  }
  const std::unique_ptr<char, decltype(&curl_free)> owned(text, curl_free);
  return text == nullptr ? uri : text;
}

/// The defaults are FFmpeg's, which fetches the input's first file.
web_client::web_client(const read_settings& settings) : settings_(settings) {
  CURL* handle = handle_.get();
  std::map<std::string, std::string> options = settings.library_options;
  const char* proxy = secure_getenv("http_proxy");
  options.insert({{"user_agent", LIBAVFORMAT_IDENT}, {"http_proxy", proxy == nullptr ? "" : proxy}});
  for (const auto& [name, option] : text_options) {
    if (options.contains(name)) {
      curl_easy_setopt(handle, option, options[name].c_str());
    }
  }
  if (options.contains("ca_file") || options.contains("cafile")) {
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  }
  if (!settings.verifies_tls) {
    curl_easy_setopt(handle, CURLOPT_SSL_VERIFYPEER, 0L);
    curl_easy_setopt(handle, CURLOPT_SSL_VERIFYHOST, 0L);
  }
  for (const absl::string_view line :
       absl::StrSplit(options["headers"], absl::ByAnyChar("\r\n"), absl::SkipEmpty())) {
    headers_.reset(curl_slist_append(headers_.release(), std::string(line).c_str()));
  }
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers_.get());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BASIC | CURLAUTH_DIGEST);
  curl_easy_setopt(handle, CURLOPT_COOKIEFILE, "");
  curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, 1L);
  curl_easy_setopt(handle, CURLOPT_MAXREDIRS, 8L);
  curl_easy_setopt(handle, CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, transfer::on_bytes);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, transfer::on_wait);
}

web_client::web_client(const web_client& other) : web_client(other.settings_) {
  curl_slist* first = nullptr;
  curl_easy_getinfo(other.handle_.get(), CURLINFO_COOKIELIST, &first);
  const text_list cookies(first, curl_slist_free_all);
  for (const curl_slist* each = first; each != nullptr; each = each->next) {
    curl_easy_setopt(handle_.get(), CURLOPT_COOKIELIST, each->data);
  }
}

void web_client::add_cookies(const std::string& cookies, const std::string& url) {
  for (const absl::string_view cookie : absl::StrSplit(cookies, '\n', absl::SkipWhitespace())) {
    curl_easy_setopt(handle_.get(), CURLOPT_COOKIELIST, cookie_line(cookie, url).c_str());
  }
}

fetched_file web_client::get(const std::string& url, std::optional<byte_range> range, std::stop_token stop) {
  CURL* handle = handle_.get();
  transfer got{.stop = std::move(stop), .max_silence_us = settings_.max_silence_us};
  const std::string extent =
      range ? fmt::format("{}-{}", range->offset, range->offset + range->length - 1) : "";
  curl_easy_setopt(handle, CURLOPT_URL, escaped(url).c_str());
  curl_easy_setopt(handle, CURLOPT_RANGE, range ? extent.c_str() : nullptr);
  curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, range ? nullptr : "");
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &got);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &got);
  const CURLcode result = curl_easy_perform(handle);
  long status = 0;
  const char* location = nullptr;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  curl_easy_getinfo(handle, CURLINFO_EFFECTIVE_URL, &location);
  fetched_file file{error_of(result, status), std::move(got.bytes), location == nullptr ? url : location};
  if (range && status == 200) {  // a server may ignore a range
    file.bytes = file.bytes.erase(0, range->offset).substr(0, range->length);
  }
  if (range && file.error == 0 && std::ssize(file.bytes) < range->length) {
    file.error = AVERROR_EOF;
  }
  return file;
}

int web_client::error_of(CURLcode result, long status) {
  const bool is_news = std::exchange(last_result_, result) != result;
  if (result == CURLE_OK || result == CURLE_HTTP_RETURNED_ERROR) {
    if (status_errors.contains(status)) {
      return status_errors.at(status);
    }
    const int other = status >= 500 ? AVERROR_HTTP_SERVER_ERROR : AVERROR_HTTP_OTHER_4XX;
    return status / 100 == 2 ? 0 : other;
  }
  if (result == CURLE_ABORTED_BY_CALLBACK) {
    return AVERROR(ETIMEDOUT);
  }
  if (is_news) {
    log::warn("a request to the input's server failed", {{"cause", curl_easy_strerror(result)}});
  }
  return result == CURLE_WRITE_ERROR ? AVERROR(EFBIG) : AVERROR(EIO);
}

}  // namespace touchline::ingest
