#include "feed/map_shipping.h"

#include <zstd.h>

#include <memory>

#include "cluster/map_check.h"
#include "feed/packets.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::feed {
namespace {

/// More than etcd stores.
constexpr std::size_t max_map_bytes = std::size_t{4} << 20;

std::string make_patch(std::string_view before, std::string_view after) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(context.get(), before.data(), before.size());
  std::string patch(ZSTD_compressBound(after.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), patch.data(), patch.size(), after.data(), after.size());
  TOUCHLINE_ASSERT(ZSTD_isError(size) == 0);
  patch.resize(size);
  return patch;
}

/// Nothing if it was made from other bytes, as when another release writes the same map in another way.
std::optional<std::string> apply_patch(std::string_view before, std::string_view patch) {
  const std::uint64_t size = ZSTD_getFrameContentSize(patch.data(), patch.size());
  if (size > max_map_bytes) {
    return std::nullopt;
  }
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), before.data(), before.size());
  std::string after(size, '\0');
  return ZSTD_decompressDCtx(context.get(), after.data(), after.size(), patch.data(), patch.size()) == size
             ? std::optional(std::move(after))
             : std::nullopt;
}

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
    update.mutable_changed_map()->set_patch(make_patch(before, bytes_));
  }
  return packet;
}

std::optional<cluster::cluster_map> newer_map_in(const wire::update& update, const cluster::map_view& view) {
  std::optional<std::string> bytes;
  if (update.map_epoch() > view.map().epoch()) {
    bytes = update.map();
  } else if (update.has_changed_map() && update.changed_map().from_epoch() == view.map().epoch()) {
    bytes = apply_patch(view.map().SerializeAsString(), update.changed_map().patch());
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
