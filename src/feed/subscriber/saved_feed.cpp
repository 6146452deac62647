#include "feed/subscriber/saved_feed.h"

#include <system_error>

#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::feed {
namespace {

constexpr std::string_view format_line = "touchline feed 1\n";
constexpr std::size_t checksum_bytes = 32;

std::string header_for(const cluster::data_owner& owner, const std::string& body) {
  const std::string store = owner.store == cluster::unnamed_store ? "" : cluster::store_text(owner.store);
  return std::string(format_line) + util::sha256(owner.cluster_id + store + body);
}

prometheus::Counter& errors() {
  return util::counter("touchline_saved_feed_errors_total", "Failures to read or write the saved map.");
}

void report_error(std::string_view event, std::string_view cause) {
  log::warn(event, {{"cause", cause}});
  errors().Increment();
}

}  // namespace

std::optional<wire::update> load_feed(const std::filesystem::path& file, const cluster::data_owner& owner) {
  errors();  // so that the series exists before the first
  try {
    if (!std::filesystem::exists(file)) {
      return std::nullopt;
    }
    const std::string bytes = util::read_file(file);
    const std::string body = bytes.substr(std::min(bytes.size(), format_line.size() + checksum_bytes));
    if (wire::update state; bytes.starts_with(header_for(owner, body)) && state.ParseFromString(body)) {
      return state;
    }
    report_error("the saved map is passed over", "it is damaged, or from another cluster, store or version");
  } catch (const std::system_error& failure) {
    report_error("the saved map is passed over", failure.what());
  }
  return std::nullopt;
}

bool save_feed(const std::filesystem::path& file, const cluster::data_owner& owner,
               const wire::update& state) {
  try {
    const std::string body = state.SerializeAsString();
    util::write_file(file, header_for(owner, body) + body);
    return true;
  } catch (const std::system_error& failure) {
    report_error("the map could not be saved", failure.what());
    return false;
  }
}

}  // namespace touchline::feed
