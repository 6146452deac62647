#include "feed/subscriber/edge_feed.h"

#include "cluster/key_wrap.h"
#include "cluster/map_check.h"
#include "feed/subscriber/feed_subscriber.h"
#include "feed/subscriber/saved_feed.h"
#include "util/bytes.h"

namespace touchline::feed {
namespace {

/// A repair brings several maps in a row, and only the last is worth a flush.
constexpr millis save_period_ms = 3000;

/// A site_member that remembers its map and catalogues across a restart.
class persistent_subscriber final : public feed_subscriber {
 public:
  explicit persistent_subscriber(const cluster::node_context& node)
      : feed_subscriber(node.loop, node.peers, node.view, node.time, util::random_u64()), node_(node) {
    if (const std::optional<wire::update> saved = load_feed(file_, node.settings.owner)) {
      restore(*saved);
    }
    saved_ = version();
    saves_.every(save_period_ms, [this] { save(); });
  }

  [[nodiscard]] std::optional<std::string> unwrap(const model::content_key& key) const override {
    return cluster::unwrap_key(node_.settings.secrets, key.wrapped());
  }

 private:
  using state_version = std::pair<std::uint64_t, std::uint32_t>;

  state_version version() { return {node_.view.map().epoch(), matches().info_version()}; }

  void restore(const wire::update& saved) {
    if (cluster::cluster_map map;
        map.ParseFromString(saved.map()) && cluster::why_unusable(map, node_.view).empty()) {
      cluster::readdress(map, node_.settings.roster);
      node_.view.adopt(std::move(map));
    }
    matches().apply(saved);
  }

  void save() {
    if (saving_ || version() == saved_) {
      return;
    }
    wire::update state;
    state.set_map(node_.view.map().SerializeAsString());
    for (const auto& [id, stage] : matches().matches()) {
      *state.add_matches() = matches().entry(id).value_or(wire::match_entry());
    }
    saving_ = true;
    auto written = std::make_shared<bool>(false);
    disk_.run([written, state = std::move(state), file = file_,
               owner = node_.settings.owner] { *written = save_feed(file, owner, state); },
              [this, written, attempted = version()] {
                saving_ = false;
                saved_ = *written ? attempted : saved_;
              });
  }

  cluster::node_context node_;
  std::filesystem::path file_ = node_.settings.data_dir / saved_feed_file;
  state_version saved_;
  bool saving_ = false;
  util::timer saves_{node_.loop};
  io::workers disk_{node_.loop, 1, "feed-disk"};
};

}  // namespace

std::unique_ptr<edge_feed> make_edge_feed(const cluster::node_context& node) {
  return std::make_unique<persistent_subscriber>(node);
}

}  // namespace touchline::feed
