#include "transcoder/codec_watch.h"

extern "C" {
#include <libavutil/crc.h>
}

#include <algorithm>
#include <cstring>
#include <utility>

#include "media/boxes.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t packet_bytes = 188;
constexpr char sync_byte = 0x47;
constexpr char starts_section = 0x40;
/// Other streams' packets may come between those of one map.
constexpr std::size_t max_map_spread_bytes = std::size_t{1} << 20;
constexpr std::uint32_t programme_map_table = 2;
constexpr std::size_t checksum_bytes = 4;

std::uint32_t number_at(std::string_view bytes, std::size_t at, std::size_t size) {
  return static_cast<std::uint32_t>(media::field_reader(bytes).skip(at).number(size));
}

std::string_view payload_of(std::string_view packet) {
  const bool has_adaptation = (packet[3] & 0x20) != 0;
  return media::field_reader(packet).skip(4 + (has_adaptation ? 1 + number_at(packet, 4, 1) : 0)).rest();
}

/// The map that starts in the first of these packets (ISO/IEC 13818-1, 2.4.4.8), without its checksum. Empty
/// if none does, and nothing if the packets with the rest of it are still to come.
std::optional<std::string> programme_map_at(std::string_view packets) {
  const std::string_view first = payload_of(packets.substr(0, packet_bytes));
  const std::string_view start = media::field_reader(first).skip(1 + number_at(first, 0, 1)).rest();
  const std::size_t size = 3 + (number_at(start, 1, 2) & 0xfff);
  if ((packets[1] & starts_section) == 0 || number_at(start, 0, 1) != programme_map_table ||
      size < checksum_bytes) {
    return "";
  }
  std::string map(start);
  for (std::size_t at = packet_bytes; map.size() < size; at += packet_bytes) {
    if (at + packet_bytes > packets.size()) {
      return std::nullopt;
    }
    const std::string_view packet = packets.substr(at, packet_bytes);
    if (packet[0] != sync_byte || at > max_map_spread_bytes) {
      return "";
    }
    if (((number_at(packet, 1, 2) ^ number_at(packets, 1, 2)) & 0x1fff) == 0) {
      map += media::field_reader(payload_of(packet)).skip((packet[1] & starts_section) != 0 ? 1 : 0).rest();
    }
  }
  const bool is_whole = av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX,
                               reinterpret_cast<const std::uint8_t*>(map.data()), size) == 0;
  return map.substr(0, is_whole ? size - checksum_bytes : 0);
}

}  // namespace

codec_watch::codec_watch(AVIOContext& source)
    : source_(source), stream_(av::read_through<&codec_watch::read>(*this)) {
  stream_->pos = avio_tell(&source);
}

bool codec_watch::resume() {
  if (!std::exchange(change_at_, std::nullopt)) {
    return false;
  }
  stream_->eof_reached = 0;
  find_change();
  return true;
}

int codec_watch::read(std::uint8_t* out, int size) {
  if (!change_at_ && passed_ == bytes_.size()) {
    const int count = av::read_some(source_, out, size);
    if (count < 0) {
      return count;
    }
    bytes_.erase(0, examined_);
    passed_ -= std::exchange(examined_, 0);
    bytes_.append(out, out + count);
    find_change();
  }
  const std::size_t count = std::min<std::size_t>(change_at_.value_or(bytes_.size()) - passed_, size);
  std::memcpy(out, bytes_.data() + passed_, count);
  passed_ += count;
  return count == 0 ? AVERROR_EOF : static_cast<int>(count);
}

/// The checksum tells a map from other bytes, so packets need not be counted out.
void codec_watch::find_change() {
  while (!change_at_) {
    examined_ = std::min(bytes_.find(sync_byte, examined_), bytes_.size());
    if (examined_ + packet_bytes > bytes_.size()) {
      return;
    }
    const std::optional<std::string> map = programme_map_at(std::string_view(bytes_).substr(examined_));
    if (!map) {
      return;
    }
    if (changes_a_codec(*map)) {
      change_at_ = std::max(examined_, passed_);
    }
    ++examined_;
  }
}

bool codec_watch::changes_a_codec(std::string_view map) {
  const std::uint32_t programme = number_at(map, 3, 2);
  bool changed = false;
  for (std::size_t at = 12 + (number_at(map, 10, 2) & 0xfff); at + 5 <= map.size();
       at += 5 + (number_at(map, at + 3, 2) & 0xfff)) {
    const auto type = static_cast<std::uint8_t>(map[at]);
    const std::uint32_t pid = number_at(map, at + 1, 2) & 0x1fff;
    std::uint8_t& known = stream_types_.try_emplace((programme << 16) | pid, type).first->second;
    changed |= std::exchange(known, type) != type;
  }
  return changed;
}

}  // namespace touchline::ingest
