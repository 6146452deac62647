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
  [[nodiscard]] std::string download(const download_request& asked) const override;
};

std::string curl_downloader::download(const download_request& asked) const {
  const std::unique_ptr<CURL, void (*)(CURL*)> request(curl_easy_init(), curl_easy_cleanup);
  std::string document;
  std::string cause(CURL_ERROR_SIZE, '\0');
  curl_easy_setopt(request.get(), CURLOPT_URL, asked.url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_USERAGENT, "touchline");
  curl_easy_setopt(request.get(), CURLOPT_FOLLOWLOCATION, asked.body.empty() ? 1L : 0L);
  curl_easy_setopt(request.get(), CURLOPT_MAXREDIRS, max_redirects);
  curl_easy_setopt(request.get(), CURLOPT_REDIR_PROTOCOLS_STR, "https");
  curl_easy_setopt(request.get(), CURLOPT_FAILONERROR, 1L);
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, fetch_timeout_ms);
  curl_easy_setopt(request.get(), CURLOPT_ERRORBUFFER, cause.data());
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_to);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &document);
  for (const auto& [option, text] : {std::pair(CURLOPT_CAINFO, &asked.ca_file),
                                     {CURLOPT_POSTFIELDS, &asked.body},
                                     {CURLOPT_SSLCERT, &asked.certificate_file},
                                     {CURLOPT_SSLKEY, &asked.key_file}}) {
    if (!text->empty()) {
      curl_easy_setopt(request.get(), option, text->c_str());
    }
  }
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& line : asked.headers) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  }
  curl_easy_setopt(request.get(), CURLOPT_HTTPHEADER, headers.get());
  if (asked.url.starts_with("http://")) {  // it is on this machine, and a proxy would see the answer
    curl_easy_setopt(request.get(), CURLOPT_PROXY, "");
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
