#include "feed/map_shipping.h"

#include "cluster/map_check.h"
#include "feed/packets.h"
#include "feed/packing.h"
#include "util/log.h"

namespace touchline::feed {
namespace {

/// More than etcd stores.
constexpr std::size_t max_map_bytes = std::size_t{4} << 20;

}  // namespace

wire::packet map_differ::packet_for(const cluster::cluster_map& next) {
  const std::string before = std::exchange(bytes_, next.SerializeAsString());
  wire::packet packet;
  wire::update& update = *packet.mutable_news();
  if (const std::uint64_t from_epoch = std::exchange(epoch_, next.epoch()); from_epoch == 0) {
    update.set_map_epoch(epoch_);
    update.set_map(bytes_);
  } else {
    update.mutable_changed_map()->set_from_epoch(from_epoch);
    update.mutable_changed_map()->set_patch(pack(bytes_, before));
  }
  return packet;
}

std::optional<cluster::cluster_map> newer_map_in(const wire::update& update, const cluster::map_view& view) {
  std::optional<std::string> bytes;
  if (update.map_epoch() > view.map().epoch()) {
    bytes = update.map();
  } else if (update.has_changed_map() && update.changed_map().from_epoch() == view.map().epoch()) {
    bytes = unpack(update.changed_map().patch(), max_map_bytes, view.map().SerializeAsString());
  }
  if (!bytes) {
    return std::nullopt;
  }
  cluster::cluster_map map;
  if (const std::string fault =
          map.ParseFromString(*bytes) ? cluster::why_unusable(map, view) : "it is garbled";
      !fault.empty()) {
    log::error("the origins' map cannot be used", {{"cause", fault}});
    return std::nullopt;
  }
  return map;
}

void take_map(cluster::map_view& view, rpc::transport& peers, node_id from, const wire::update& update,
              std::optional<cluster::cluster_map> map) {
  for (const std::string& page : update.revocation_pages()) {
    view.add_page(share(page));
  }
  if (map && !view.adopt(*std::move(map))) {
    ask_for_pages(peers, from, view.awaited_pages());
  }
}

void ask_for_pages(rpc::transport& peers, node_id from, std::span<const cluster::page_id> pages) {
  if (!pages.empty()) {
    wire::packet packet;
    packet.mutable_wanted()->mutable_revocation_pages()->Assign(pages.begin(), pages.end());
    send(peers, from, packet);
  }
}

}  // namespace touchline::feed
