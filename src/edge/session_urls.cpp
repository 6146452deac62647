#include "edge/session_urls.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

namespace touchline::edge {
namespace {

/// Browsers leave out the scheme's default port, and lower the case of a host.
bool is_at(std::string_view url, std::string_view host_and_port) {
  const std::string_view default_port = url.starts_with("https:") ? ":443" : ":80";
  const auto plain = [default_port](std::string_view authority) {
    authority.remove_suffix(authority.ends_with(default_port) ? default_port.size() : 0);
    return authority;
  };
  return std::ranges::equal(plain(url.substr(url.rfind('/') + 1)), plain(host_and_port), {},
                            absl::ascii_tolower, absl::ascii_tolower);
}

}  // namespace

session_urls::session_urls(const cluster::map_view& view, const auth::credentials& signer,
                           std::vector<std::string> shared_urls)
    : view_(view), signer_(signer), shared_by_site_(std::move(shared_urls)) {
  std::ranges::copy_if(shared_by_site_, std::back_inserter(shared_), [this](const std::string& url) {
    return !url.empty() && std::ranges::count(shared_, url) == 0;
  });
}

std::string session_urls::entry(const session_claims& session, node_id machine) const {
  // A site that was added after this machine's settings were written takes this site's.
  for (const site_id site : {view_.node(machine).site(), view_.own_site()}) {
    if (site < shared_by_site_.size() && !shared_by_site_[site].empty()) {
      return under(shared_by_site_[site], session);
    }
  }
  return under(view_.node(machine).public_url(), session);
}

std::string_view session_urls::shared_url_of(const http::request& request) const {
  const auto found = std::ranges::find_if(
      shared_, [&request](const std::string& url) { return is_at(url, request.header("Host")); });
  return found == shared_.end() ? std::string_view() : *found;
}

std::string session_urls::under(std::string_view url, const session_claims& session) const {
  return fmt::format("{}/v1/s/{}", url, signer_.token_for(session));
}

std::vector<std::string> session_urls::on(const session_claims& session,
                                          const std::vector<node_id>& machines) const {
  const std::string token = signer_.token_for(session);
  std::vector<std::string> found;
  for (const node_id machine : machines) {
    if (view_.knows(machine)) {
      found.push_back(fmt::format("{}/v1/s/{}", view_.node(machine).public_url(), token));
    }
  }
  return found;
}

std::vector<std::string> session_urls::sites_of(const std::vector<node_id>& machines) const {
  std::vector<std::string> names;
  for (const node_id machine : machines) {
    if (view_.knows(machine)) {
      names.push_back(view_.map().sites(static_cast<int>(view_.node(machine).site())).name());
    }
  }
  return names;
}

std::vector<std::string> session_urls::other_edges(std::uint64_t random) const {
  constexpr std::size_t enough = 3;  // two sites may be down as well
  std::vector<site_id> sites = cluster::sites_near(view_.map(), view_.own_site());
  sites.push_back(view_.own_site());
  std::vector<std::string> found;
  for (const site_id site : sites) {
    std::vector<node_id> machines = view_.machines_of(site);
    std::erase_if(machines, [this](node_id each) {
      return each == view_.self() || view_.node(each).state() != cluster::active;
    });
    if (!machines.empty() && found.size() < enough) {
      found.push_back(view_.node(machines[random % machines.size()]).public_url());
    }
  }
  return found;
}

std::optional<node_id> session_urls::machine_at(std::string_view host_and_port) const {
  for (node_id machine = 0; view_.knows(machine); ++machine) {
    const cluster::node_entry& entry = view_.node(machine);
    if (entry.state() != cluster::removed && is_at(entry.public_url(), host_and_port)) {
      return machine;
    }
  }
  return std::nullopt;
}

bool session_urls::is_misdirected(const http::request& request) const {
  if (request.server_name.empty()) {
    return false;
  }
  const std::string_view host = request.header("Host");
  return !std::ranges::equal(host.substr(0, host.find(':')), request.server_name, {}, absl::ascii_tolower,
                             absl::ascii_tolower) &&
         !is_at(view_.node(view_.self()).public_url(), host) && shared_url_of(request).empty() &&
         machine_at(host).has_value();
}

void session_urls::redirect(const http::response_handle& reply, const session_claims& session, node_id to,
                            std::string_view resource, std::string_view query) const {
  // The query came through the HTTP parser, so it holds no control character.
  const std::string location = fmt::format("Location: {}/{}{}{}\r\n{}", on(session, {to}).at(0), resource,
                                           query.empty() ? "" : "?", query, http::no_store);
  reply.respond({.status = 307, .headers = location});
}

}  // namespace touchline::edge
