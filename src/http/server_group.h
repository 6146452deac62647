// The HTTP servers of one process that share a port, each on a loop of its own. The kernel deals new
// connections out among them, and a connection then moves to the server that owns its next request.
// journal/loops.md has the reasons.
//
// - A connection moves only while it has no response open or being followed, so no handle ever crosses loops.
//   Otherwise the request is handled where it is, and that is counted.
// - It takes along its TLS keys, its unread bytes and the times at which they reached this host.
// - The limits on connections, on memory and on the link's rate are for the whole group.
// - Any thread may call these functions. The loops must outlive all of the servers.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "congestion/stated_pace.h"
#include "io/loop.h"
#include "io/socket.h"

namespace touchline::http {

struct server_context;

class server_group : public std::enable_shared_from_this<server_group> {
 public:
  /// Gives the index of the loop that owns a request with that target, or nothing if any will do. Every loop
  /// calls it, and all must get the same answer.
  using router = std::function<std::optional<std::size_t>(std::string_view target)>;

  /// Throws if it cannot listen, as when another group has the port.
  server_group(const std::string& host_and_port, const std::vector<io::loop*>& loops,
               router owner_of = nullptr);

  [[nodiscard]] std::size_t size() const { return members_.size(); }

  // The rest is for the servers.

  /// Counts a connection for as long as it is open, wherever it is.
  class place {
   public:
    place() = default;
    explicit place(server_group& group);

   private:
    struct release {
      void operator()(server_group* /*group*/);
      std::shared_ptr<server_group> kept;
    };
    std::unique_ptr<server_group, release> held_;
  };
  using pinned_counts = absl::flat_hash_map<const std::string*, std::size_t>;

  [[nodiscard]] std::size_t index_of(const io::loop& loop) const;
  /// These two are called on the member's own loop. The first gives its listening socket.
  io::unique_fd join(std::size_t index, server_context& server);
  void leave(std::size_t index);

  [[nodiscard]] std::optional<std::size_t> owner_of(std::string_view target) const {
    return owner_of_(target);
  }
  /// `arrive` runs on that server's loop. If the server has gone it is dropped, with the connection that it
  /// holds.
  void hand_off(std::size_t to, absl::AnyInvocable<void(server_context&)> arrive);
  static void count_served_in_place();

  [[nodiscard]] std::size_t open_connections() const { return open_connections_; }
  /// Replaces the list of buffers that the server pins, and gives how many servers pin each of them.
  pinned_counts note_pinned(std::size_t index, pinned_counts buffers);

  const std::shared_ptr<congestion::stated_pace> pace = std::make_shared<congestion::stated_pace>();
  // Each is the sum of the servers' own.
  std::atomic<std::size_t> buffered_bytes = 0;
  std::atomic<std::size_t> pinned_bytes = 0;

 private:
  struct member {
    io::loop* loop = nullptr;
    io::unique_fd socket;              // until its server takes it
    server_context* server = nullptr;  // read and written on that loop alone
    pinned_counts pinned;              // under `mutex_`
  };

  std::vector<member> members_;
  router owner_of_;
  std::atomic<std::size_t> open_connections_ = 0;
  std::mutex mutex_;
};

}  // namespace touchline::http
