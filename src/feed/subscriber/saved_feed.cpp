#include "feed/subscriber/saved_feed.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <system_error>

#include "cluster/data_folder.h"
#include "cluster/map_check.h"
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

/// Empty if there is none.
cluster::cluster_map last_map_set_aside(const std::filesystem::path& folder, const std::string& cluster_id) {
  const std::vector<std::filesystem::path> places = cluster::places_of(folder, cluster_id);
  const std::filesystem::path last = std::ranges::max(places, {}, [](const std::filesystem::path& place) {
    std::error_code absent;
    return std::filesystem::last_write_time(place / saved_feed_file, absent);
  });
  cluster::cluster_map map;
  if (cluster::data_owner owner{cluster_id};
      last != folder && absl::SimpleHexAtoi(last.extension().string().substr(1), &owner.store)) {
    map.ParseFromString(load_feed(last / saved_feed_file, owner).value_or(wire::update()).map());
  }
  return map;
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

cluster::cluster_map with_last_origins(cluster::cluster_map roster, const std::filesystem::path& folder,
                                       const std::string& cluster_id) {
  cluster::cluster_map last = last_map_set_aside(folder, cluster_id);
  cluster::readdress(last, roster);
  for (int site = roster.sites_size(); site < last.sites_size(); ++site) {
    *roster.add_sites() = last.sites(site);
  }
  for (int id = 0; id < last.nodes_size(); ++id) {
    cluster::node_entry& node = *last.mutable_nodes(id);
    node.clear_unstarted();
    if (id == roster.nodes_size()) {
      *roster.add_nodes() = node;  // edges too, since a node's id is its place
    } else if (node.role() == cluster::origin && node.name() == roster.nodes(id).name()) {
      node.set_state(roster.nodes(id).state());  // the new store may have it, though the last had removed it
      *roster.mutable_nodes(id) = node;
    }
  }
  return roster;
}

}  // namespace touchline::feed
