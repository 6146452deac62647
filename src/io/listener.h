// Accepts connections a few at a turn, and outlives running out of descriptors: it keeps one in reserve, so
// that it can still take each caller off the queue and tell it to go elsewhere.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "io/loop.h"
#include "io/poller.h"

namespace touchline::io {

class listener final : public watcher {
 public:
  /// If `out_of_files` is set, the socket must be closed before the call returns.
  using acceptor = std::function<void(unique_fd socket, bool out_of_files)>;

  /// Accepts in that priority class. Throws if it cannot listen.
  listener(loop& owner, util::priority level, const std::string& host_and_port, acceptor on_accept)
      : listener(owner, level, listen_on(host_and_port), std::move(on_accept)) {}
  listener(loop& owner, util::priority level, unique_fd listening, acceptor on_accept);
  ~listener() override;

  [[nodiscard]] int fd() const { return socket_.get(); }
  /// For that long, the kernel ignores new callers while this many wait to be accepted.
  void limit_backlog(int connections, millis for_ms);
  /// For how long it has been accepting callers without coming to the last of them.
  [[nodiscard]] millis backlogged_ms() const;

 private:
  void on_ready(std::uint32_t events) override;
  /// False once there is nobody left to accept.
  bool accept_one();
  bool reject_one();

  const util::scheduler& clock_;
  std::optional<millis> backlogged_since_ms_;
  poller& events_;
  unique_fd socket_;
  unique_fd reserve_;
  acceptor on_accept_;
  util::timer retry_;
  util::timer backlog_limit_;
};

}  // namespace touchline::io
