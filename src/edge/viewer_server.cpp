#include "edge/viewer_server.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "io/network_card.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_body_bytes = std::size_t{64} << 10;
constexpr std::uint64_t files_for_peers_and_disk = 400;
/// Its pollers, its listening socket and the like.
constexpr std::uint64_t files_for_each_further_loop = 8;

/// The limits are those of all the loops together.
http::http_server_options server_options(const cluster::node_settings& settings, const mirror& known,
                                         std::shared_ptr<http::server_group> group) {
  const std::uint64_t other_files =
      files_for_peers_and_disk + (files_for_each_further_loop * (group->size() - 1));
  return {.group = std::move(group),
          .max_connections = file_limit() - std::min(other_files, file_limit() / 2),
          .max_body_bytes = max_body_bytes,
          .burst_mbit_s = settings.burst_mbit_s,
          .certificate_file = settings.certificate_file,
          .key_file = settings.key_file,
          .certificate_use = {settings.public_host, settings.ca_file},
          .ticket_secrets = [&known] { return known.secrets().session_keys; },
          .proxy_protocol_from = io::parse_networks(settings.geo.proxy_protocol_from),
          .time_ms = [&known] { return known.time().now_ms(); },
          .http2 = true};
}

link_rates rates_of(const cluster::node_settings& settings) {
  const std::string host =
      io::split_endpoint(settings.roster.nodes(static_cast<int>(settings.self)).peer_address()).host;
  return {.own_mbit_s = settings.link_mbit_s,
          .site_mbit_s = settings.site_link_mbit_s,
          .card_mbit_s = io::card_mbit_s(host).value_or(0) / settings.edges_on_host};
}

std::string withdrawals_file(loop_index place) {
  return place.index == 0 ? "withdrawals" : fmt::format("withdrawals-{}", place.index);
}

}  // namespace

std::uint64_t file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

viewer_server::viewer_server(const control_parts& control, loop_index place, io::loop& events,
                             std::shared_ptr<http::server_group> group)
    : rates_(rates_of(control.settings)),
      stolen_time_reader_(events),
      mirror_(events, events, control.mirrors),
      server_(events, server_options(control.settings, mirror_, std::move(group)),
              [this](const http::request& request, http::response_handle reply) {
                viewers_.handle(request, reply);
              }),
      viewers_(control, place, events, events, mirror_, *this),
      withdrawals_(events, control.settings.data_dir / withdrawals_file(place),
                   viewers_.core().context().renditions) {
  stolen_time_reader_.every(segment_period_ms, [this] { window().set_stolen_share(stolen_.take_share()); });
  viewers_.reach_ad_servers_by(ads::getter_on(events));
}

}  // namespace touchline::edge
