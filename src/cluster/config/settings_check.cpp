#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>

#include "cluster/config/settings_file.h"
#include "cluster/origin_timings.h"
#include "cluster/regions.h"
#include "http/http_client.h"
#include "io/ip_address.h"

namespace touchline::cluster {
namespace {

/// Safe in a path, a URL and a shell command. Letters of any script will do.
bool is_plain_name(std::string_view name) {
  constexpr std::size_t longest = 200;
  const auto is_letter = [](unsigned char c) { return absl::ascii_isalnum(c) || !absl::ascii_isascii(c); };
  return !name.empty() && name.size() <= longest && is_letter(name.front()) &&
         std::ranges::all_of(name, [&](char c) { return is_letter(c) || c == '.' || c == '-' || c == '_'; });
}

bool is_origin_url(const std::string& url) {
  return http::split_url(url).origin == url && std::ranges::all_of(url, absl::ascii_isgraph);
}

class checker {
 public:
  explicit checker(const settings_file& file) : file_(file) {}

  void run() {
    check_shared_url(file_.shared_url, 0);
    for (const site_section& site : file_.sites) {
      check_site(site);
      check_link(site.link_mbit_s, site.line);
    }
    for (const node_section& node : file_.nodes) {
      check_name(node);
      check_addresses(node);
      check_ports(node);
      check_link(node.link_mbit_s, node.line);
    }
    check_link(file_.link_mbit_s, 0);
    check_sign_in();
    check_cdns();
    check_archive();
    check_geo();
    check_whole();
    check_regions();
  }

 private:
  template <class... Values>
  void require(bool holds, std::uint32_t line, fmt::format_string<const Values&...> cause,
               const Values&... values) const {
    if (!holds) {
      const std::string where =
          line == 0 ? file_.path.string() : fmt::format("{}:{}", file_.path.string(), line);
      throw std::runtime_error(where + ": " + fmt::format(cause, values...));
    }
  }

  void check_site(const site_section& site) {
    require(is_plain_name(site.name), site.line,
            "'{}' cannot name a site; use letters, digits, dots, dashes and underscores", site.name);
    require(machines_.emplace(site.name, 0).second, site.line, "two sites are called '{}'; rename one",
            site.name);
    check_shared_url(site.shared_url, site.line);
  }

  void check_shared_url(const std::string& url, std::uint32_t line) const {
    if (url.empty()) {
      return;
    }
    require(is_origin_url(url), line,
            "shared_url '{}' must be like https://live.example.com, with no path or final slash", url);
    for (const node_section& node : file_.nodes) {
      require(file_.url_of(node) != url, line,
              "shared_url '{}' is the URL of '{}' alone; give it a name of its own", url, node.name);
    }
  }

  void check_link(double mbit_s, std::uint32_t line) const {
    constexpr double fastest = 1e8;
    require(mbit_s == 0 || (mbit_s >= 1 && mbit_s <= fastest), line,
            "link_mbit_s = {} must be from 1 to {:.0f} megabits a second, or 0 if the rate is not known",
            mbit_s, fastest);
  }

  void check_name(const node_section& node) {
    require(is_plain_name(node.name), node.line,
            "'{}' cannot name a node; use letters, digits, dots, dashes and underscores", node.name);
    require(names_.insert(node.name).second, node.line, "two nodes are called '{}'; rename one", node.name);
    if (node.role == process_role::edge) {
      require(machines_.contains(node.site), node.line,
              "edge '{}' has site = \"{}\", but no [[site]] has that name", node.name, node.site);
      ++machines_[node.site];
    } else {
      require(node.site.empty(), node.line, "only edges belong to sites; take 'site' out of '{}'", node.name);
    }
  }

  void check_addresses(const node_section& node) const {
    require((is_plain_name(node.host) && std::ranges::all_of(node.host, absl::ascii_isascii)) ||
                is_ip_address(node.host),
            node.line, "host '{}' must be a name or an IP address, with no scheme or port", node.host);
    const std::string& listen = node.listen.empty() ? file_.listen : node.listen;
    require(listen.empty() || is_ip_address(listen), node.listen.empty() ? 0 : node.line,
            "listen = \"{}\" must be an IP address, with no port", listen);
    require(!listen.empty() || is_ip_address(node.host), node.line,
            "host '{}' is a name, so say where to listen: listen = \"0.0.0.0\" is every interface, and "
            "\"::\" includes IPv6",
            node.host);
    require(node.public_url.empty() || is_origin_url(node.public_url), node.line,
            "public_url '{}' must be like https://edge.example.com:8443, with no path or final slash",
            node.public_url);
    require(node.certificate_file.empty() == node.key_file.empty(), node.line,
            "give '{}' both certificate_file and key_file, or neither", node.name);
  }

  void check_ports(const node_section& node) {
    std::vector<std::uint16_t> ports{node.port, node.peer_port};
    if (node.agent_port != 0) {
      require(node.role == process_role::edge, node.line,
              "only edges have an agent_port; take it out of '{}'", node.name);
      ports.push_back(node.agent_port);
    }
    for (const std::uint16_t port : ports) {
      require(port != 0, node.line, "the ports of '{}' must be from 1 to 65535", node.name);
      const auto [holder, added] = ports_.emplace(std::pair(std::string_view(node.host), port), node.name);
      require(added, node.line, "port {} on {} already belongs to '{}'; choose another", port, node.host,
              holder->second);
    }
  }

  void check_sign_in() const {
    const sign_in_settings& sign_in = file_.sign_in;
    require(sign_in.max_sessions >= 1 && sign_in.max_sessions <= highest_session_limit, 0,
            "max_sessions under [sign_in] must be from 1 to {}", highest_session_limit);
    require(sign_in.jwks_url.empty() || sign_in.jwks_url.starts_with("https://") ||
                sign_in.jwks_url.starts_with("file://"),
            0, "jwks_url '{}' must begin with https:// or file://, or anyone on the path could add a key",
            sign_in.jwks_url);
    require(sign_in.jwks_url.empty() || !sign_in.issuer.empty(), 0,
            "with jwks_url, give issuer under [sign_in]: the 'iss' of the provider's tokens");
  }

  void check_geo() const {
    const geo_settings& geo = file_.geo;
    for (const auto& networks : {geo.proxy_protocol_from, geo.trusted_proxies}) {
      for (const std::string& network : networks) {
        require(io::ip_network::parse(network).has_value(), 0,
                "'{}' under [geo] is not an IP address, or a network such as 10.0.0.0/24", network);
      }
    }
    require(geo.country_header.empty() || !geo.trusted_proxies.empty(), 0,
            "with country_header, give trusted_proxies under [geo]: those that may send it");
  }

  void check_regions() const {
    for (const node_section& node : file_.nodes) {
      require(node.region.empty() || node.role == process_role::origin, node.line,
              "only origins have a region, which their etcd members share; take 'region' out of '{}'",
              node.name);
      require(!node.removed || node.role == process_role::origin, node.line,
              "only origins are marked as removed; take 'removed' out of '{}'", node.name);
      require(node.region.empty() || is_plain_name(node.region), node.line,
              "'{}' cannot name a region; use letters, digits, dots, dashes and underscores", node.region);
    }
    require(file_.origin_rtt_ms <= max_origin_rtt_ms, 0,
            "origin_rtt_ms must be at most {}; choose regions that are nearer to each other",
            max_origin_rtt_ms);
    const std::string problem = region_problem(roster_of(file_));
    require(problem.empty(), 0, "{}", problem);
  }

  void check_cdns() const {
    require(file_.cdns.size() <= max_cdns, 0, "there can be at most {} of [[cdn]]", max_cdns);
    for (const cdn_settings& cdn : file_.cdns) {
      require(!cdn.url.empty() && is_origin_url(cdn.url), 0,
              "url '{}' under [cdn] must be like https://cdn.example.com, with no path or final slash",
              cdn.url);
      require(std::ranges::count(file_.cdns, cdn.url, &cdn_settings::url) == 1, 0,
              "two of [[cdn]] have the url '{}'; give one a larger weight instead", cdn.url);
      require(cdn.carries == "overflow" || cdn.carries == "video" || cdn.carries == "all", 0,
              R"(carries under [cdn] is "overflow", "video" or "all")");
      require(cdn.carries == file_.cdns.front().carries, 0, "give every [[cdn]] the same value of carries");
      check_signing(cdn);
    }
  }

  void check_signing(const cdn_settings& cdn) const {
    const bool needs_key = cdn.signing == "akamai" || cdn.signing == "cloudfront";
    require(needs_key || cdn.signing == "md5" || cdn.signing == "hmac-sha256", 0,
            R"(signing under [cdn] is "md5", "hmac-sha256", "akamai" or "cloudfront")");
    require(!needs_key || !cdn.key_file.empty(), 0, R"(signing = "{}" under [cdn] needs a key_file)",
            cdn.signing);
    require(cdn.signing != "md5" || cdn.key_file.empty(), 0,
            R"(signing = "md5" under [cdn] uses cdn_secret, so leave out key_file)");
    const bool has_id = !cdn.key_id.empty() && std::ranges::all_of(cdn.key_id, absl::ascii_isalnum);
    require(cdn.signing == "cloudfront" ? has_id : cdn.key_id.empty(), 0,
            R"(key_id under [cdn] goes with signing = "cloudfront", and is like K2JCJMDEHXQW5F)");
  }

  void check_archive() const {
    const archive_settings& archive = file_.archive;
    const std::string& url = archive.url;
    require(
        url.empty() || ((url.starts_with("https://") || url.starts_with("http://")) && !url.ends_with('/') &&
                        std::ranges::count(url, '/') <= 3),
        0,
        "url '{}' under [archive] must be like https://s3.example.com/BUCKET, with no folder or final slash",
        url);
    require(url.empty() || (!archive.credentials_file.empty() && !archive.region.empty()), 0,
            "with url, give credentials_file and region under [archive]");
    require(archive.mbit_s > 0, 0, "mbit_s under [archive] must be at least 1");
  }

  void check_whole() const {
    const auto count = [this](process_role role) {
      return std::ranges::count_if(file_.nodes, [&](const node_section& node) {
        return node.role == role && !file_.is_removed(node);
      });
    };
    require(count(process_role::edge) > 0 && count(process_role::origin) > 0, 0,
            "a cluster needs an edge and an origin; 'touchline init' writes a whole file");
    require((count(process_role::etcd) == 0) != file_.etcd.endpoints.empty(), 0,
            "either give some nodes role = \"etcd\" or list endpoints under [etcd], but not both");
    require(file_.certificate_file.empty() == file_.key_file.empty(), 0,
            "give both certificate_file and key_file, or neither");
    for (const std::string& endpoint : file_.etcd.endpoints) {
      require(!endpoint.empty() && is_origin_url(endpoint), 0,
              "etcd endpoint '{}' must be like https://etcd.example.com:2379", endpoint);
    }
    for (const site_section& site : file_.sites) {
      require(machines_.at(site.name) > 0, site.line, "site '{}' has no edge; add a [[node]] for it",
              site.name);
    }
  }

  const settings_file& file_;
  absl::flat_hash_map<std::string_view, int> machines_;
  absl::flat_hash_set<std::string_view> names_;
  absl::flat_hash_map<std::pair<std::string_view, std::uint16_t>, std::string_view> ports_;
};

}  // namespace

void check_settings_file(const settings_file& file) {
  checker(file).run();
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return inet_pton(AF_INET, host.c_str(), &parsed) == 1 || inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
}

bool is_loopback(std::string_view host) {
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && is_ip_address(std::string(host)));
}

}  // namespace touchline::cluster
