#include "ctl/nginx_cache.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/cdn_key_id.h"
#include "cluster/config/host_certificates.h"
#include "cluster/config/keys.h"
#include "http/http_client.h"

namespace touchline::ctl {
namespace {

constexpr std::string_view layout =
    R"(# nginx as the CDN of a Touchline cluster. This holds secrets. See docs/cdn.md.
proxy_cache_path "{folder}" keys_zone=touchline:16m inactive=5m max_size=10g use_temp_path=off;

map $arg_key $touchline_secret {{
{secrets}}}

upstream touchline_edges {{
{servers}  keepalive 32;
}}

server {{
  listen {listen};
{tls}  keepalive_requests 100000;

  # The token is no part of the key, and one request fills the cache for all.
  proxy_cache touchline;
  proxy_cache_key $uri;
  proxy_cache_lock on;

  proxy_http_version 1.1;
  proxy_set_header Connection "";
  proxy_set_header Authorization "Bearer {token}";
  proxy_connect_timeout 300ms;
  proxy_read_timeout 700ms;
  proxy_next_upstream error timeout http_503;
{upstream_tls}
  location / {{ return 404; }}
  location /v1/shared/ {{
    secure_link $arg_token,$arg_expires;
    secure_link_md5 "$touchline_secret$uri$secure_link_expires";
    if ($secure_link != 1) {{ return 403; }}
    proxy_pass {scheme}://touchline_edges;
  }}
}}
)";

std::string quotable(std::string secret, std::string_view name) {
  if (secret.find_first_of("\"\\$\n") != std::string::npos) {
    throw std::runtime_error(fmt::format(
        "nginx cannot hold a {} with a quote, a backslash, a dollar or a line break; rotate it", name));
  }
  return secret;
}

/// nginx checks one name for all of a group's servers.
std::string upstream_tls(const cluster::settings_file& file, const cluster::node_section& edge) {
  const bool is_own = cluster::uses_own_authority(file, edge);  // whose certificates all name localhost
  const std::string named =
      file.shared_url.empty() ? file.public_host_of(edge) : http::endpoint_of(file.shared_url).host;
  const std::string authority =
      is_own ? cluster::own_authority(file).certificate_file : file.resolve(file.ca_file);
  return fmt::format(
      "  proxy_ssl_verify on;\n  proxy_ssl_verify_depth 4;\n  proxy_ssl_protocols TLSv1.2 TLSv1.3;\n"
      "  proxy_ssl_name {};\n  proxy_ssl_trusted_certificate \"{}\";\n",
      is_own ? "localhost" : named, authority.empty() ? "/etc/ssl/certs/ca-certificates.crt" : authority);
}

}  // namespace

std::string nginx_cache_settings(const cluster::settings_file& file, const nginx_cache_options& options) {
  if (file.cdn.url.empty() || file.cdn.signing != "md5") {
    throw std::runtime_error(
        fmt::format(R"(nginx needs a url under [cdn] in {}, and signing = "md5")", file.path.string()));
  }
  const cluster::secrets_file secrets = cluster::read_operators_secrets(file.resolve(file.keys_dir));
  const auto& first =
      *std::ranges::find(file.nodes, cluster::process_role::edge, &cluster::node_section::role);
  const bool edges_use_tls = !cluster::certificate_of(file, first).certificate_file.empty();
  std::string servers;
  for (const cluster::node_section& node : file.nodes) {
    if (node.role == cluster::process_role::edge) {
      servers += fmt::format("  server {};\n", cluster::host_and_port(node.host, node.port));
    }
  }
  std::string signing;
  for (const std::string& secret : secrets.values("cdn_secret")) {
    signing += fmt::format("  {} \"{}\";\n", signing.empty() ? "default" : cluster::cdn_key_id(secret),
                           quotable(secret, "cdn_secret"));
  }
  const bool https = file.cdn.url.starts_with("https:");
  const std::string listen = options.listen.empty() ? http::endpoint_of(file.cdn.url).port : options.listen;
  const std::string tls = fmt::format(
      "  ssl_certificate \"{}\";\n  ssl_certificate_key \"{}\";\n  ssl_protocols TLSv1.2 TLSv1.3;\n",
      options.certificate_file, options.key_file);
  const std::string token = secrets.text("cdn_token");
  return fmt::format(layout, fmt::arg("folder", options.folder), fmt::arg("servers", servers),
                     fmt::arg("listen", listen + (https ? " ssl" : "") + " backlog=65535"),
                     fmt::arg("tls", https ? tls : ""), fmt::arg("token", quotable(token, "cdn_token")),
                     fmt::arg("upstream_tls", edges_use_tls ? upstream_tls(file, first) : ""),
                     fmt::arg("secrets", signing), fmt::arg("scheme", edges_use_tls ? "https" : "http"));
}

}  // namespace touchline::ctl
