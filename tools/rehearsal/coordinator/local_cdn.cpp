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

}  // namespace

std::string local_cdn::draw_url(bool https) {
  return fmt::format("{}://127.{}.{}.{}:8443", https ? "https" : "http", network, util::random_u64() % 250,
                     1 + (util::random_u64() % 250));
}

bool local_cdn::has_address(std::uint32_t address) {
  return (address >> 16 & 0xff) == network;
}

local_cdn::local_cdn(const std::filesystem::path& cluster)
    : folder_(std::filesystem::absolute(cluster) / "data/cdn") {
  if (!std::filesystem::exists(program)) {
    throw std::runtime_error("a scenario with a CDN needs nginx; install Debian's package of that name");
  }
  const cluster::settings_file file = cluster::read_settings_file(cluster / cluster::settings_file_name);
  const io::endpoint own = http::endpoint_of(file.cdn.url);
  const ctl::nginx_cache_options options{own.host + ":" + own.port, folder_ / "cache", folder_ / "chain.pem",
                                         folder_ / "key.pem"};
  std::filesystem::create_directories(folder_);
  if (file.https) {
    const auto [certificate_file, key_file] = cluster::own_authority(file);
    const cluster::certified_key issued = cluster::issue_certificate(
        {util::read_file(certificate_file), util::read_file(key_file)}, {own.host});
    util::write_file(options.certificate_file, issued.certificate);
    util::write_file(options.key_file, issued.key);
  }
  util::write_file(folder_ / "pulls.log", "");
  util::write_file(folder_ / "nginx.conf", fmt::format(around, ctl::nginx_cache_settings(file, options)));
  start();
}

void local_cdn::start() {
  nginx_.emplace(ctl::child_options{.argv = {program, "-p", folder_, "-e", "stderr", "-c", "nginx.conf"},
                                    .log = folder_ / "../../logs/cdn.log"});
}

void local_cdn::fail(action what) {
  nginx_->signal(what == action::kill ? SIGKILL : SIGSTOP);
}

void local_cdn::recover() {
  nginx_->signal(SIGCONT);
  if (!nginx_->running()) {
    start();
  }
}

util::json local_cdn::pulls() const {
  const std::vector<std::string> paths =
      absl::StrSplit(util::read_file(folder_ / "pulls.log"), '\n', absl::SkipEmpty());
  return {{"objects", std::set(paths.begin(), paths.end()).size()}, {"pulls", paths.size()}};
}

}  // namespace touchline::rehearsal
