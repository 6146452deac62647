// `touchline nginx`.
#include <fmt/format.h>

#include "ctl/cluster_file.h"
#include "ctl/nginx_cache.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

action declare(CLI::App& app) {
  auto cluster = std::make_shared<std::filesystem::path>();
  auto options = std::make_shared<ctl::nginx_cache_options>();
  add_cluster_option(app, *cluster);
  app.add_option("--listen", options->listen, "ADDRESS:PORT (every interface, at the port of the CDN's URL)");
  app.add_option("--cache-dir", options->folder, "Where nginx keeps segments")->capture_default_str();
  app.add_option("--certificate", options->certificate_file, "nginx's PEM chain")->capture_default_str();
  app.add_option("--key", options->key_file, "Its private key")->capture_default_str();
  app.footer(
      "What it prints holds the CDN's secrets.\n\nExample:\n  touchline nginx --cluster live > "
      "touchline-cdn.conf");
  return [cluster, options] {
    const std::string settings = ctl::read_cluster_file(*cluster).settings_file;
    fmt::print("{}", ctl::nginx_cache_settings(cluster::read_settings_file(settings), *options));
    return 0;
  };
}

const command nginx_command("nginx", "Print settings that make nginx the cluster's CDN", declare);

}  // namespace
}  // namespace touchline::cli
