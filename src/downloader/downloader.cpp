#include "auth/downloader.h"

#include <curl/curl.h>

#include <memory>
#include <stdexcept>

namespace touchline::auth {
namespace {

constexpr long max_redirects = 3;

struct bounded_text {
  std::size_t max_bytes = 0;
  std::string text;
};

std::size_t append_to(char* bytes, std::size_t /*size*/, std::size_t count, void* document) {
  auto& [max_bytes, text] = *static_cast<bounded_text*>(document);
  text.append(bytes, count);
  return text.size() <= max_bytes ? count : 0;
}

class curl_downloader final : public downloader {
 public:
  [[nodiscard]] std::string download(const download_request& asked) const override;
  [[nodiscard]] download_answer exchange(const download_request& asked) const override;
};

std::string curl_downloader::download(const download_request& asked) const {
  download_answer answer = exchange(asked);
  if (answer.status >= 300) {  // a file has none
    throw std::runtime_error("The requested URL returned error: " + std::to_string(answer.status));
  }
  return std::move(answer.body);
}

download_answer curl_downloader::exchange(const download_request& asked) const {
  // A bucket is asked many times a second, so its handle stays, with its connection.
  using handle = std::shared_ptr<CURL>;
  thread_local handle kept;
  const handle request =
      kept && !asked.s3_region.empty() ? kept : handle(curl_easy_init(), curl_easy_cleanup);
  if (!asked.s3_region.empty()) {
    kept = request;
    curl_easy_reset(request.get());
    curl_easy_setopt(request.get(), CURLOPT_AWS_SIGV4, ("aws:amz:" + asked.s3_region + ":s3").c_str());
  }
  bounded_text document{asked.max_bytes};
  std::string cause(CURL_ERROR_SIZE, '\0');
  curl_easy_setopt(request.get(), CURLOPT_URL, asked.url.c_str());
  curl_easy_setopt(request.get(), CURLOPT_USERAGENT, "touchline");
  curl_easy_setopt(request.get(), CURLOPT_FOLLOWLOCATION,
                   asked.body.empty() && asked.s3_region.empty() ? 1L : 0L);
  curl_easy_setopt(request.get(), CURLOPT_MAXREDIRS, max_redirects);
  curl_easy_setopt(request.get(), CURLOPT_REDIR_PROTOCOLS_STR, "https");
  curl_easy_setopt(request.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(request.get(), CURLOPT_TIMEOUT_MS, asked.timeout_ms);
  curl_easy_setopt(request.get(), CURLOPT_ERRORBUFFER, cause.data());
  curl_easy_setopt(request.get(), CURLOPT_WRITEFUNCTION, append_to);
  curl_easy_setopt(request.get(), CURLOPT_WRITEDATA, &document);
  for (const auto& [option, text] : {std::pair(CURLOPT_CAINFO, &asked.ca_file),
                                     {CURLOPT_POSTFIELDS, &asked.body},
                                     {CURLOPT_CUSTOMREQUEST, &asked.method},
                                     {CURLOPT_USERPWD, &asked.s3_credentials},
                                     {CURLOPT_SSLCERT, &asked.certificate_file},
                                     {CURLOPT_SSLKEY, &asked.key_file}}) {
    if (!text->empty()) {
      curl_easy_setopt(request.get(), option, text->c_str());
    }
  }
  curl_easy_setopt(request.get(), CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(asked.body.size()));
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
  download_answer answer{.body = std::move(document.text)};
  curl_easy_getinfo(request.get(), CURLINFO_RESPONSE_CODE, &answer.status);
  const char* location = nullptr;
  curl_easy_getinfo(request.get(), CURLINFO_REDIRECT_URL, &location);
  answer.location = location != nullptr ? location : "";
  return answer;
}

}  // namespace
}  // namespace touchline::auth

const touchline::auth::downloader* touchline_downloader() {
  static const touchline::auth::curl_downloader instance;
  return &instance;
}
