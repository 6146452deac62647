#include "ctl/nginx_cache.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cluster/config/cdn_key_id.h"
#include "cluster/config/keys.h"
#include "http/http_client.h"

namespace touchline::ctl {
namespace {

constexpr std::string_view layout =
    R"(# nginx as the CDN of a Touchline cluster. This holds secrets. See docs/cdn.md.
proxy_cache_path "{folder}" keys_zone=touchline:16m inactive=5m max_size=10g use_temp_path=off;

map $arg_key $touchline_secret {{
{secrets}}}

{names}upstream touchline_edges {{
{servers}  keepalive 32;
}}

# A miss goes first to the edge that gave out its URL.
{own_upstreams}map $arg_edge $touchline_upstream {{
  default touchline_edges;
{upstream_names}}}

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
  secure_link $arg_token,$arg_expires;
  secure_link_md5 "$touchline_secret$uri$secure_link_expires";

  location / {{ return 404; }}
  location /v1/shared/ {{
    if ($secure_link != 1) {{ return 403; }}
    proxy_pass {scheme}://$touchline_upstream;
  }}
  # A composite waits for time that the edge's own viewers leave spare.
  location ~ ^/v1/shared/.*/c {{
    if ($secure_link != 1) {{ return 403; }}
    proxy_read_timeout 4s;
    proxy_pass {scheme}://$touchline_upstream;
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

struct upstream {
  const cluster::node_section* edge;
  edge_trust trust;
};

/// nginx has one scheme and one list of authorities for a group of servers. The kind with most sites is used.
std::vector<upstream> usable_edges(const cluster::settings_file& file,
                                   const std::set<std::string>& left_out) {
  std::map<std::pair<bool, std::string>, std::vector<upstream>> kinds;
  for (const cluster::node_section* edge : edges_of(file, left_out)) {
    const edge_trust trust = trust_in(file, *edge);
    kinds[{trust.name.empty(), trust.ca_file}].push_back({edge, trust});
  }
  if (kinds.empty()) {
    throw std::runtime_error("no edge is in service");
  }
  return std::ranges::max_element(kinds, {},
                                  [](const auto& kind) {
                                    std::set<std::string> sites;
                                    std::ranges::for_each(kind.second, [&](const upstream& each) {
                                      sites.insert(each.edge->site);
                                    });
                                    return sites.size();
                                  })
      ->second;
}

struct server_lines {
  std::string servers;
  std::string names;  // a map from the address that is being tried to its certificate's name
  std::string own_upstreams;
  std::string upstream_names;
};

/// Each edge has a group of its own, with the next edges that are in two other sites as its backups.
void add_own_upstreams(const std::vector<upstream>& edges, const std::vector<std::string>& addresses,
                       server_lines& lines) {
  constexpr std::size_t sites_in_group = 3;
  for (std::size_t own = 0; own < edges.size(); ++own) {
    std::string servers;
    std::set<std::string> sites;
    for (std::size_t step = 0; step < edges.size() && sites.size() < sites_in_group; ++step) {
      if (const std::size_t each = (own + step) % edges.size(); sites.insert(edges[each].edge->site).second) {
        servers += fmt::format("  server {}{} max_fails=0;\n", addresses[each], step == 0 ? "" : " backup");
      }
    }
    const std::uint32_t id = edges[own].edge->id;
    lines.own_upstreams += fmt::format("upstream touchline_edge_{} {{\n{}  keepalive 32;\n}}\n", id, servers);
    lines.upstream_names += fmt::format("  {0} touchline_edge_{0};\n", id);
  }
}

/// nginx comes to try its failed servers one after another, whatever their order. So that a silent site costs
/// a fetch only one wait, each site has one server, and every edge is a backup that nginx never gives up on.
server_lines list_servers(const std::vector<upstream>& edges, const resolver& addresses_of) {
  const std::string& usual_name = edges.front().trust.name;
  server_lines lines;
  std::set<std::string> sites;
  std::vector<std::string> addresses;
  for (const auto& [edge, trust] : edges) {
    std::string address = cluster::host_and_port(edge->host, edge->port);
    if (trust.name != usual_name) {
      const std::vector<std::string> found = addresses_of(edge->host);
      if (found.empty()) {
        throw std::runtime_error(
            fmt::format("'{}', the host of {}, has no address here", edge->host, edge->name));
      }
      address = cluster::host_and_port(found.front(), edge->port);
      lines.names += fmt::format("  \"~(^| )\\Q{}\\E$\" {};\n", address, trust.name);
    }
    if (sites.insert(edge->site).second) {
      lines.servers += fmt::format("  server {};\n", address);
    }
    lines.servers += fmt::format("  server {} backup max_fails=0;\n", address);
    addresses.push_back(address);
  }
  add_own_upstreams(edges, addresses, lines);
  if (!usual_name.empty()) {
    lines.names =
        fmt::format("map $upstream_addr $touchline_edge_name {{\n  volatile;\n  default {};\n{}}}\n\n",
                    usual_name, lines.names);
  }
  return lines;
}

std::string upstream_tls(const std::string& ca_file) {
  return fmt::format(
      "  proxy_ssl_verify on;\n  proxy_ssl_verify_depth 4;\n  proxy_ssl_protocols TLSv1.2 TLSv1.3;\n"
      "  proxy_ssl_name $touchline_edge_name;\n  proxy_ssl_trusted_certificate \"{}\";\n",
      ca_file.empty() ? "/etc/ssl/certs/ca-certificates.crt" : ca_file);
}

}  // namespace

std::string nginx_cache_settings(const cluster::settings_file& file, const nginx_cache_options& options) {
  const auto cdn = std::ranges::find_if(file.cdns, [&options](const cluster::cdn_settings& each) {
    return each.signing == "md5" && (options.url.empty() || each.url == options.url);
  });
  if (cdn == file.cdns.end()) {
    throw std::runtime_error(fmt::format(R"(nginx needs {} under [cdn] in {}, and signing = "md5")",
                                         options.url.empty() ? "a url" : options.url, file.path.string()));
  }
  const cluster::secrets_file secrets = cluster::read_operators_secrets(file.resolve(file.keys_dir));
  const std::vector<upstream> edges = usable_edges(file, options.left_out);
  const bool edges_use_tls = !edges.front().trust.name.empty();
  auto [servers, names, own_upstreams, upstream_names] = list_servers(edges, options.addresses_of);
  if (const std::size_t others = edges_of(file, options.left_out).size() - edges.size(); others > 0) {
    servers += fmt::format("  # {} more edges are left out, as their scheme or authority differs.\n", others);
  }
  std::string signing;
  for (const std::string& secret : secrets.values("cdn_secret")) {
    signing += fmt::format("  {} \"{}\";\n", signing.empty() ? "default" : cluster::cdn_key_id(secret),
                           quotable(secret, "cdn_secret"));
  }
  const bool https = cdn->url.starts_with("https:");
  const std::string listen = options.listen.empty() ? http::endpoint_of(cdn->url).port : options.listen;
  const std::string tls = fmt::format(
      "  ssl_certificate \"{}\";\n  ssl_certificate_key \"{}\";\n  ssl_protocols TLSv1.2 TLSv1.3;\n",
      options.certificate_file, options.key_file);
  const std::string token = secrets.text("cdn_token");
  return fmt::format(layout, fmt::arg("folder", options.folder), fmt::arg("servers", servers),
                     fmt::arg("names", names), fmt::arg("own_upstreams", own_upstreams),
                     fmt::arg("upstream_names", upstream_names),
                     fmt::arg("listen", listen + (https ? " ssl" : "") + " backlog=65535"),
                     fmt::arg("tls", https ? tls : ""), fmt::arg("token", quotable(token, "cdn_token")),
                     fmt::arg("upstream_tls", edges_use_tls ? upstream_tls(edges.front().trust.ca_file) : ""),
                     fmt::arg("secrets", signing), fmt::arg("scheme", edges_use_tls ? "https" : "http"));
}

}  // namespace touchline::ctl
