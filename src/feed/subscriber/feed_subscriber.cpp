#include "feed/subscriber/feed_subscriber.h"

#include <algorithm>

#include "feed/map_shipping.h"
#include "feed/subscriber/blob_check.h"
#include "feed/subscriber/part_joiner.h"
#include "util/bytes.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::feed {
namespace {

constexpr millis upkeep_period_ms = 1000;
/// Up to this size the relay writes to every machine itself. Beyond it, its own link would be the bottleneck.
constexpr std::size_t star_limit_bytes = std::size_t{256} << 10;
constexpr std::size_t tree_branches = 3;

prometheus::Counter* bases_received(const char* from) {
  return &util::counter("touchline_base_segments_received_total", "Base segments received, by sender.",
                        {{"from", from}});
}

std::size_t blob_bytes(const wire::update& update) {
  std::size_t bytes = update.base().body().size() + update.part().body().size() + update.last_parts().size();
  for (const wire::blob& blob : update.track_blobs()) {
    bytes += blob.body().size();
  }
  return bytes;
}

}  // namespace

feed_subscriber::feed_subscriber(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view,
                                 cluster::cluster_clock& time, std::uint64_t incarnation,
                                 std::size_t cache_bytes)
    : clock_(clock),
      peers_(peers),
      view_(view),
      time_(time),
      blobs_(clock, cache_bytes),
      beats_(clock, peers, view, time, incarnation,
             [this] {
               wire::position held = replica_.position();
               held.set_map_epoch(view_.map().epoch());
               return held;
             }),
      bases_received_{bases_received("site"), bases_received("origin"), bases_received("neighbour")} {
  view_.set_unconfirmed(true);
  listen(peers_, [this](node_id from, wire::packet& packet) { receive(from, packet); });
  upkeep_.every(upkeep_period_ms, [this] { do_upkeep(); });
}

shared_bytes feed_subscriber::held(std::string_view hash) const {
  shared_bytes live = blobs_.find(hash);
  return live ? live : archive_.held(hash);
}

void feed_subscriber::fetch(std::string_view hash, std::function<void(shared_bytes)> done) {
  if (shared_bytes bytes = held(hash)) {
    done(std::move(bytes));
    return;
  }
  const std::string key(hash);
  archive_.fetch_recalled(key, [this, key, done = std::move(done)](const shared_bytes& bytes) {
    bytes ? done(bytes) : fetcher_.fetch(key, done);
  });
}

void feed_subscriber::fetch_ahead(std::string_view hash, std::function<void(shared_bytes)> done) {
  fetcher_.fetch(hash, std::move(done), fetch_route::through_relay);
}

void feed_subscriber::watch(std::function<void(const match&)> on_change) {
  watchers_.push_back(std::move(on_change));
}

void feed_subscriber::tell_site(cluster::topic about, std::string bytes) {
  beats_.tell_site(about, std::move(bytes));
}

void feed_subscriber::on_site_message(cluster::topic about, cluster::gossip_handler handler) {
  beats_.site_notes().on(about, std::move(handler));
}

void feed_subscriber::tell_origins(cluster::topic about, std::string bytes) {
  beats_.tell_origins(about, std::move(bytes));
}

void feed_subscriber::on_broadcast(cluster::topic about, cluster::gossip_handler handler) {
  beats_.broadcasts().on(about, std::move(handler));
}

void feed_subscriber::receive(node_id from, wire::packet& packet) {
  if (!view_.knows(from)) {
    return;
  }
  if (packet.has_up()) {
    beats_.hear(from, packet.up());
  } else if (packet.has_down() && beats_.hear(from, packet.down())) {
    replica_.trim(packet.down().held());
    catch_up_.named(from, packet.down());
    if (replica_.covers(packet.down().held())) {
      beats_.level_with(from, packet.down());
    }
    report_changes();
  } else if (packet.has_news()) {
    take(from, packet);
  } else if (packet.has_wanted()) {
    updates_.answer(from, packet.wanted());
  } else if (packet.has_feed_query()) {
    beats_.hear(from, packet.feed_query());
  } else if (packet.has_feed_answer()) {
    beats_.hear(from, packet.feed_answer());
  }
  view_.set_unconfirmed(!confirmed_ms());
  notifier_.review_soon();
  for (const auto& watcher : input_watchers_) {
    watcher();
  }
}

void feed_subscriber::take(node_id from, wire::packet& packet) {
  wire::update& update = *packet.mutable_news();
  const peer_kind sender = kind_of(view_, from);
  if (sender != peer_kind::site) {
    // Until this node has cluster time, the nearest that it knows is the seal's own.
    const auto stamp = [now_ms = time_.now_ms()](wire::shipped_seal& shipped) {
      shipped.set_arrived_ms(now_ms.value_or(shipped.sealed().sealed_ms()));
    };
    std::ranges::for_each(*update.mutable_seals(), stamp);
    if (update.has_open()) {
      stamp(*update.mutable_open());
    }
  }
  for (const std::string& hash : drop_corrupt_blobs(update)) {
    replace_corrupt(from, hash);
  }
  shared_bytes base;
  if (update.has_base()) {
    bases_received_.at(static_cast<std::size_t>(sender))->Increment();
    base = blobs_.put(update.base().hash(), update.base().body());
  }
  const shared_bytes from_parts = take_parts(from, update);
  const shared_bytes init =
      update.has_init() ? blobs_.put(update.init().hash(), update.init().body()) : nullptr;
  std::vector<shared_bytes> track_blobs;
  bool new_blobs = false;
  for (const wire::blob& blob : update.track_blobs()) {
    new_blobs = new_blobs || (update.seals().empty() && !blobs_.find(blob.hash()));
    track_blobs.push_back(blobs_.put(blob.hash(), blob.body()));
  }

  std::optional<cluster::cluster_map> map = newer_map_in(update, view_);
  const bool news = replica_.apply(update) || new_blobs || (map && map->epoch() > view_.newest_epoch());
  if (news && sender != peer_kind::site) {
    forward(live_site_peers(), packet);
  } else {
    forward({update.pass_to().begin(), update.pass_to().end()}, packet);
  }
  if (news) {
    update.clear_pass_to();
    send(peers_, beats_.downstream_relays(), packet);
    peers_.flush();  // or the whole site would wait while this machine prepares its own burst
  }

  take_map(view_, peers_, from, update, std::move(map));
  if (init || base) {
    replica_.missing_inits();
  }
  catch_up_.review();
  report_changes();
  if (base) {
    fetcher_.arrived(update.base().hash(), base);
  }
  if (from_parts) {
    fetcher_.arrived(update.has_part() ? update.part().hash() : update.seals(0).sealed().base_hash(),
                     from_parts);
  }
  for (const wire::blob& blob : update.track_blobs()) {
    fetcher_.arrived(blob.hash(), blobs_.find(blob.hash()));
  }
}

void feed_subscriber::replace_corrupt(node_id from, const std::string& hash) {
  log::error("a blob arrived corrupt, and is fetched again: check both machines' memory",
             {{"from", view_.node(from).name()}});
  corrupt_blobs_.Increment();
  fetcher_.fetch_again(hash, from);
}

shared_bytes feed_subscriber::take_parts(node_id from, wire::update& update) {
  if (update.has_part()) {
    // Such as those that were sent before this site turned to this origin.
    for (const model::part& earlier : update.open().sealed().parts()) {
      if (earlier.hash() == update.part().hash()) {
        break;
      }
      fetcher_.fetch(earlier.hash(), [](const shared_bytes&) {});
    }
    return blobs_.put(update.part().hash(), update.part().body());
  }
  if (update.omitted_parts() == 0 || update.seals_size() != 1) {
    return nullptr;
  }
  const peer_kind sender = kind_of(view_, from);
  if (std::optional<std::string> base = join_parts(blobs_, update)) {
    const std::string& hash = update.seals(0).sealed().base_hash();
    if (util::sha256(*base) == hash) {
      bases_received_.at(static_cast<std::size_t>(sender))->Increment();
      return blobs_.put(hash, *std::move(base));
    }
    update.clear_omitted_parts();
    update.clear_last_parts();
    replace_corrupt(from, hash);
  } else if (sender != peer_kind::site) {
    update.clear_seals();  // the next heartbeat names it, and then it is requested whole, once for the site
  }
  return nullptr;
}

std::vector<node_id> feed_subscriber::live_site_peers() const {
  std::vector<node_id> site_peers = relay_order(view_, view_.own_site());
  std::erase_if(site_peers,
                [&](node_id site_peer) { return site_peer == view_.self() || !alive(site_peer); });
  return site_peers;
}

void feed_subscriber::forward(std::vector<node_id> site_peers, wire::packet& packet) {
  auto& pass_to = *packet.mutable_news()->mutable_pass_to();
  pass_to.Clear();
  std::erase_if(site_peers, [&](node_id site_peer) { return !view_.knows(site_peer); });
  if (blob_bytes(packet.news()) <= star_limit_bytes) {
    send(peers_, site_peers, packet);
    return;
  }
  for (std::size_t branch = 0; branch < std::min(tree_branches, site_peers.size()); ++branch) {
    pass_to.Clear();
    for (std::size_t below = branch + tree_branches; below < site_peers.size(); below += tree_branches) {
      pass_to.Add(site_peers[below]);
    }
    send(peers_, site_peers[branch], packet);
  }
}

void feed_subscriber::report_changes() {
  for (const match* changed : replica_.take_changed()) {
    for (const auto& watcher : watchers_) {
      watcher(*changed);
    }
  }
}

void feed_subscriber::do_upkeep() {
  replica_.expire();
  blobs_.expire();
  archive_.expire();
  for (const std::string& hash : replica_.missing_inits()) {
    fetcher_.fetch(hash, [](const shared_bytes&) {});
  }
  report_changes();
  cache_bytes_.Set(static_cast<double>(blobs_.kept_bytes()));
  clock_error_.Set(static_cast<double>(time_.wall_clock_error_ms().value_or(0)) / 1000);
  notifier_.review_soon();
}

}  // namespace touchline::feed
