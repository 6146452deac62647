// What a client's connection has in any version of HTTP: its socket, its share of the server's limits, and
// its dealings with the send window.
//
// The object is reused but never freed while its server lives.
#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <string>
#include <vector>

#include "http/exchange.h"
#include "http/http_server.h"
#include "http/read_gatherer.h"
#include "http/server_group.h"
#include "io/stream.h"

namespace touchline::http {

class http2_connection;
class server_connection;
struct server_context;

/// A client that sends or reads a body at less than 64 KB a second runs out of time in the end.
constexpr millis time_earned_ms(std::size_t bytes) {
  return static_cast<millis>(bytes / 64);
}

/// Puts a connection in the list of those that clients only keep in reserve.
using standby_hook =
    boost::intrusive::list_base_hook<boost::intrusive::tag<struct standby_tag>,
                                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

class accepted_connection : public io::watcher,
                            public standby_hook,
                            protected congestion::send_window::connection {
 public:
  explicit accepted_connection(server_context& server);

  /// Applies the time limits.
  virtual void sweep(millis now_ms, millis running_ms) = 0;
  /// Closes a standby at once.
  virtual void give_up_place() = 0;
  virtual void reset() = 0;
  /// Of its unsent responses.
  virtual void for_each_shared(io::buffer_visitor visit) const;
  /// For how long its client has taken next to nothing, going by calls that are a sweep apart.
  millis unread_ms(millis running_ms);

 private:
  friend class server_connection;
  friend class http2_connection;

  /// What passes from one object to the next, when a connection changes its version of HTTP or its server.
  struct parcel {
    io::stream::detached stream;
    server_group::place place;
    io::ip_address peer;
    millis input_after_ms = 0;
    std::optional<millis> input_seen_ms;
    bool read_promptly = false;
  };

  parcel pack();
  void unpack(parcel moved);
  [[nodiscard]] millis now_ms() const;
  /// When the input that the loop has just reported came, if the loop was watching.
  [[nodiscard]] std::optional<millis> seen_to_come_ms() const;
  [[nodiscard]] bool seen_to_close() const;
  [[nodiscard]] util::priority reading_level() const {
    return read_promptly_ ? util::priority::prompt_reads : util::priority::reads;
  }
  void set_standby(bool is_standby);
  /// Nobody needs a ticket at once, so while handshakes wait it is left for a later request.
  void offer_session_ticket();
  /// False if the server's buffers are full and this connection has just added to them.
  bool account_for(std::size_t held_bytes, bool blocked);
  [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t serial) const override;
  void cap_pace(std::optional<double> bytes_per_ms) override;

  server_context& server_;
  io::stream stream_;
  server_group::place place_;
  io::ip_address peer_;
  std::uint64_t writes_ = 0;             // numbers them for the send window
  std::uint64_t forgotten_writes_ = 0;   // the socket's progress says nothing of those up to this one
  millis input_after_ms_ = 0;            // what is read now came no earlier than this
  std::optional<millis> input_seen_ms_;  // and at about this time, if the loop was watching
  std::size_t accounted_bytes_ = 0;
  struct {
    std::uint64_t bytes = 0;
    millis since_ms = 0;
    millis asked_ms = 0;
  } taken_;
  bool blocked_ = false;
  bool pace_capped_ = false;
  bool read_promptly_ = false;
};

/// What the connections of one server share.
struct server_context {
  /// A server that is within its own share of the group's memory never pays for what the others hold.
  [[nodiscard]] bool exceeds_memory(std::size_t own_bytes, std::size_t group_bytes) const {
    return group_bytes > options.max_buffered_bytes && own_bytes > options.max_buffered_bytes / group->size();
  }

  io::loop& owner;
  http_server_options options;
  http_server::handler on_request;
  http_server::head_handler on_head;
  http_server::refusal_handler on_refusal;
  http_server::body_limiter body_limit;
  std::shared_ptr<server_group> group =
      options.group ? options.group : std::make_shared<server_group>(options.listen, std::vector{&owner});
  std::size_t index = group->index_of(owner);
  congestion::send_window window{owner, options.burst_mbit_s, group->pace};
  read_gatherer gatherer{owner};
  exchange_pool exchanges{owner};
  std::string date_line;
  std::vector<std::unique_ptr<accepted_connection>> connections;  // of both versions, open or not
  std::vector<server_connection*> unused;
  std::vector<http2_connection*> unused_http2;
  boost::intrusive::list<accepted_connection, boost::intrusive::base_hook<standby_hook>,
                         boost::intrusive::constant_time_size<false>>
      standbys;  // newest last
  std::size_t blocked_connections = 0;
  std::size_t buffered_bytes = 0;
  std::size_t pinned_bytes = 0;  // at the last sweep
};

/// One of that kind that is not open.
template <class Connection>
Connection& take_unused(server_context& server, std::vector<Connection*>& unused) {
  if (unused.empty()) {
    auto made = std::make_unique<Connection>(server);
    unused.push_back(made.get());
    server.connections.push_back(std::move(made));
  }
  Connection& newest = *unused.back();
  unused.pop_back();
  return newest;
}

inline millis accepted_connection::now_ms() const {
  return server_.owner.now_ms();
}

}  // namespace touchline::http
