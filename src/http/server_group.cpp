#include "http/server_group.h"

#include <algorithm>

#include "util/assert.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

prometheus::Counter& foreign_requests(const std::string& result) {
  return util::counter("touchline_http_handoffs_total", "Requests that came to another loop than their own.",
                       {{"result", result}});
}

}  // namespace

server_group::server_group(const std::string& host_and_port, const std::vector<io::loop*>& loops,
                           router owner_of)
    : owner_of_(std::move(owner_of)) {
  TOUCHLINE_ASSERT(loops.size() == 1 || (loops.size() > 1 && owner_of_));
  for (io::loop* loop : loops) {
    members_.push_back(
        {loop, members_.empty() ? io::listen_on(host_and_port) : io::listen_beside(members_.front().socket)});
  }
}

server_group::place::place(server_group& group) : held_(&group, {group.shared_from_this()}) {
  ++group.open_connections_;
}

void server_group::place::release::operator()(server_group* /*group*/) {
  --std::exchange(kept, nullptr)->open_connections_;
}

std::size_t server_group::index_of(const io::loop& loop) const {
  const auto found = std::ranges::find(members_, &loop, &member::loop);
  TOUCHLINE_ASSERT(found != members_.end());
  return static_cast<std::size_t>(found - members_.begin());
}

io::unique_fd server_group::join(std::size_t index, server_context& server) {
  member& own = members_.at(index);
  TOUCHLINE_ASSERT(own.loop->runs_here() && own.socket);
  own.server = &server;
  return std::move(own.socket);
}

void server_group::leave(std::size_t index) {
  TOUCHLINE_ASSERT(members_.at(index).loop->runs_here());
  members_.at(index).server = nullptr;
  note_pinned(index, {});
}

void server_group::hand_off(std::size_t to, absl::AnyInvocable<void(server_context&)> arrive) {
  thread_local prometheus::Counter& moved = foreign_requests("moved");
  moved.Increment();
  members_.at(to).loop->post([group = shared_from_this(), to, arrive = std::move(arrive)]() mutable {
    if (server_context* server = group->members_[to].server) {
      arrive(*server);
    }
  });
}

void server_group::count_served_in_place() {
  thread_local prometheus::Counter& in_place = foreign_requests("served_in_place");
  in_place.Increment();
}

server_group::pinned_counts server_group::note_pinned(std::size_t index, pinned_counts buffers) {
  const std::scoped_lock held(mutex_);
  members_.at(index).pinned = buffers;
  for (auto& each : buffers) {
    each.second = static_cast<std::size_t>(std::ranges::count_if(
        members_, [&](const member& other) { return other.pinned.contains(each.first); }));
  }
  return buffers;
}

}  // namespace touchline::http
