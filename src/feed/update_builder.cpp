#include "feed/update_builder.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "model/replay.h"
#include "model/tracks.h"

namespace touchline::feed {
namespace {

/// The requester comes back for the rest.
constexpr int max_seals_per_update = 1024;
constexpr std::size_t max_listing_bytes = std::size_t{16} << 20;
/// Of the entries or seals in one packet, apart from the last.
constexpr std::size_t max_records_bytes = std::size_t{2} << 20;
/// Likewise of pages of revocations. The receiver takes a few milliseconds over these.
constexpr std::size_t max_pages_bytes = std::size_t{256} << 10;
/// A peer with this much unread gains nothing from more, and will ask again.
constexpr std::size_t max_backlog_bytes = std::size_t{24} << 20;
/// Of a packet with several blobs. One blob may be this large too, so a packet fits in a frame.
constexpr std::size_t max_packet_bytes = std::size_t{8} << 20;

}  // namespace

bool update_builder::has_backlog(node_id to) const {
  return peers_.queued_bytes(to, rpc::channel::feed_bulk) > max_backlog_bytes;
}

void update_builder::answer(node_id to, const wire::request& wanted) {
  if (has_backlog(to)) {
    return;
  }
  if (wanted.map()) {
    send_map(std::span(&to, 1));
  }
  send_pages(to, wanted);
  for (const wire::head& cursor : wanted.cursors()) {
    if (has_backlog(to)) {
      return;
    }
    send_match({to}, cursor.match(), cursor.next());
  }
  if (wanted.listing()) {
    send_listing(to, wanted.listed());
  }
  if (!wanted.hash().empty()) {
    send_blob(to, wanted.hash());
  }
}

void update_builder::send_map(std::span<const node_id> to) {
  wire::packet packet;
  packet.mutable_news()->set_map_epoch(view_.map().epoch());
  packet.mutable_news()->set_map(view_.map().SerializeAsString());
  send(peers_, to, packet);
}

void update_builder::send_pages(node_id to, const wire::request& wanted) {
  wire::packet packet;
  std::size_t packet_bytes = 0;
  std::size_t sent_bytes = 0;
  for (const cluster::page_id id : wanted.revocation_pages()) {
    if (const shared_bytes page = view_.pages().find(id); page && sent_bytes < max_listing_bytes) {
      packet_bytes += page->size();
      packet.mutable_news()->add_revocation_pages(*page);
    }
    if (packet_bytes >= max_pages_bytes) {
      send(peers_, to, std::exchange(packet, {}));
      sent_bytes += std::exchange(packet_bytes, 0);
    }
  }
  if (packet.has_news()) {
    send(peers_, to, packet);
  }
}

void update_builder::send_listing(node_id to, std::string_view listed) {
  wire::packet packet;
  std::size_t packet_bytes = 0;
  std::size_t sent_bytes = 0;
  for (const auto& [match, stage] : source_.matches()) {
    const bool lacks = match >= listed.size() || listed[match] < stage;
    if (std::optional<wire::match_entry> entry = lacks ? source_.entry(match) : std::nullopt) {
      packet_bytes += entry->ByteSizeLong();
      *packet.mutable_news()->add_matches() = std::move(*entry);
    }
    if (packet_bytes >= max_records_bytes) {
      send(peers_, to, std::exchange(packet, {}));
      sent_bytes += std::exchange(packet_bytes, 0);
    }
    if (sent_bytes >= max_listing_bytes) {
      return;
    }
  }
  if (packet.has_news()) {
    send(peers_, to, packet);
  }
}

void update_builder::send_blob(node_id to, const std::string& hash) {
  attach({}, hash, &wire::update::mutable_base, [this, to](wire::packet& packet) {
    if (packet.has_news()) {
      send(peers_, to, packet);
    }
  });
}

void update_builder::send_match(std::vector<node_id> to, match_id match, segment_number from) {
  const std::optional<wire::match_entry> entry = source_.entry(match);
  if (!entry) {
    return;
  }
  wire::packet packet;
  wire::update& update = *packet.mutable_news();
  *update.add_matches() = *entry;
  std::size_t bytes = 0;
  for (from = std::max(from, entry->at().first());
       update.seals_size() < max_seals_per_update && bytes < max_records_bytes; ++from) {
    std::optional<wire::shipped_seal> next = source_.sealed(match, from);
    if (!next) {
      break;
    }
    bytes += next->ByteSizeLong();
    *update.add_seals() = std::move(*next);
  }
  // Replays stay until they are deleted, so an edge that starts would be sent the last video of them all.
  if (const model::match_info& info = entry->info();
      model::has_archive(info) && info.ended_ms() != 0 && entry->at().first() + 1 == info.segment_count()) {
    send(peers_, to, packet);
    return;
  }
  attach(std::move(packet), entry->init_hash(), &wire::update::mutable_init,
         [this, to = std::move(to)](wire::packet& filled) { send_with_base(to, std::move(filled)); });
}

void update_builder::send_segment(std::vector<node_id> to, match_id match, segment_number number) {
  if (std::optional<wire::shipped_seal> sealed = source_.sealed(match, number)) {
    wire::packet packet;
    *packet.mutable_news()->add_seals() = std::move(*sealed);
    send_with_base(std::move(to), std::move(packet));
  }
}

void update_builder::send_part(std::vector<node_id> to, const model::seal& open, int index) {
  wire::packet packet;
  *packet.mutable_news()->mutable_open()->mutable_sealed() = open;
  attach(std::move(packet), open.parts(index).hash(), &wire::update::mutable_part,
         [this, to = std::move(to)](wire::packet& filled) { send(peers_, to, filled); });
}

void update_builder::send_last_parts(std::vector<node_id> to, match_id match, segment_number number,
                                     int sent_parts) {
  const std::optional<wire::shipped_seal> shipped = source_.sealed(match, number);
  if (!shipped) {
    return;
  }
  read_(shipped->sealed().base_hash(),
        [this, to = std::move(to), shipped = *shipped, sent_parts](const shared_bytes& base) {
          wire::packet packet;
          wire::update& update = *packet.mutable_news();
          *update.add_seals() = shipped;
          if (base) {
            std::size_t sent_bytes = 0;
            for (const model::part& part : shipped.sealed().parts() | std::views::take(sent_parts)) {
              sent_bytes += part.size();
            }
            update.set_omitted_parts(sent_parts);
            update.set_last_parts(base->substr(sent_bytes));
          }
          send(peers_, to, packet);
        });
}

// Seals go even if the base cannot be read just now: one lost base must not stop the feed behind it.
void update_builder::send_with_base(std::vector<node_id> to, wire::packet packet) {
  const auto& seals = packet.news().seals();
  if (!seals.empty() && packet.news().init().body().size() > bulk_bytes) {
    wire::packet alone;  // with the base it could exceed the largest message
    alone.mutable_news()->set_allocated_init(packet.mutable_news()->release_init());
    send(peers_, to, alone);
  }
  std::string hash = seals.empty() ? std::string() : seals.rbegin()->sealed().base_hash();
  auto others = seals.empty() ? std::vector<std::string>() : model::track_blobs(seals.rbegin()->sealed());
  attach(std::move(packet), std::move(hash), &wire::update::mutable_base,
         [this, to = std::move(to), others = std::move(others)](wire::packet& filled) {
           send_with_blobs(to, std::move(filled), others);
         });
}

void update_builder::send_with_blobs(std::vector<node_id> to, wire::packet packet,
                                     std::vector<std::string> hashes) {
  if (hashes.empty()) {
    send(peers_, to, packet);
    return;
  }
  const std::string hash = std::move(hashes.back());
  hashes.pop_back();
  read_(hash, [this, to = std::move(to), packet = std::move(packet), hashes = std::move(hashes),
               hash](const shared_bytes& bytes) mutable {
    if (bytes) {
      wire::packet ahead;
      const bool fits = packet.ByteSizeLong() + bytes->size() <= max_packet_bytes;
      wire::blob& blob = *(fits ? packet : ahead).mutable_news()->add_track_blobs();
      blob.set_hash(hash);
      blob.set_body(*bytes);
      if (!fits) {
        send(peers_, to, ahead);
      }
    }
    send_with_blobs(std::move(to), std::move(packet), std::move(hashes));
  });
}

void update_builder::attach(wire::packet packet, std::string hash, blob_field field, packet_step then) {
  if (hash.empty()) {
    then(packet);
    return;
  }
  read_(hash,
        [packet = std::move(packet), hash, field, then = std::move(then)](const shared_bytes& bytes) mutable {
          if (bytes) {
            wire::blob& blob = *(packet.mutable_news()->*field)();
            blob.set_hash(hash);
            blob.set_body(*bytes);
          }
          then(packet);
        });
}

}  // namespace touchline::feed
