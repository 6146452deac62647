#include "main/destination.h"

#include <fmt/format.h>

#include "ctl/cluster_file.h"
#include "util/followed_file.h"
#include "util/json.h"
#include "util/text_file.h"

namespace touchline::cli {
namespace {

namespace fs = std::filesystem;

constexpr millis request_timeout_ms = 10'000;

std::string token_in_cluster_file(const fs::path& file) {
  return ctl::read_cluster_file(file).publisher_token;
}

std::vector<std::string> origins_in_cluster_file(const fs::path& file) {
  return ctl::read_cluster_file(file).urls(ctl::process_role::origin);
}

std::shared_ptr<io::tls_client> authority_in(const fs::path& file) {
  return http::make_tls_client(file);
}

}  // namespace

void destination::declare(CLI::App& app) {
  app.add_option("--cluster", cluster, "cluster.json, or the folder that holds it")
      ->envname("TOUCHLINE_CLUSTER");
  app.add_option("--origin", origins, "An origin's URL, instead of --cluster; repeat it for each");
  app.add_option("--publisher-token", publisher_token, "With --origin")->envname("TOUCHLINE_PUBLISHER_TOKEN");
  app.add_option("--publisher-token-file", publisher_token_file,
                 "The same from a file, which is read again when it changes")
      ->check(CLI::ExistingFile);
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
  std::function<std::string()> token;
  std::function<std::vector<std::string>()> listed = [] { return std::vector<std::string>(); };
  if (origins.empty() && !cluster.empty()) {
    const ctl::cluster_file file = ctl::read_cluster_file(cluster);
    found.origins = file.urls(ctl::process_role::origin);
    token = util::follow(ctl::cluster_json_at(cluster), token_in_cluster_file);
    listed = util::follow(ctl::cluster_json_at(cluster), origins_in_cluster_file);
    found.operator_token = file.operator_token;
    found.ca_file = ca_file.empty() ? file.ca_file : ca_file;
  } else if (!publisher_token_file.empty()) {
    token = util::follow(publisher_token_file, util::read_line);
  } else if (!publisher_token.empty()) {
    token = [fixed = publisher_token] { return fixed; };
  }
  if (found.origins.empty() || !token) {
    throw std::runtime_error(
        "name the cluster: --cluster DIR, or --origin URL and TOUCHLINE_PUBLISHER_TOKEN");
  }
  for (std::string& origin : found.origins) {
    origin = http::split_url(origin).origin;
    if (origin.empty()) {
      throw std::runtime_error("each --origin must be a URL, such as http://127.0.0.1:8100");
    }
  }
  found.publisher = [token, listed,
                     authority =
                         found.ca_file.empty() ? nullptr : util::follow(found.ca_file, authority_in)] {
    return publishing::credentials{token(), authority ? authority() : nullptr, listed()};
  };
  return found;
}

std::string destination::call(const char* verb, std::string_view path, std::string body) const {
  io::loop loop;
  publishing::origin_client client(loop, origins, {}, publisher);
  http::fetched answer;
  client.send({.verb = verb, .target = fmt::format("/v1/matches/{}{}", match, path), .body = std::move(body)},
              [&](int status, const std::string& text) {
                answer = {status, text};
                loop.stop();
              });
  loop.after(request_timeout_ms, [&loop] { loop.stop(); });
  loop.run();
  switch (answer.status) {
    case 200:
    case 201:
      return answer.body;
    case 0:
      throw std::runtime_error(fmt::format("no origin answers. The last failure: {}", client.last_failure()));
    case 401:
      throw std::runtime_error("the origins do not accept the publisher's token");
    default:
      throw std::runtime_error(fmt::format("the match '{}' got {}: {}", match, answer.status,
                                           publishing::read_problem(answer.body).detail));
  }
}

std::string destination::new_encoder(std::string_view name) const {
  return util::json::parse(call("POST", "/encoders", util::dump({{"name", name}}))).at("path");
}

}  // namespace touchline::cli
