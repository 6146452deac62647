#include "main/destination.h"

#include <absl/strings/ascii.h>

#include "ctl/cluster_file.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cli {
namespace {

namespace fs = std::filesystem;

std::string token_in_cluster_file(const fs::path& file) {
  return ctl::read_cluster_file(file).publisher_token;
}

std::string token_in_text_file(const fs::path& file) {
  std::string token = util::read_file(file);
  absl::StripAsciiWhitespace(&token);
  if (token.empty()) {
    throw std::runtime_error(file.string() + " is empty");
  }
  return token;
}

/// Reads the file now, and again whenever it has changed. While it cannot be read, the last token stays.
publishing::token_source token_from(const fs::path& file, std::string (*read)(const fs::path&)) {
  const fs::file_time_type written = fs::last_write_time(file);
  return [file, read, written = written, token = read(file)]() mutable {
    try {
      if (const auto now = fs::last_write_time(file); now != written) {
        token = read(file);
        written = now;
      }
    } catch (const std::runtime_error& error) {
      log::warn("keeping the publisher's token", {{"cause", error.what()}});
    }
    return token;
  };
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
  if (origins.empty() && !cluster.empty()) {
    const ctl::cluster_file file = ctl::read_cluster_file(cluster);
    found.origins = file.urls(ctl::process_role::origin);
    found.current_token =
        token_from(fs::is_directory(cluster) ? fs::path(cluster) / "cluster.json" : fs::path(cluster),
                   token_in_cluster_file);
    found.operator_token = file.operator_token;
    found.ca_file = ca_file.empty() ? file.ca_file : ca_file;
  } else if (!publisher_token_file.empty()) {
    found.current_token = token_from(publisher_token_file, token_in_text_file);
  } else if (!publisher_token.empty()) {
    found.current_token = [token = publisher_token] { return token; };
  }
  if (found.origins.empty() || !found.current_token) {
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
