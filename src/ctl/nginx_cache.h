// Settings for nginx as the cache in front of the shared route.
#pragma once

#include <string>

#include "ctl/edge_upstreams.h"

namespace touchline::ctl {

struct nginx_cache_options {
  std::string listen;  // if empty, every interface, at the port of the CDN's URL
  std::string folder = "/var/cache/nginx/touchline";
  std::string certificate_file = "/etc/nginx/touchline/fullchain.pem";  // these two are for an https URL
  std::string key_file = "/etc/nginx/touchline/privkey.pem";
  std::set<std::string> left_out;
  resolver addresses_of = system_addresses_of;
  std::string url;  // which of the CDNs it is; if empty, the first that nginx can be
};

/// For nginx's `http` block. It holds the CDN's secrets, and accepts both of one that is being rotated.
/// Throws if the settings name no CDN, or one that nginx cannot be.
std::string nginx_cache_settings(const cluster::settings_file& file, const nginx_cache_options& options);

}  // namespace touchline::ctl
