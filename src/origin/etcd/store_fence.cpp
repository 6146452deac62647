#include "origin/etcd/store_fence.h"

#include <fmt/format.h>

#include "origin/etcd/store_locator.h"

namespace touchline::origin {
namespace {

std::string fenced(cluster::store_id store, cluster::feature_set floor) {
  return fmt::format("{} {:016x}", cluster::store_text(store), floor);
}

}  // namespace

required_value store_guard(const cluster::data_owner& owner, cluster::feature_set release) {
  // etcd has no "at least", so the bounds are the nearest values that must fail.
  return {.key = store_id_key(owner),
          .above = owner.store == 0 ? "0" : fenced(owner.store - 1, ~cluster::feature_set{0}),
          .below = fenced(owner.store, release + 1)};
}

store_fence::store_fence(util::scheduler& clock, etcd& root, cluster::data_owner owner)
    : root_(root), owner_(std::move(owner)), retry_(clock, root.retries()) {}

void store_fence::follow(const cluster::cluster_map& map) {
  if (cluster::is_in_floor(map, cluster::feature::stated_features) && map.feature_floor() > floor_) {
    floor_ = map.feature_floor();
    raise();
  }
}

void store_fence::raise() {
  root_.run({.puts = {{store_id_key(owner_), fenced(owner_.store, floor_)}},
             .guard = store_guard(owner_, floor_ - 1)},
            [this](const outcome& result) {
              is_up_ |= result.answered();
              result.answered() ? retry_.reset() : retry_.retry([this] { raise(); });
            });
}

}  // namespace touchline::origin
