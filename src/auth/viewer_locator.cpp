#include "auth/viewer_locator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "io/socket.h"
#include "model/territories.h"
#include "util/log.h"

namespace touchline::auth {
namespace {

constexpr millis reload_period_ms = 5000;

std::filesystem::file_time_type write_time(const std::string& file) {
  std::error_code ignored;
  return std::filesystem::last_write_time(file, ignored);
}

/// Of every header of that name, in order. A proxy adds its own after any that the viewer sent.
std::vector<std::string> listed_values(const http::request& request, std::string_view name) {
  std::vector<std::string> values;
  for (const http::http_field& field : request.fields) {
    if (http::same_ignoring_case(field.name, name)) {
      for (const absl::string_view value :
           absl::StrSplit(absl::string_view(field.value.data(), field.value.size()), ',')) {
        values.emplace_back(absl::StripAsciiWhitespace(value));
      }
    }
  }
  return values;
}

/// Some proxies add the port.
std::optional<io::ip_address> address_in(const std::string& text) {
  const auto alone = io::ip_address::parse(text);
  return alone ? alone : io::ip_address::parse(io::split_endpoint(text).host);
}

}  // namespace

viewer_locator::viewer_locator(util::scheduler& clock, const cluster::geo_settings& settings)
    : settings_(settings), proxies_(io::parse_networks(settings.trusted_proxies)), reload_(clock) {
  if (!settings_.database.empty()) {
    written_ = write_time(settings_.database);
    database_.emplace(settings_.database);
    reload_.every(reload_period_ms, [this] { reload_if_changed(); });
  }
}

country_code viewer_locator::country_of(const http::request& request, country_code claimed) const {
  if (claimed.known()) {
    return claimed;
  }
  const bool proxied = io::is_among(request.peer, proxies_);
  if (proxied) {
    const std::vector<std::string> given = listed_values(request, settings_.country_header);
    if (const auto country = given.empty() ? std::nullopt : model::parse_country(given.back())) {
      return *country;
    }
  }
  if (!database_) {
    return {};
  }
  const std::optional<io::ip_address> address = address_of(request);
  return address ? database_->find(*address) : country_code{};
}

std::optional<io::ip_address> viewer_locator::address_of(const http::request& request) const {
  std::optional<io::ip_address> address = request.peer;
  for (auto hops = listed_values(request, "X-Forwarded-For");
       !hops.empty() && address && io::is_among(*address, proxies_); hops.pop_back()) {
    address = address_in(hops.back());
  }
  return address;
}

void viewer_locator::reload_if_changed() {
  if (const auto written = write_time(settings_.database); std::exchange(written_, written) != written) {
    try {
      database_ = country_database(settings_.database);
      log::info("the database of countries has been read again");
    } catch (const std::runtime_error& failure) {
      log::warn("the earlier database of countries stays in use", {{"cause", failure.what()}});
    }
  }
}

}  // namespace touchline::auth
