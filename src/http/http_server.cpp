#include "http/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "http/pinned_buffers.h"
#include "http/proxied_callers.h"
#include "http/server_connection.h"
#include "io/alpn.h"
#include "io/listener.h"
#include "io/syn_filter.h"
#include "util/assert.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

/// What a slow reader may hold of the kernel's memory, beyond what is in flight. Most segments fit.
constexpr int max_unsent_kernel_bytes = 1 << 20;

std::optional<io::tls_server> tls_for(const http_server_options& options) {
  if (options.certificate_file.empty() != options.key_file.empty()) {
    throw std::invalid_argument("HTTPS needs both a certificate file and a key file: give both or neither");
  }
  if (options.certificate_file.empty()) {
    return std::nullopt;
  }
  return std::make_optional<io::tls_server>(options.certificate_file, options.key_file,
                                            options.ticket_secrets, options.certificate_use);
}

millis sweep_period_ms(const http_server_options& options) {
  return std::min({max_sweep_period_ms, options.idle_timeout_ms, options.request_timeout_ms,
                   options.hold_timeout_ms, options.write_timeout_ms});
}

}  // namespace

struct http_server::state {
  state(io::loop& owner, http_server_options options, handler on_request)
      : context{.owner = owner, .options = std::move(options), .on_request = std::move(on_request)},
        tls(tls_for(context.options)),
        // After the clients that it has: or those who give up and dial again would crowd them out too.
        listener(owner, util::priority::handshakes, context.group->join(context.index, context),
                 [this](io::unique_fd socket, bool out_of_files) { admit(std::move(socket), out_of_files); }),
        proxied(owner, context.options.request_timeout_ms, std::bind_front(&state::open, this)),
        sweeper(owner),
        deferral(owner) {
    // Accepted sockets inherit these. With the first, the kernel too lets go of what a client does not take.
    io::set_option(listener.fd(), IPPROTO_TCP, TCP_USER_TIMEOUT,
                   static_cast<int>(context.options.write_timeout_ms) * 2);
    io::set_option(listener.fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_kernel_bytes);
    if (tls) {  // the ServerHello carries the acknowledgement of the ClientHello, which saves a packet
      io::set_option(listener.fd(), IPPROTO_TCP, TCP_QUICKACK, 0);
    }
    register_refusal_metrics();
    update_date();
    sweeper.every(sweep_period_ms(context.options), [this] { sweep(); });
  }

  state(const state&) = delete;
  state& operator=(const state&) = delete;
  ~state() {
    context.group->buffered_bytes -= context.buffered_bytes;
    context.group->pinned_bytes -= context.pinned_bytes;
    context.group->leave(context.index);
  }

  void admit(io::unique_fd socket, bool out_of_files) {
    ++accepted;
    if (out_of_files ||
        context.group->open_connections() + proxied.size() >= context.options.max_connections) {
      if (context.standbys.empty()) {
        reject(socket);
        return;
      }
      // The newest, whose player will be the longest in asking again.
      context.standbys.back().give_up_place();
    }
    const io::ip_address peer = io::ip_address::of_peer(socket.get());
    if (io::is_among(peer, context.options.proxy_protocol_from)) {
      proxied.add(std::move(socket), listener.ready_after_ms(), peer);
    } else {
      open(std::move(socket), listener.ready_after_ms(), peer);
    }
  }

  void open(io::unique_fd socket, millis connected_after_ms, const io::ip_address& peer) {
    server_connection::unused_of(context).open(std::move(socket), new_session(), connected_after_ms, peer);
  }

  io::tls_session new_session() {
    io::tls_session session = tls ? tls->accept() : nullptr;
    if (session && context.options.http2) {
      io::offer_http2(session.get());
    }
    return session;
  }

  void reject(const io::unique_fd& socket) const {
    count_refusal(refusal::out_of_connections);
    if (!tls) {
      const std::string whole =
          refusal_response(refusal::out_of_connections, context.options.max_body_bytes, context.date_line);
      const std::span<char> discarded = context.owner.read_buffer();
      recv(socket.get(), discarded.data(), discarded.size(), 0);
      send(socket.get(), whole.data(), whole.size(), MSG_NOSIGNAL);
    }
  }

  void update_date() {
    const std::optional<millis> given_ms = context.options.time_ms ? context.options.time_ms() : std::nullopt;
    context.date_line = format_date_line(given_ms.value_or(context.owner.wall_ms()));
  }

  /// Resets the connections that pin most, until the rest fit. A buffer becomes
  /// pinned when a cache drops it, long after it was written, so no write could be refused instead.
  void limit_pinned_buffers(const pinned_buffers& census) {
    server_group& group = *context.group;
    const std::vector<pinned_buffers::holder> holders =
        census.holders(group.note_pinned(context.index, census.pinned()));
    std::size_t total = 0;
    for (const pinned_buffers::holder& each : holders) {
      total += each.bytes;
    }
    const std::size_t elsewhere = group.pinned_bytes - context.pinned_bytes;
    // Handlers hold answers back well before the limit, so clients that read nothing keep others waiting.
    const bool is_short = context.exceeds_memory(2 * total, 2 * (total + elsewhere));
    for (const auto& [connection, bytes] : holders) {
      const bool over =
          context.exceeds_memory(context.buffered_bytes + total, group.buffered_bytes + total + elsewhere);
      if (over || (is_short && connection->unread_ms(context.owner.running_ms()) >=
                                   context.options.write_timeout_ms / 8)) {
        count_refusal(over ? refusal::out_of_buffers : refusal::slow_reader);
        connection->reset();
        total -= bytes;
      }
    }
    group.pinned_bytes += total - std::exchange(context.pinned_bytes, total);
  }

  /// One pass over the connections costs less than a timer for each request.
  void sweep() {
    update_date();
    const millis now_ms = context.owner.now_ms();
    const millis running_ms = context.owner.running_ms();
    for (const auto& each : context.connections) {
      each->sweep(now_ms, running_ms);
    }
    pinned_buffers census;
    if (context.blocked_connections > 0) {
      for (const auto& each : context.connections) {
        each->for_each_shared([&](const shared_bytes& buffer) { census.add(*each, buffer); });
      }
    }
    limit_pinned_buffers(census);
    proxied.sweep();
    const congestion::download_stats drained = context.window.downloads();
    connections_gauge.Set(static_cast<double>(context.group->open_connections()));
    buffered_gauge.Set(static_cast<double>(context.buffered_bytes + context.pinned_bytes));
    unsent_gauge.Set(static_cast<double>(drained.unacknowledged_bytes));
    window_gauge.Set(context.window.window_bytes());
    drain_gauge.Set(static_cast<double>(drained.median_ms) / 1000);
    if (tls) {
      tls->reload_if_changed();
    }
  }

  void resume_reading() {
    deferral.stop();
    context.owner.pause({});
    context.owner.mute_clients(false);
  }

  server_context context;
  std::optional<io::tls_server> tls;
  io::listener listener;
  proxied_callers proxied;
  std::uint64_t accepted = 0;
  util::timer sweeper;
  util::timer deferral;
  prometheus::Gauge& connections_gauge = util::gauge("touchline_http_connections", "Open HTTP connections.");
  prometheus::Gauge& buffered_gauge = util::summed_gauge(
      "touchline_http_buffered_bytes", "Memory held by unfinished requests and unsent responses.");
  prometheus::Gauge& unsent_gauge = util::summed_gauge(
      "touchline_http_unsent_bytes", "Bytes of responses that clients have not acknowledged yet.");
  prometheus::Gauge& window_gauge = util::summed_gauge(
      "touchline_http_window_bytes", "Bytes of responses that may be on their way through the link.");
  prometheus::Gauge& drain_gauge =
      util::highest_gauge("touchline_http_drain_seconds",
                          "The median time from writing a segment until its client has all of it.");
};

http_server::http_server(io::loop& owner, http_server_options options, handler on_request)
    : state_(std::make_unique<state>(owner, std::move(options), std::move(on_request))) {}

http_server::~http_server() {
  state_->resume_reading();
}

void http_server::on_head(head_handler screen) {
  TOUCHLINE_ASSERT(!state_->context.options.http2);
  state_->context.on_head = std::move(screen);
}

void http_server::limit_bodies(body_limiter limit_of) {
  state_->context.body_limit = std::move(limit_of);
}

void http_server::on_refusal(refusal_handler observer) {
  state_->context.on_refusal = std::move(observer);
}

void http_server::defer_reading(millis for_ms, deferred which) {
  if (for_ms <= 0) {
    state_->resume_reading();
    return;
  }
  server_context& context = state_->context;
  const bool all = which == deferred::all;
  context.owner.pause(util::priority_set()
                          .set(index_of(util::priority::prompt_reads), all)
                          .set(index_of(util::priority::reads))
                          .set(index_of(util::priority::handshakes), all));
  // Being woken for each request only to queue it is costly, but responses too large for one write need it.
  context.owner.mute_clients(all && context.blocked_connections == 0);
  state_->deferral.once(for_ms, [this] { state_->resume_reading(); });
}

void http_server::let_in(double share) {
  io::let_in(state_->listener.fd(), share);
}

std::uint64_t http_server::callers_ignored() const {
  return io::callers_ignored(state_->listener.fd());
}

void http_server::limit_backlog(int connections, millis for_ms) {
  state_->listener.limit_backlog(connections, for_ms);
}

congestion::send_window& http_server::window() {
  return state_->context.window;
}

std::uint64_t http_server::connections_accepted() const {
  return state_->accepted;
}

millis http_server::accept_wait_ms() const {
  // Accepting is cheap, so a crowd waits mostly for its hellos to be answered.
  return std::max(state_->listener.backlogged_ms(), state_->context.owner.lag_ms(util::priority::handshakes));
}

std::uint16_t http_server::port() const {
  return io::local_address(state_->listener.fd()).port();
}

}  // namespace touchline::http
