// What a link between nodes costs: memory while idle, and time for a burst of composites after 2 s of
// silence.
#include <fmt/format.h>
#include <malloc.h>

#include <chrono>
#include <ctime>
#include <thread>
#include <vector>

#include "model/types.h"
#include "rpc/mesh.h"

namespace touchline::io {
namespace {

constexpr node_id idle_peers = 60;
constexpr std::size_t burst_bytes = std::size_t{16} << 20;

std::unique_ptr<rpc::transport> node(loop& events, node_id self) {
  const auto address_of = [](node_id id) { return fmt::format("127.78.0.{}:10400", id + 1); };
  const std::vector keys{rpc::derive_link_keys(std::string(32, 'k'), self)};
  return rpc::make_mesh(events, {.self = self,
                                 .listen = address_of(self),
                                 .keys = [keys] { return std::span(keys); },
                                 .address_of = address_of});
}

void run_for(loop& events, millis duration_ms) {
  events.after(duration_ms, [&events] { events.stop(); });
  events.run();
}

void measure_idle_links() {
  loop events;
  std::vector<std::unique_ptr<rpc::transport>> nodes;
  for (node_id id = 0; id <= idle_peers + 1; ++id) {
    nodes.push_back(node(events, id));
  }
  nodes[0]->send(idle_peers + 1, rpc::channel::gossip, "warms OpenSSL up");
  run_for(events, 100);
  const std::clock_t cpu_before = std::clock();
  const std::size_t before = mallinfo2().uordblks;
  for (node_id id = 1; id <= idle_peers; ++id) {
    nodes[0]->send(id, rpc::channel::gossip, "hello");
  }
  run_for(events, 3000);
  fmt::print("{} us of CPU to open a link, both ends together\n", (std::clock() - cpu_before) / idle_peers);
  fmt::print("{} bytes for each end of an idle link\n", (mallinfo2().uordblks - before) / idle_peers / 2);
}

void measure_bursts(std::size_t message_bytes) {
  loop near;
  loop far;
  const auto sender = node(near, 0);
  const auto receiver = node(far, 1);
  const std::size_t count = burst_bytes / message_bytes;
  std::size_t received = 0;
  receiver->listen(rpc::channel::render_bulk, [&](node_id, std::string_view) {
    if (++received % count == 0) {
      near.stop();
    }
  });
  const std::jthread far_thread([&far] { far.run(); });
  const std::string message(message_bytes, 'x');
  fmt::print("16 MiB in messages of {} bytes, ms:", message_bytes);
  for (int burst = 0; burst < 6; ++burst) {
    const auto began = std::chrono::steady_clock::now();
    for (std::size_t i = 0; i < count; ++i) {
      sender->send(1, rpc::channel::render_bulk, message);
    }
    near.run();
    fmt::print(" {:.1f}",
               std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - began).count());
    run_for(near, segment_period_ms);
  }
  fmt::print("\n");
  far.stop();
}

}  // namespace
}  // namespace touchline::io

int main() {
  touchline::io::measure_idle_links();
  touchline::io::measure_bursts(5000);
  touchline::io::measure_bursts(500'000);
}
