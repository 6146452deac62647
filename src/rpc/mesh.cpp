#include "rpc/mesh.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <deque>

#include "io/listener.h"
#include "rpc/mesh_link.h"
#include "util/bytes.h"

namespace touchline::rpc {
namespace {

constexpr millis sweep_period_ms = 1000;

constexpr std::size_t max_callers = 1024;

lane lane_of(channel on) {
  switch (on) {
    case channel::feed_bulk:
    case channel::ledger_bulk:
    case channel::assembly_bulk:
    case channel::origin_bulk:
    case channel::map_bulk:
      return lane::bulk;
    default:
      return lane::control;
  }
}

class mesh final : public transport, public mesh_connection::observer {
 public:
  mesh(io::loop& owner, const mesh_options& options)
      : door_(owner, util::priority::peers, options.listen,
              [this](io::unique_fd socket, bool out_of_files) {
                answer_call(std::move(socket), out_of_files);
              }),
        commons_{.owner = owner,
                 .options = options,
                 .tls = io::tls_cluster(options.key),
                 .source_host = io::local_address(door_.fd()).host(),
                 .incarnation = util::random_u64(),
                 .deliver = std::bind_front(&mesh::deliver, this)},
        sweeper_(owner) {
    sweeper_.every(sweep_period_ms, [this] { sweep(); });
  }
  ~mesh() override { flush(); }

  void send(node_id to, channel on, std::string_view bytes) override { send_parts(to, on, {bytes}); }

  void send_parts(node_id to, channel on, std::initializer_list<std::string_view> parts) override {
    link_to(to, lane_of(on)).send(on, parts);
  }

  void flush() override {
    for (auto& [key, link] : links_) {
      link.flush();
    }
  }

  void listen(channel on, receiver handler) override {
    receivers_.at(static_cast<std::size_t>(on)) = std::move(handler);
  }

  [[nodiscard]] bool unreachable(node_id peer) const override { return commons_.unreachable.contains(peer); }

  [[nodiscard]] std::size_t queued_bytes(node_id peer, channel on) const override {
    const auto found = links_.find({peer, lane_of(on)});
    return found == links_.end() ? 0 : found->second.queued_bytes();
  }

 private:
  /// Someone who has connected, and belongs to no link.
  struct caller {
    std::shared_ptr<mesh_connection> connection;
    millis since_ms = 0;
    bool has_key = false;
  };

  mesh_link& link_to(node_id peer, lane on) {
    return links_.try_emplace({peer, on}, commons_, peer, on).first->second;
  }

  void deliver(node_id from, channel on, std::string_view bytes) {
    const auto slot = static_cast<std::size_t>(on);
    if (slot < receivers_.size() && receivers_[slot]) {
      commons_.metrics.received(on, bytes.size());
      receivers_[slot](from, bytes);
    }
  }

  void answer_call(io::unique_fd socket, bool out_of_files) {
    if (out_of_files) {
      mesh_metrics::stranger_refused("this process has run out of files");
      return;
    }
    if (callers_.size() >= max_callers) {
      dismiss(callers_.begin(), "too many callers at once");
    }
    callers_.push_back(
        {std::make_shared<mesh_connection>(commons_.owner, std::move(socket), commons_.tls.accept(), *this),
         commons_.owner.now_ms()});
  }

  std::deque<caller>::iterator caller_on(const mesh_connection& connection) {
    return std::ranges::find(callers_, &connection, [](const caller& each) { return each.connection.get(); });
  }

  void dismiss(const std::deque<caller>::iterator& gone, const std::string& cause) {
    if (!gone->has_key) {
      mesh_metrics::stranger_refused(cause);
    }
    gone->connection->close();
    callers_.erase(gone);
  }

  void on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) override {
    const auto calling = caller_on(from);
    const auto said = hello::parse(kind, bytes, commons_.options.self);
    if (!said) {
      dismiss(calling, "wrong hello");
    } else if (link_to(said->from, said->on).adopt(calling->connection, *said)) {
      callers_.erase(calling);
    } else {
      calling->has_key = true;  // it hangs up once our own call reaches it
    }
  }

  void on_end(mesh_connection& ended, const std::string& cause) override { dismiss(caller_on(ended), cause); }

  void sweep() {
    while (!callers_.empty() &&
           commons_.owner.now_ms() - callers_.front().since_ms > commons_.options.handshake_timeout_ms) {
      dismiss(callers_.begin(), "no hello in time");
    }
    std::size_t open = 0;
    for (auto next = links_.begin(); next != links_.end();) {
      const auto link = next++;
      open += link->second.is_open() ? 1 : 0;
      if (link->second.retire_if_idle()) {
        links_.erase(link);
      }
    }
    mesh_metrics::set_open_links(open);
  }

  io::listener door_;
  mesh_context commons_;
  std::array<receiver, channel_slots> receivers_;
  absl::node_hash_map<std::pair<node_id, lane>, mesh_link> links_;
  std::deque<caller> callers_;  // oldest first
  util::timer sweeper_;
};

}  // namespace

std::unique_ptr<transport> make_mesh(io::loop& owner, const mesh_options& options) {
  return std::make_unique<mesh>(owner, options);
}

}  // namespace touchline::rpc
