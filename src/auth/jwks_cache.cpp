#include "auth/jwks_cache.h"

#include <curl/curl.h>

#include <utility>

#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::auth {
namespace {

/// How long a key that the provider has withdrawn can still be accepted.
constexpr millis refresh_period_ms = 60'000;
constexpr millis retry_ms = 5000;
constexpr millis min_fetch_gap_ms = 1000;
constexpr long fetch_timeout_ms = 3000;
constexpr long max_redirects = 3;
constexpr std::size_t max_document_bytes = std::size_t{1} << 20;
constexpr std::size_t max_waiting = 10'000;

std::size_t append_to(char* bytes, std::size_t /*size*/, std::size_t count, void* document) {
  auto& text = *static_cast<std::string*>(document);
  text.append(bytes, count);
  return text.size() <= max_document_bytes ? count : 0;
}

/// Blocks. Throws the cause.
std::string download(const cluster::sign_in_settings& settings) {
  const std::unique_ptr<CURL, void (*)(CURL*)> request(curl_easy_init(), curl_easy_cleanup);
  std::string document;
  std::string cause(CURL_ERROR_SIZE, '\0');
  curl_easy_setopt(request.get(), CURLOPT_URL, settings.jwks_url.c_str());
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
  if (!settings.jwks_ca_file.empty()) {
    curl_easy_setopt(request.get(), CURLOPT_CAINFO, settings.jwks_ca_file.c_str());
  }
  if (const CURLcode result = curl_easy_perform(request.get()); result != CURLE_OK) {
    throw std::runtime_error(cause.front() == '\0' ? curl_easy_strerror(result) : cause.data());
  }
  return document;
}

struct fetch_result {
  std::vector<public_key> keys;
  std::string failure;
};

fetch_result fetch_and_save(const cluster::sign_in_settings& settings, const std::filesystem::path& copy) {
  fetch_result result;
  try {
    const std::string document = download(settings);
    result.keys = parse_key_set(document);
    if (result.keys.empty()) {
      throw std::runtime_error("jwks_url does not lead to a JSON Web Key Set with an RS256 or ES256 key");
    }
    if (!std::filesystem::exists(copy) || util::read_file(copy) != document) {
      util::write_file(copy, document);
    }
  } catch (const std::runtime_error& error) {
    log::warn("cannot refresh the identity provider's keys", {{"cause", error.what()}});
    result.failure = result.keys.empty() ? error.what() : "";  // a full disk only costs the saved copy
  }
  return result;
}

}  // namespace

jwks_cache::jwks_cache(io::loop& loop, const cluster::sign_in_settings& settings,
                       const std::filesystem::path& folder)
    : loop_(loop),
      settings_(settings),
      // Named after the URL, so that the keys of a provider that has been replaced are never read.
      saved_copy_(folder / fmt::format("jwks-{:x}.json", util::stable_hash(settings.jwks_url))),
      timer_(loop),
      thread_(loop, 1, "jwks") {
  if (std::filesystem::exists(saved_copy_)) {
    keys_ = parse_key_set(util::read_file(saved_copy_));
  }
  fetch();
}

bool jwks_cache::refresh(std::function<void()> done) {
  if (waiting_.size() >= max_waiting) {
    return false;
  }
  waiting_.push_back(std::move(done));
  if (!fetching_ && waiting_.size() == 1) {
    schedule(min_fetch_gap_ms);
  }
  return true;
}

void jwks_cache::schedule(millis delay_ms) {
  timer_.once(std::max<millis>(0, fetched_ms_ + delay_ms - loop_.now_ms()), [this] { fetch(); });
}

void jwks_cache::fetch() {
  static auto& failing =
      util::gauge("touchline_jwks_failing", "1 while the identity provider's keys cannot be fetched.");
  fetching_ = true;
  const auto result = std::make_shared<fetch_result>();
  thread_.run([this, result] { *result = fetch_and_save(settings_, saved_copy_); },
              [this, result, served = std::exchange(waiting_, {})] {
                failure_ = result->failure;
                failing.Set(failure_.empty() ? 0 : 1);
                if (failure_.empty()) {
                  keys_ = std::move(result->keys);
                }
                fetching_ = false;
                fetched_ms_ = loop_.now_ms();
                const millis idle_ms = failure_.empty() ? refresh_period_ms : retry_ms;
                schedule(waiting_.empty() ? idle_ms : min_fetch_gap_ms);
                for (const auto& done : served) {
                  done();
                }
              });
}

}  // namespace touchline::auth
