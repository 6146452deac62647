// Which country a request comes from. The first of these that names one decides: the member's token, a
// trusted proxy's header, and the database's entry for the viewer's address. Nothing that a viewer can write
// is believed: a header counts only on a connection from a trusted proxy.
#pragma once

#include <optional>
#include <vector>

#include "auth/country_database.h"
#include "cluster/config/settings.h"
#include "http/messages.h"
#include "util/scheduler.h"

namespace touchline::auth {

class viewer_locator {
 public:
  /// Throws if the database cannot be used. One that replaces it later and cannot is only logged.
  viewer_locator(util::scheduler& clock, const cluster::geo_settings& settings);

  [[nodiscard]] country_code country_of(const http::request& request, country_code claimed) const;
  /// The connection's, or if that is a trusted proxy's, the nearest in X-Forwarded-For that is not. Nothing
  /// if that is no address.
  [[nodiscard]] std::optional<io::ip_address> address_of(const http::request& request) const;

 private:
  void reload_if_changed();

  cluster::geo_settings settings_;
  std::vector<io::ip_network> proxies_;
  std::optional<country_database> database_;
  std::filesystem::file_time_type written_;
  util::timer reload_;
};

}  // namespace touchline::auth
