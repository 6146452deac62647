#include "main/destination.h"

#include "ctl/cluster_file.h"

namespace touchline::cli {

void destination::declare(CLI::App& app) {
  app.add_option("--cluster", cluster, "cluster.json, or the folder that holds it")
      ->envname("TOUCHLINE_CLUSTER");
  app.add_option("--origin", origins, "An origin's URL, instead of --cluster; repeat it for each");
  app.add_option("--publisher-token", publisher_token, "With --origin")->envname("TOUCHLINE_PUBLISHER_TOKEN");
  app.add_option("--ca-file", ca_file, "Trust this authority for HTTPS")->check(CLI::ExistingFile);
  app.add_option("--match", match, "The match's name")
      ->capture_default_str()
      ->check([](const std::string& name) {
        const bool fits_a_url = !name.empty() && name.find_first_of("/?#% \t\r\n") == std::string::npos;
        return fits_a_url ? "" : "use letters, digits, - and _";
      });
}

destination destination::resolved() const {
  destination found = *this;
  if (origins.empty() && !cluster.empty()) {
    const ctl::cluster_file file = ctl::read_cluster_file(cluster);
    found.origins = file.urls(ctl::process_role::origin);
    found.publisher_token = file.publisher_token;
    found.operator_token = file.operator_token;
    found.ca_file = ca_file.empty() ? file.ca_file : ca_file;
  }
  if (found.origins.empty() || found.publisher_token.empty()) {
    throw std::runtime_error(
        "name the cluster: --cluster DIR, or --origin URL and TOUCHLINE_PUBLISHER_TOKEN");
  }
  for (std::string& origin : found.origins) {
    origin = http::split_url(origin).origin;
    if (origin.empty()) {
      throw std::runtime_error("each --origin must be a URL, such as http://127.0.0.1:8100");
    }
  }
  if (!found.ca_file.empty()) {
    found.http.tls = http::make_tls_client(found.ca_file);
  }
  return found;
}

}  // namespace touchline::cli
