// Keeps the identity provider's public keys fresh. The last set that it gave, even an empty one, stays in use
// and on disk, so viewers can join while the provider is down, even at a node that has restarted.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "auth/public_keys.h"
#include "cluster/config/settings.h"
#include "io/loop.h"

namespace touchline::auth {

class provider_keys {
 public:
  virtual ~provider_keys() = default;

  [[nodiscard]] const std::vector<public_key>& keys() const { return keys_; }
  /// Why the last fetch failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

  /// Calls back after a fetch that starts from now on, which is within a few seconds. Callers share fetches,
  /// so tokens with made-up key ids cannot flood the provider. False if too many are waiting.
  virtual bool refresh(std::function<void()> done) = 0;

 protected:
  static constexpr std::size_t max_waiting = 10'000;

  std::vector<public_key> keys_;
  std::string failure_;
};

class jwks_cache final : public provider_keys {
 public:
  /// The copy on disk goes in `folder`.
  jwks_cache(io::loop& loop, const cluster::sign_in_settings& settings, const std::filesystem::path& folder);

  bool refresh(std::function<void()> done) override;

  // The rest is for copies on other loops.

  [[nodiscard]] const util::address<jwks_cache>& address() const { return self_.address(); }
  /// That the keys are from.
  [[nodiscard]] const std::string& document() const { return document_; }
  /// Runs after each fetch, before those who waited for it.
  void watch(std::function<void()> on_fetch) { watchers_.push_back(std::move(on_fetch)); }
  /// The same as refresh(), for a caller that has a bound of its own. Callers are called back in order.
  void after_next_fetch(std::function<void()> done);

 private:
  void schedule(millis delay_ms);
  void fetch();

  io::loop& loop_;
  const cluster::sign_in_settings& settings_;
  std::filesystem::path saved_copy_;
  std::string document_;
  std::vector<std::function<void()>> watchers_;
  std::vector<std::function<void()>> waiting_;  // for the next fetch
  bool fetching_ = false;
  millis fetched_ms_ = 0;
  util::timer timer_;
  io::workers thread_;
  util::addressee<jwks_cache> self_{loop_, loop_, *this};
};

}  // namespace touchline::auth
