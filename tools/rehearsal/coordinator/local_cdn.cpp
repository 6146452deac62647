#include "rehearsal/coordinator/local_cdn.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <csignal>
#include <set>

#include "cluster/config/certificates.h"
#include "cluster/config/host_certificates.h"
#include "ctl/nginx_cache.h"
#include "http/http_client.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

constexpr std::uint32_t network = 250;  // the second byte of its address, which no node or viewer has
constexpr const char* program = "/usr/sbin/nginx";

/// One process, so that one signal stops all of it.
constexpr std::string_view around = R"(daemon off;
master_process off;
pid nginx.pid;
events {{ worker_connections 65536; multi_accept on; }}
http {{
sendfile on;
log_format pulls $uri;
map $upstream_status $pulled {{ ~200$ 1; }}
access_log pulls.log pulls if=$pulled;
client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
{}}}
)";

void write_settings(const cluster::settings_file& file, const std::string& url,
                    const std::filesystem::path& folder) {
  const io::endpoint own = http::endpoint_of(url);
  const ctl::nginx_cache_options options{.listen = own.host + ":" + own.port,
                                         .folder = folder / "cache",
                                         .certificate_file = folder / "chain.pem",
                                         .key_file = folder / "key.pem",
                                         .url = url};
  std::filesystem::create_directories(folder);
  if (file.https) {
    const auto [certificate_file, key_file] = cluster::own_authority(file);
    const cluster::certified_key issued = cluster::issue_certificate(
        {util::read_file(certificate_file), util::read_file(key_file)}, {own.host});
    util::write_file(options.certificate_file, issued.certificate);
    util::write_file(options.key_file, issued.key);
  }
  util::write_file(folder / "pulls.log", "");
  util::write_file(folder / "nginx.conf", fmt::format(around, ctl::nginx_cache_settings(file, options)));
}

}  // namespace

std::vector<std::string> local_cdn::draw_urls(std::uint32_t count, bool https) {
  const std::uint64_t group = util::random_u64() % 250;
  const std::uint64_t first = 1 + (util::random_u64() % 240);
  std::vector<std::string> urls;
  for (std::uint64_t last = first; last < first + count; ++last) {
    urls.push_back(fmt::format("{}://127.{}.{}.{}:8443", https ? "https" : "http", network, group, last));
  }
  return urls;
}

bool local_cdn::has_address(std::uint32_t address) {
  return (address >> 16 & 0xff) == network;
}

local_cdn::local_cdn(const std::filesystem::path& cluster) {
  if (!std::filesystem::exists(program)) {
    throw std::runtime_error("a scenario with a CDN needs nginx; install Debian's package of that name");
  }
  const cluster::settings_file file = cluster::read_settings_file(cluster / cluster::settings_file_name);
  for (const cluster::cdn_settings& cdn : file.cdns) {
    const auto folder = std::filesystem::absolute(cluster) / fmt::format("data/cdn{}", caches_.size());
    write_settings(file, cdn.url, folder);
    caches_.emplace_back().folder = folder;
    caches_.back().start();
  }
}

void local_cdn::cache::start() {
  nginx.emplace(ctl::child_options{.argv = {program, "-p", folder, "-e", "stderr", "-c", "nginx.conf"},
                                   .log = folder / "../../logs" / folder.filename().concat(".log")});
}

void local_cdn::fail(action what) {
  caches_.front().nginx->signal(what == action::kill ? SIGKILL : SIGSTOP);
}

void local_cdn::recover() {
  cache& first = caches_.front();
  first.nginx->signal(SIGCONT);
  if (!first.nginx->running()) {
    first.start();
  }
}

util::json local_cdn::pulls() const {
  std::size_t objects = 0;
  std::size_t pulls = 0;
  for (const cache& each : caches_) {
    const std::vector<std::string> paths =
        absl::StrSplit(util::read_file(each.folder / "pulls.log"), '\n', absl::SkipEmpty());
    objects += std::set(paths.begin(), paths.end()).size();
    pulls += paths.size();
  }
  return {{"objects", objects}, {"pulls", pulls}};
}

}  // namespace touchline::rehearsal
