// The path to one peer on one lane: at most one open connection, used both ways, whichever end dialled it.
//
// - No message is written before both hellos, so a connection that loses a race takes none with it.
// - When both ends dial at once, the lower node id's connection wins.
// - A newer call from the peer replaces the open connection: the peer has restarted, or has given up on it.
// - A node that has moved is heard from its former address no more.
// - Slow is not dead. A stalled connection makes its peer `unreachable`, but is kept (max_unacknowledged_ms).
// - A broken link is dialled again until it has been idle for long, so `unreachable` clears by itself. Dials
//   back off, and share the node's budget. A call from the peer needs neither, so it heals the link at once.
// - Messages wait here, by channel, while the connection is backlogged or behind, so that urgent ones can
//   overtake and stale ones can be dropped.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>

#include "rpc/dial_budget.h"
#include "rpc/mesh.h"
#include "rpc/mesh_metrics.h"
#include "rpc/mesh_network.h"
#include "rpc/send_queue.h"

namespace touchline::rpc {

struct foreign_hello {
  std::uint16_t protocol = 0;
  millis at_ms = 0;
};

/// What the links of one node share.
struct mesh_context {
  util::scheduler& owner;
  mesh_options options;
  std::unique_ptr<mesh_network> network;
  std::uint64_t incarnation = 0;
  std::uint64_t hellos_sent = 0;
  std::function<void(node_id from, channel on, std::string_view bytes)> deliver;
  std::array<std::function<void(node_id)>, channels.size()> drain_handlers;  // by rank
  absl::flat_hash_set<node_id> unreachable;
  absl::flat_hash_map<node_id, std::uint64_t> losses;
  absl::flat_hash_map<node_id, foreign_hello> foreign;
  /// A link to the peer has opened.
  std::function<void(node_id)> on_reached;
  dial_budget dials{owner};
  mesh_metrics metrics;
};

class mesh_link final : public mesh_connection::observer {
 public:
  mesh_link(mesh_context& mesh, node_id peer, lane on);
  ~mesh_link() override { leave_dial_queue(); }

  bool send(channel on, std::initializer_list<std::string_view> parts);
  void flush();
  /// The caller names a former address, and is not the process that last answered at the peer's present one.
  [[nodiscard]] bool may_be_old_host(const hello& theirs) const;
  /// Tells such a caller which process it has reached, so that it takes the call back even if this node names
  /// a former address too.
  void call_back(mesh_connection& refused);
  /// The peer has dialled. False if this link would rather keep what it has.
  bool adopt(const std::shared_ptr<mesh_connection>& connection, const hello& theirs,
             const std::string& mesh_key_id);
  /// The peer's other lane has opened, so this one need not wait out its pause.
  void end_backoff();
  /// Says goodbye if the connection is under a mesh key that has been retired. The next call hangs up.
  void close_if_key_is_gone();
  /// Says goodbye if the link has long been idle. True once it can be destroyed.
  bool retire_if_idle();

  [[nodiscard]] bool is_open() const { return open_ != nullptr; }
  [[nodiscard]] std::size_t queued_bytes(channel on) const;
  [[nodiscard]] bool backlogged(channel on) const;
  [[nodiscard]] bool receiving(channel on) const { return open_ && open_->receiving(on); }

 private:
  void on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) override;
  void on_end(mesh_connection& ended, const std::string& cause) override;
  void on_room(mesh_connection& connection) override;

  /// Closes it, with whatever it had yet to deliver either way.
  void abandon(std::shared_ptr<mesh_connection>& connection);
  /// Dials, unless the link is open or is being opened.
  void connect();
  /// Once the budget allows.
  void dial();
  void leave_dial_queue();
  void start_dial();
  void start_handshake(std::shared_ptr<mesh_connection> attempt);
  void wait_for_slow_peer();
  void mark_unreachable(const std::string& cause);
  void mark_reached();
  void send_hello(mesh_connection& to, std::uint8_t kind = hello_kind);
  /// Empty if the two nodes may exchange messages.
  [[nodiscard]] std::string refusal_of(const hello& theirs);
  void establish(std::shared_ptr<mesh_connection> connection, const hello& theirs);
  void fail(const std::string& cause);
  [[nodiscard]] millis backoff_ms() const;

  void write(channel on, std::initializer_list<std::string_view> parts);
  /// It runs for as long as the connection has unacknowledged bytes.
  void watch_pace();
  /// Messages are not worth delivering late. Bulk traffic is, for as long as it moves.
  [[nodiscard]] bool drops_stale() const { return !open_ || lane_ == lane::control || pace_.stalled(); }
  [[nodiscard]] bool may_write() const;
  void hold(millis delay_ms, channel on, std::initializer_list<std::string_view> parts);
  /// Sends the waiting messages that are due and have room, and drops those that are stale.
  void release_waiting();
  void report_if_drained();
  [[nodiscard]] std::size_t total_queued_bytes() const;

  mesh_context& mesh_;
  node_id peer_;
  lane lane_;
  std::unique_ptr<mesh_dialer> dialer_;
  std::shared_ptr<mesh_connection> attempt_;
  std::shared_ptr<mesh_connection> open_;
  std::shared_ptr<mesh_connection> closing_;  // after our goodbye: still read, in case a message crossed it
  std::weak_ptr<mesh_connection> outraced_;   // the peer's call, which waits for `attempt_` to replace it
  std::string attempt_key_id_;
  std::string open_key_id_;
  std::uint64_t dialled_address_ = 0;
  std::uint64_t answered_address_ = 0;      // of the last call that was answered, if only by a refusal
  std::uint64_t answered_incarnation_ = 0;  // likewise
  hello peer_hello_;                        // on the newest connection that opened
  // From the first dial until a connection opens, the link has either this timer or a place in the queue.
  util::timer dial_timer_;
  std::optional<dial_budget::ticket> dial_ticket_;
  bool dialling_ = false;  // with a token
  int failures_ = 0;
  millis last_used_ms_;

  link_pace pace_;
  util::timer pace_timer_;
  send_queue waiting_;
  bool was_congested_ = false;  // since it last drained
  util::timer release_timer_;
};

}  // namespace touchline::rpc
