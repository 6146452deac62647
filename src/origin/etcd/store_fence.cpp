#include "origin/etcd/store_fence.h"

#include <fmt/format.h>

#include "cluster/stored_map.h"
#include "origin/etcd/store_locator.h"

namespace touchline::origin {
namespace {

std::string fenced(cluster::store_id store, std::uint64_t requirement) {
  return fmt::format("{} {:016x}", cluster::store_text(store), requirement);
}

}  // namespace

required_value store_guard(const cluster::data_owner& owner, std::uint64_t protocol) {
  // etcd has no "at least", so the bounds are the nearest values that must fail.
  return {.key = store_id_key(owner),
          .above = owner.store == 0 ? "0" : fenced(owner.store - 1, ~std::uint64_t{0}),
          .below = fenced(owner.store, cluster::requirement_of(protocol + 1))};
}

store_fence::store_fence(util::scheduler& clock, etcd& root, cluster::data_owner owner)
    : root_(root), owner_(std::move(owner)), retry_(clock, root.retries()) {}

void store_fence::follow(const cluster::cluster_map& map) {
  if (cluster::has_own_protocol(map) && !std::exchange(raising_, true)) {
    raise();
  }
}

void store_fence::raise() {
  root_.run(
      {.puts = {{store_id_key(owner_), fenced(owner_.store, cluster::requirement_of(rpc::protocol_number))}},
       .guard = store_guard(owner_, rpc::protocol_number - 1)},
      [this](const outcome& result) {
        result.answered() ? retry_.reset() : retry_.retry([this] { raise(); });
      });
}

}  // namespace touchline::origin
