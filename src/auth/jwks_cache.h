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

class jwks_cache {
 public:
  /// The copy on disk goes in `folder`.
  jwks_cache(io::loop& loop, const cluster::sign_in_settings& settings, const std::filesystem::path& folder);

  [[nodiscard]] const std::vector<public_key>& keys() const { return keys_; }
  /// Why the last fetch failed. Empty if it did not.
  [[nodiscard]] const std::string& failure() const { return failure_; }

  /// Calls back after a fetch that starts from now on, which is within a few seconds. Callers share fetches,
  /// so tokens with made-up key ids cannot flood the provider. False if too many are waiting.
  bool refresh(std::function<void()> done);

 private:
  void schedule(millis delay_ms);
  void fetch();

  io::loop& loop_;
  const cluster::sign_in_settings& settings_;
  std::filesystem::path saved_copy_;
  std::vector<public_key> keys_;
  std::string failure_;
  std::vector<std::function<void()>> waiting_;  // for the next fetch
  bool fetching_ = false;
  millis fetched_ms_ = 0;
  util::timer timer_;
  io::workers thread_;
};

}  // namespace touchline::auth
