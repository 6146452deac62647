#include "auth/downloader.h"

#include <curl/curl.h>

#include <memory>
#include <stdexcept>

namespace touchline::auth {
namespace {

constexpr long fetch_timeout_ms = 3000;
constexpr long max_redirects = 3;
constexpr std::size_t max_document_bytes = std::size_t{1} << 20;

std::size_t append_to(char* bytes, std::size_t /*size*/, std::size_t count, void* document) {
  auto& text = *static_cast<std::string*>(document);
  text.append(bytes, count);
  return text.size() <= max_document_bytes ? count : 0;
}

class curl_downloader final : public downloader {
 public:
  [[nodiscard]] std::string download(const std::string& url, const std::string& ca_file) const override;
};

std::string curl_downloader::download(const std::string& url, const std::string& ca_file) const {
  const std::unique_ptr<CURL, void (*)(CURL*)> request(curl_easy_init(), curl_easy_cleanup);
  std::string document;
  std::string cause(CURL_ERROR_SIZE, '\0');
  curl_easy_setopt(request.get(), CURLOPT_URL, url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_USERAGENT, "touchline");
  curl_easy_setopt(request.get(), CURLOPT_FOLLOWLOCATION, 1L);
  curl_easy_setopt(request.get(), CURLOPT_MAXREDIRS, max_redirects);
  curl_easy_setopt(request.get(), CURLOPT_REDIR_PROTOCOLS_STR, "https");
  curl_easy_setopt(request.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, fetch_timeout_ms);
  curl_easy_setopt(request.get(), CURLOPT_ERRORBUFFER, cause.data());
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_to);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &document);
  if (!ca_file.empty()) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, ca_file.c_str());
  }
  if (const CURLcode result = curl_easy_perform(request.get()); result != CURLE_OK) {
    throw std::runtime_error(cause.front() == '\0' ? curl_easy_strerror(result) : cause.data());
  }
  return document;
}

}  // namespace
}  // namespace touchline::auth

const touchline::auth::downloader* touchline_downloader() {
  static const touchline::auth::curl_downloader instance;
  return &instance;
}
