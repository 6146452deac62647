#include "http/accepted_connection.h"

namespace touchline::http {

accepted_connection::accepted_connection(server_context& server)
    : server_(server), stream_(server.owner.client_poller(), *this) {}

std::optional<millis> accepted_connection::seen_to_come_ms() const {
  // Two looks at the sockets that are this close together date a GET well enough.
  constexpr millis max_dating_error_ms = 50;
  return readable_by_ms() - ready_after_ms() <= max_dating_error_ms ? std::optional(readable_by_ms())
                                                                    : std::nullopt;
}

bool accepted_connection::seen_to_close() const {
  return hang_up_waits() || stream_.hung_up() || stream_.ended();
}

bool accepted_connection::account_for(std::size_t held_bytes, bool blocked) {
  server_.blocked_connections += (blocked ? 1 : 0) - (std::exchange(blocked_, blocked) ? 1 : 0);
  const std::size_t held_before = std::exchange(accounted_bytes_, held_bytes);
  if (held_bytes == held_before) {  // as nearly always, which spares the count that all loops share
    return true;
  }
  server_.buffered_bytes += held_bytes - held_before;
  const std::size_t group_bytes = server_.group->buffered_bytes += held_bytes - held_before;
  return held_bytes < held_before || !server_.exceeds_memory(server_.buffered_bytes, group_bytes);
}

void accepted_connection::for_each_shared(io::buffer_visitor visit) const {
  if (blocked_) {
    stream_.for_each_shared(visit);
  }
}

millis accepted_connection::unread_ms(millis running_ms) {
  // Less may be only the frames that keep an HTTP/2 connection alive.
  constexpr std::uint64_t some_bytes = 16 << 10;
  constexpr millis longest_sweep_ms = 2000;
  const std::uint64_t bytes = io::progress_of(stream_.fd()).value_or(io::tcp_progress{}).acknowledged_bytes;
  if (running_ms - std::exchange(taken_.asked_ms, running_ms) > longest_sweep_ms || bytes < taken_.bytes ||
      bytes >= taken_.bytes + some_bytes) {
    taken_.bytes = bytes;
    taken_.since_ms = running_ms;
  }
  return running_ms - taken_.since_ms;
}

void accepted_connection::set_standby(bool is_standby) {
  standby_hook::unlink();
  if (is_standby) {
    server_.standbys.push_back(*this);
  }
}

void accepted_connection::offer_session_ticket() {
  if (!server_.owner.client_poller().first_queued_ms(util::priority::handshakes)) {
    stream_.queue_session_ticket();
  }
}

void accepted_connection::cap_pace(std::optional<double> bytes_per_ms) {
  if (std::exchange(pace_capped_, bytes_per_ms.has_value()) || bytes_per_ms) {
    io::cap_pace(stream_.fd(), bytes_per_ms);
  }
}

std::optional<io::tcp_progress> accepted_connection::progress(std::uint64_t serial) const {
  return !stream_.is_open() || serial <= forgotten_writes_ ? std::nullopt : io::progress_of(stream_.fd());
}

}  // namespace touchline::http
