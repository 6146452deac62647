// Signs URLs for one CDN, in the form that it checks. The token covers the whole path, so whoever has one
// object's URL cannot make another's from it. It is in the query, outside the cache's key.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cluster/config/settings.h"
#include "model/types.h"

namespace touchline::edge {

/// A URL is given out only when a player is about to fetch it. This leaves time for that, and for a CDN whose
/// clock is ahead.
constexpr millis cdn_url_lifetime_ms = 30'000;

class cdn_signer {
 public:
  /// The cluster's secret may change between calls. It reads any `key_file` now, and throws if that holds no
  /// key that it can use.
  cdn_signer(cluster::cdn_settings settings, std::function<std::string()> secret);

  [[nodiscard]] const cluster::cdn_settings& settings() const { return settings_; }
  /// `now_ms` is Unix time. A cache that can choose its origin takes a miss to the edge `via`.
  [[nodiscard]] std::string url_of(std::string_view path, millis now_ms,
                                   std::optional<node_id> via = std::nullopt) const;

 private:
  cluster::cdn_settings settings_;
  std::function<std::string()> secret_;
  std::shared_ptr<EVP_PKEY> private_key_;  // CloudFront's
};

}  // namespace touchline::edge
