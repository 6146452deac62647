#include "auth/jwks_cache.h"

#include <utility>

#include "auth/downloader.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"
#include "util/metrics.h"
#include "util/modules.h"

namespace touchline::auth {
namespace {

/// How long a key that the provider has withdrawn can still be accepted.
constexpr millis refresh_period_ms = 60'000;
constexpr millis retry_ms = 5000;
constexpr millis min_fetch_gap_ms = 1000;

std::string download(const cluster::sign_in_settings& settings) {
  static const auto& loaded = util::load_module<downloader>("downloader", "jwks_url");
  return loaded.download({settings.jwks_url, settings.jwks_ca_file});
}

struct fetch_result {
  std::string document;
  std::vector<public_key> keys;
  std::string failure;
};

void save(const std::string& document, const std::filesystem::path& copy) {
  try {
    if (!std::filesystem::exists(copy) || util::read_file(copy) != document) {
      util::write_file(copy, document);
    }
  } catch (const std::runtime_error& error) {
    log::warn("cannot save the identity provider's keys", {{"cause", error.what()}});
    std::error_code ignored;
    std::filesystem::remove(copy, ignored);  // or a restart would bring back a key that has been withdrawn
  }
}

fetch_result fetch_and_save(const cluster::sign_in_settings& settings, const std::filesystem::path& copy) {
  try {
    const std::string document = download(settings);
    auto keys = parse_key_set(document);
    if (!keys) {
      throw std::runtime_error("jwks_url does not lead to a JSON Web Key Set");
    }
    if (keys->empty()) {
      log::warn("the identity provider has no RS256 or ES256 key, so none of its tokens is accepted");
    }
    save(document, copy);
    return {.document = document, .keys = std::move(*keys)};
  } catch (const std::runtime_error& error) {
    log::warn("cannot refresh the identity provider's keys", {{"cause", error.what()}});
    return {.failure = error.what()};
  }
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
    document_ = util::read_file(saved_copy_);
    keys_ = parse_key_set(document_).value_or(keys_);
  }
  fetch();
}

bool jwks_cache::refresh(std::function<void()> done) {
  if (waiting_.size() >= max_waiting) {
    return false;
  }
  after_next_fetch(std::move(done));
  return true;
}

void jwks_cache::after_next_fetch(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  if (!fetching_ && waiting_.size() == 1) {
    schedule(min_fetch_gap_ms);
  }
}

void jwks_cache::schedule(millis delay_ms) {
  timer_.once(std::max<millis>(0, fetched_ms_ + delay_ms - loop_.now_ms()), [this] { fetch(); });
}

void jwks_cache::fetch() {
  static auto& failing = util::gauge(
      "touchline_jwks_failing", "1 while the identity provider's keys cannot be fetched, or none is usable.");
  fetching_ = true;
  const auto result = std::make_shared<fetch_result>();
  thread_.run([this, result] { *result = fetch_and_save(settings_, saved_copy_); },
              [this, result, served = std::exchange(waiting_, {})] {
                failure_ = result->failure;
                failing.Set(result->keys.empty() ? 1 : 0);
                if (failure_.empty()) {
                  keys_ = std::move(result->keys);
                  document_ = std::move(result->document);
                }
                fetching_ = false;
                fetched_ms_ = loop_.now_ms();
                const millis idle_ms = failure_.empty() ? refresh_period_ms : retry_ms;
                schedule(waiting_.empty() ? idle_ms : min_fetch_gap_ms);
                for (const auto& on_fetch : watchers_) {
                  on_fetch();
                }
                for (const auto& done : served) {
                  done();
                }
              });
}

}  // namespace touchline::auth
