// One request and its response, from the request's head until the client's host has the last byte. It is what
// a handler and a body's source talk to, and it knows no version of HTTP: see transport.h.
//
// - It outlives its turn on the connection for as long as a piece waits to be reported or may expire. So a
//   transport can have several, and none of them takes the socket for its own.
// - The object is reused but never freed while its server lives, and each use has a new serial number, so a
//   stale response_handle or body_writer is harmless.
// - A source is asked for one piece at a time, and is stopped once unless it ends the body itself.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>
#include <optional>
#include <vector>

#include "http/delivery_watch.h"
#include "http/response_handle.h"
#include "http/transport.h"
#include "io/tcp_info.h"
#include "util/scheduler.h"

namespace touchline::http {

constexpr millis max_sweep_period_ms = 1000;

using exchange_hook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

class exchange final : public responder, public body_writer::target, public exchange_hook {
 public:
  explicit exchange(util::scheduler& clock) : clock_(clock), expiry_timer_(clock) {}

  // For its transport.

  void open(transport& carrier, bool head_only);
  [[nodiscard]] response_handle handle() { return {*this, serial_}; }
  /// No byte of the response lies before this offset of the wire.
  void starts_at(std::uint64_t wire_bytes) { wire_start_ = wire_bytes; }
  /// The stream has been given all that was sent.
  void written();
  /// The stream has sent more.
  void note_progress(const io::stream& stream) { deliveries_.note_progress(stream); }
  /// Call it if wants_to_proceed(), once the socket has taken the last piece.
  void proceed();
  /// Nothing more can be sent. What has been is still followed.
  void cancel();
  /// Reports what has arrived. It costs a system call, unless nothing is being followed.
  void check_delivery();
  /// Call it at least every `max_sweep_period_ms`.
  void sweep(millis now_ms);

  [[nodiscard]] bool unanswered() const { return state_ == state::unanswered; }
  /// It waits for written().
  [[nodiscard]] bool sending() const { return state_ == state::sending; }
  [[nodiscard]] bool wants_to_proceed() const { return state_ == state::draining; }
  /// Nothing more will be sent.
  [[nodiscard]] bool ended() const { return state_ == state::ended; }
  /// Nor is anything left to follow.
  [[nodiscard]] bool finished() const { return ended() && deliveries_.empty(); }
  [[nodiscard]] bool may_expire() const { return deliveries_.expiry_ms() != delivery_watch::never; }
  [[nodiscard]] bool sends_body(const response& start) const;
  [[nodiscard]] traffic_class traffic() const { return traffic_; }
  [[nodiscard]] std::uint32_t viewer() const { return viewer_; }

  // For its handles.

  [[nodiscard]] bool serves(std::uint64_t serial) const override {
    return serial == serial_ && state_ == state::unanswered;
  }
  [[nodiscard]] bool streams(std::uint64_t serial) const override {
    return serial == serial_ && source_ != nullptr;
  }
  [[nodiscard]] millis now_ms() const override { return clock_.now_ms(); }
  [[nodiscard]] millis arrived_ms() override { return arrival().first_bytes_ms(fd(), now_ms()); }
  [[nodiscard]] millis completed_ms() override { return arrival().last_bytes_ms(fd(), now_ms()); }
  [[nodiscard]] millis hello_unread_ms() const override { return arrival().hello_unread_ms(); }
  [[nodiscard]] bool pipelined() const override { return arrival().pipelined(); }
  [[nodiscard]] bool client_gone() const override { return transport_->client_gone(); }
  [[nodiscard]] bool client_seen_to_go() const override { return transport_->client_seen_to_go(); }
  [[nodiscard]] millis probe_client() override;
  void hold_as_standby() override { transport_->hold_as_standby(); }
  void hold_as_long_poll() override { transport_->hold_as_long_poll(); }
  void prefetch() const override;
  void observe(const response_observer& observer) override {
    observer_ = std::make_unique<response_observer>(observer);
  }
  void respond(const response& start) override;
  void write(const body_piece& piece) override;
  void abort() override;

 private:
  friend class exchange_pool;

  enum class state : std::uint8_t {
    unanswered,
    sending,   // a piece is with the transport
    draining,  // it is with the stream, and more is to come
    asked,     // the source owes the next
    ended,
  };

  [[nodiscard]] arrival_tracker& arrival() const { return transport_->arrival(); }
  [[nodiscard]] int fd() const { return transport_->stream().fd(); }
  void follow(const std::function<void()>& on_delivered, const std::function<millis()>& expires_ms);
  [[nodiscard]] bool expires_soon(millis now_ms) const;
  void time_expiry();
  /// Resets the response if a piece of it has expired on its way.
  void enforce_expiry();
  [[nodiscard]] bool has_begun_to_arrive() const;

  util::scheduler& clock_;
  transport* transport_ = nullptr;
  std::span<const std::byte> transport_memory_;
  std::uint64_t serial_ = 0;
  std::uint64_t wire_start_ = 0;
  millis last_copy_due_ms_ = 0;  // 0 until it has expired
  /// From when a piece that was still on its way first came near its expiry. A stalled process can miss that.
  std::optional<io::sending_time> sending_before_;
  std::uint32_t viewer_ = 0;
  traffic_class traffic_ = traffic_class::other;
  state state_ = state::ended;
  bool head_only_ = false;
  bool finish_once_begun_ = false;
  std::unique_ptr<response_observer> observer_;
  std::shared_ptr<body_source> source_;  // until the body ends
  delivery_watch deliveries_;
  util::timer expiry_timer_;
};

using exchange_list = boost::intrusive::list<exchange, boost::intrusive::constant_time_size<false>>;

/// The exchanges of one server.
class exchange_pool {
 public:
  explicit exchange_pool(util::scheduler& clock) : clock_(clock) {}

  exchange& take();
  /// It must have ended. It leaves its list, and forgets what it was following.
  void give_back(exchange& ended);

 private:
  util::scheduler& clock_;
  std::deque<exchange> all_;
  std::vector<exchange*> unused_;
};

}  // namespace touchline::http
