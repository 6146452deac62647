#include "rpc/mesh.h"

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <deque>

#include "rpc/mesh_link.h"
#include "util/bytes.h"

namespace touchline::rpc {
namespace {

constexpr millis sweep_period_ms = 1000;
/// Longer than the pause between a peer's dials.
constexpr millis foreign_memory_ms = 20'000;

constexpr std::size_t max_inbound = 1024;
constexpr std::size_t max_shared_bulk_bytes = std::size_t{96} << 10;

class mesh final : public transport, public mesh_connection::observer {
 public:
  mesh(util::scheduler& owner, std::unique_ptr<mesh_network> network, const mesh_options& options)
      : context_{.owner = owner,
                 .options = options,
                 .network = std::move(network),
                 .incarnation = util::random_u64(),
                 .deliver = std::bind_front(&mesh::deliver, this),
                 .on_reached = std::bind_front(&mesh::end_backoffs, this)},
        sweeper_(owner) {
    context_.network->listen(std::bind_front(&mesh::accept, this));
    sweeper_.every(sweep_period_ms, [this] { sweep(); });
  }
  ~mesh() override { flush(); }

  bool send(node_id to, channel on, std::string_view bytes) override { return send_parts(to, on, {bytes}); }

  bool send_parts(node_id to, channel on, std::initializer_list<std::string_view> parts) override {
    return context_.options.admits(to) && link_to(to, lane_for(to, on, total_size(parts))).send(on, parts);
  }

  void flush() override {
    for (auto& [key, link] : links_) {
      link.flush();
    }
  }

  void listen(channel on, receiver handler) override { receivers_.at(rank_of(on)) = std::move(handler); }

  void on_drained(channel on, std::function<void(node_id)> handler) override {
    context_.drain_handlers.at(rank_of(on)) = std::move(handler);
  }

  [[nodiscard]] bool unreachable(node_id peer) const override {
    return context_.unreachable.contains(peer) || !context_.options.admits(peer);
  }

  [[nodiscard]] std::size_t queued_bytes(node_id peer, channel on) const override {
    const auto found = links_.find({peer, lane_of(on)});
    return found == links_.end() ? 0 : found->second.queued_bytes(on);
  }

  [[nodiscard]] bool backlogged(node_id peer, channel on) const override {
    const auto found = links_.find({peer, lane_of(on)});
    return found != links_.end() && found->second.backlogged(on);
  }

  [[nodiscard]] bool receiving(channel on) const override {
    return std::ranges::any_of(links_, [on](const auto& entry) { return entry.second.receiving(on); });
  }

  [[nodiscard]] bool receiving_from(node_id peer, channel on) const override {
    const auto found = links_.find({peer, lane_of(on)});
    return found != links_.end() && found->second.receiving(on);
  }

  [[nodiscard]] std::uint64_t losses(node_id peer) const override {
    const auto found = context_.losses.find(peer);
    return found == context_.losses.end() ? 0 : found->second;
  }

  [[nodiscard]] peer_protocols foreign_peers() const override {
    peer_protocols all;
    for (const auto& [peer, heard] : context_.foreign) {
      all[peer] = heard.protocol;
    }
    return all;
  }

 private:
  /// An accepted connection that belongs to no link yet.
  struct inbound {
    std::shared_ptr<mesh_connection> connection;
    millis since_ms = 0;
    std::shared_ptr<link_identity> identity;  // proved, once a frame has come
    bool has_key = false;
  };

  mesh_link& link_to(node_id peer, lane on) {
    return links_.try_emplace({peer, on}, context_, peer, on).first->second;
  }

  void end_backoffs(node_id peer) {
    for (const lane on : {lane::control, lane::bulk}) {
      if (const auto found = links_.find({peer, on}); found != links_.end()) {
        found->second.end_backoff();
      }
    }
  }

  /// A little bulk traffic holds nothing up, so it shares the control lane's connection and its packets.
  /// Repairs never do: they grow when a link is bad, and would then stand in front of the leases.
  [[nodiscard]] lane lane_for(node_id peer, channel on, std::size_t bytes) const {
    if (lane_of(on) == lane::control || on == channel::sessions_bulk || links_.contains({peer, lane::bulk})) {
      return lane_of(on);
    }
    const auto control = links_.find({peer, lane::control});
    const bool fits = control != links_.end() && control->second.is_open() &&
                      control->second.queued_bytes(on) + bytes <= max_shared_bulk_bytes;
    return fits ? lane::control : lane::bulk;
  }

  void deliver(node_id from, channel on, std::string_view bytes) {
    const std::size_t rank = rank_of(on);
    if (!context_.options.admits(from) || !context_.options.may_send(from, on)) {
      mesh_metrics::dropped(from, "not_allowed");
    } else if (rank < receivers_.size() && receivers_[rank]) {
      if (from != context_.options.self) {
        context_.metrics.received(on, bytes.size());
      }
      receivers_[rank](from, bytes);
    }
  }

  void accept(const mesh_network::answerer& answer) {
    if (inbound_.size() >= max_inbound) {
      reject(inbound_.begin(), "too many callers at once");
    }
    const auto identity = std::make_shared<link_identity>();
    inbound_.push_back(
        {answer([this, identity](std::string_view offered) { return key_for(offered, *identity); }, *this),
         context_.owner.now_ms(), identity});
  }

  /// Empty to refuse the caller. Otherwise `identity` is set.
  std::string key_for(std::string_view offered, link_identity& identity) const {
    const std::optional<link_identity> claimed = link_identity::parse(offered);
    const link_keys* keys = claimed ? find_link_keys(context_.options.keys(), claimed->mesh_key_id) : nullptr;
    if (keys == nullptr || !context_.options.admits(claimed->node)) {
      return {};
    }
    identity = *claimed;
    return keys->shared_with(identity.node);
  }

  std::deque<inbound>::iterator find_inbound(const mesh_connection& connection) {
    return std::ranges::find(inbound_, &connection,
                             [](const inbound& each) { return each.connection.get(); });
  }

  void reject(const std::deque<inbound>::iterator& gone, const std::string& cause) {
    if (!gone->has_key) {
      mesh_metrics::connection_refused(cause);
    }
    gone->connection->close();
    inbound_.erase(gone);
  }

  void on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) override {
    const auto found = find_inbound(from);
    const auto theirs = hello::parse(kind, bytes, context_.options.self);
    if (!theirs) {
      reject(found, "wrong hello");
    } else if (theirs->from != found->identity->node) {
      reject(found, "its hello names another node than its key does");
    } else if (link_to(theirs->from, theirs->on).may_be_old_host(*theirs)) {
      link_to(theirs->from, theirs->on).call_back(from);  // in case only its settings are out of date
      reject(found, "it is node " + std::to_string(theirs->from) + " at an address which that node has left");
    } else if (link_to(theirs->from, theirs->on)
                   .adopt(found->connection, *theirs, found->identity->mesh_key_id)) {
      inbound_.erase(found);
    } else {
      found->has_key = true;  // it hangs up once our own call reaches it
    }
  }

  void on_end(mesh_connection& ended, const std::string& cause) override {
    reject(find_inbound(ended), cause);
  }

  void sweep() {
    while (!inbound_.empty() &&
           context_.owner.now_ms() - inbound_.front().since_ms > context_.options.handshake_timeout_ms) {
      reject(inbound_.begin(), "no hello in time");
    }
    absl::erase_if(context_.foreign, [this](const auto& each) {
      return context_.owner.now_ms() - each.second.at_ms > foreign_memory_ms;
    });
    std::size_t open = 0;
    for (auto next = links_.begin(); next != links_.end();) {
      const auto link = next++;
      open += link->second.is_open() ? 1 : 0;
      link->second.close_if_key_is_gone();
      if (!context_.options.admits(link->first.first) || link->second.retire_if_idle()) {
        links_.erase(link);
      }
    }
    mesh_metrics::set_open_links(open);
  }

  mesh_context context_;
  std::array<receiver, channels.size()> receivers_;
  absl::node_hash_map<std::pair<node_id, lane>, mesh_link> links_;
  std::deque<inbound> inbound_;  // oldest first
  util::timer sweeper_;
};

}  // namespace

std::unique_ptr<transport> make_mesh(io::loop& owner, const mesh_options& options) {
  return make_mesh(owner, make_tls_network(owner, options.listen), options);
}

std::unique_ptr<transport> make_mesh(util::scheduler& clock, std::unique_ptr<mesh_network> network,
                                     const mesh_options& options) {
  return std::make_unique<mesh>(clock, std::move(network), options);
}

}  // namespace touchline::rpc
