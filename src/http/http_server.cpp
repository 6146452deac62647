#include "http/http_server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <deque>

#include "http/server_connection.h"
#include "io/listener.h"
#include "util/metrics.h"
#include "util/prefetch.h"

namespace touchline::http {
namespace {

constexpr millis blocked_memory_ms = 1000;
constexpr millis longest_sweep_period_ms = 1000;

std::optional<io::tls_server> tls_for(const http_server_options& options) {
  if (options.certificate_file.empty() != options.key_file.empty()) {
    throw std::invalid_argument("HTTPS needs both a certificate file and a key file: give both or neither");
  }
  if (options.certificate_file.empty()) {
    return std::nullopt;
  }
  return io::tls_server(options.certificate_file, options.key_file);
}

millis sweep_period_ms(const http_server_options& options) {
  return std::min({longest_sweep_period_ms, options.idle_timeout_ms, options.request_timeout_ms,
                   options.hold_timeout_ms, options.write_timeout_ms});
}

}  // namespace

struct http_server::state {
  state(io::loop& owner, http_server_options options, handler on_request)
      : commons{.owner = owner, .options = std::move(options), .on_request = std::move(on_request)},
        tls(tls_for(commons.options)),
        // Queued with the requests, so that connections are accepted no faster than they are served.
        door(owner, owner.background(), commons.options.listen,
             [this](io::unique_fd socket, bool out_of_files) { admit(std::move(socket), out_of_files); }),
        sweeper(owner),
        deferral(owner) {
    if (commons.options.write_threads > 1) {
      commons.writers = &writers.emplace(owner, commons.options.write_threads);
    }
    // Accepted sockets inherit this: the kernel too lets go of what a client does not take.
    io::set_option(door.fd(), IPPROTO_TCP, TCP_USER_TIMEOUT,
                   static_cast<int>(commons.options.write_timeout_ms) * 2);
    sweeper.every(sweep_period_ms(commons.options), [this] { sweep(); });
  }

  [[nodiscard]] std::size_t open_connections() const { return connections.size() - commons.unused.size(); }

  void admit(io::unique_fd socket, bool out_of_files) {
    if (out_of_files || open_connections() >= commons.options.max_connections) {
      turn_away(socket);
      return;
    }
    if (commons.unused.empty()) {
      commons.unused.push_back(&connections.emplace_back(commons));
    }
    commons.unused.back()->open(std::move(socket), tls ? tls->accept() : nullptr);
    commons.unused.pop_back();
  }

  void turn_away(const io::unique_fd& socket) const {
    count_refusal(refusal::out_of_connections);
    if (!tls) {
      const std::string answer = refusal_answer(refusal::out_of_connections, commons.options);
      const std::span<char> discarded = commons.owner.read_buffer();
      recv(socket.get(), discarded.data(), discarded.size(), 0);
      send(socket.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
    }
  }

  /// One pass over the connections costs less than a timer for each request.
  void sweep() {
    const millis now_ms = commons.owner.now_ms();
    for (server_connection& connection : connections) {
      connection.enforce_deadline(now_ms);
    }
    connections_gauge.Set(static_cast<double>(open_connections()));
    buffered_gauge.Set(static_cast<double>(commons.buffered_bytes));
    if (tls) {
      tls->reload_if_changed();
    }
  }

  void resume_reading() {
    deferral.stop();
    commons.reading_deferred = false;
    commons.owner.mute_background(false);
    for (server_connection* connection : commons.deferred) {
      connection->resume_reading();
    }
    commons.deferred.clear();
  }

  server_context commons;
  std::optional<io::tls_server> tls;
  std::deque<server_connection> connections;
  std::optional<write_threads> writers;  // after the connections, so that it stops before they go
  io::listener door;
  util::timer sweeper;
  util::timer deferral;
  prometheus::Gauge& connections_gauge = util::gauge("touchline_http_connections", "Open HTTP connections.");
  prometheus::Gauge& buffered_gauge =
      util::gauge("touchline_http_buffered_bytes", "Memory held by unfinished requests and unsent answers.");
};

http_server::http_server(io::loop& owner, http_server_options options, handler on_request)
    : state_(std::make_unique<state>(owner, std::move(options), std::move(on_request))) {}

http_server::~http_server() {
  state_->commons.owner.mute_background(false);
}

void http_server::defer_reading(millis for_ms) {
  if (for_ms <= 0) {
    state_->resume_reading();
    return;
  }
  server_context& commons = state_->commons;
  commons.reading_deferred = true;
  // Being woken for each request only to put it aside is costly, but answers too large for one write need it.
  commons.owner.mute_background(commons.owner.now_ms() - commons.last_blocked_ms > blocked_memory_ms);
  state_->deferral.once(for_ms, [this] { state_->resume_reading(); });
}

bool http_server::saturated() const {
  const server_context& commons = state_->commons;
  return (commons.writers != nullptr && commons.writers->saturated()) ||
         (commons.link.limited() && commons.link.ahead_of_link(commons.owner.now_ms()));
}

std::uint16_t http_server::port() const {
  return io::local_address(state_->door.fd()).port();
}

bool response_handle::open() const {
  return connection_ != nullptr && connection_->holds(serial_);
}

void response_handle::prefetch() const {
  if (connection_ != nullptr) {
    util::prefetch(*connection_);
  }
}

millis response_handle::age_ms() const {
  constexpr millis longest_kernel_tick_ms = 10;
  return open() ? std::max<millis>(connection_->ms_since_input() - longest_kernel_tick_ms, 0) : 0;
}

bool response_handle::drop_if_abandoned() const {
  // Some clients close their sending side straight after a request, and still read the answer. This is longer
  // than reading is ever deferred, and shorter than a player's patience.
  constexpr millis half_closers_patience_ms = 450;
  if (!open() || !connection_->hung_up() || age_ms() < half_closers_patience_ms) {
    return false;
  }
  connection_->drop();
  return true;
}

void response_handle::respond(const response& answer) const {
  if (open()) {
    connection_->respond(answer);
  }
}

void response_handle::json(int status, std::string_view body, std::string_view headers) const {
  respond({.status = status, .content_type = "application/json", .headers = headers, .body = body});
}

void response_handle::problem(int status, std::string_view detail, std::string_view headers,
                              std::optional<std::uint64_t> expected) const {
  respond({.status = status,
           .content_type = problem_type,
           .headers = headers,
           .body = problem_body(status, detail, expected)});
}

}  // namespace touchline::http
