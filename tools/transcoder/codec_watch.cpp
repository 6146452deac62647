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

constexpr int buffer_bytes = 32768;
constexpr std::size_t packet_bytes = 188;
constexpr char sync_byte = 0x47;
constexpr std::uint32_t programme_map_table = 2;
constexpr std::size_t checksum_bytes = 4;

std::uint32_t number_at(std::string_view bytes, std::size_t at, std::size_t size) {
  return static_cast<std::uint32_t>(media::field_reader(bytes).skip(at).number(size));
}

/// Empty unless the packet holds a whole one (ISO/IEC 13818-1, 2.4.4.8). Its checksum is left off.
std::string_view programme_map_in(std::string_view packet) {
  const bool starts_section = (packet[1] & 0x40) != 0;
  const bool has_adaptation = (packet[3] & 0x20) != 0;
  std::size_t at = 4 + (has_adaptation ? 1 + number_at(packet, 4, 1) : 0);
  at += 1 + number_at(packet, at, 1);
  const std::size_t size = 3 + (number_at(packet, at + 1, 2) & 0xfff);
  if (!starts_section || at + size > packet.size() || size < checksum_bytes ||
      number_at(packet, at, 1) != programme_map_table ||
      av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX,
             reinterpret_cast<const std::uint8_t*>(packet.data() + at), size) != 0) {
    return {};
  }
  return packet.substr(at, size - checksum_bytes);
}

}  // namespace

codec_watch::codec_watch(AVIOContext* source)
    : source_(source),
      stream_(avio_alloc_context(
          static_cast<std::uint8_t*>(av_malloc(buffer_bytes)), buffer_bytes, 0, this,
          [](void* self, std::uint8_t* out, int size) {
            return static_cast<codec_watch*>(self)->read(out, size);
          },
          nullptr, nullptr)) {
  stream_->pos = avio_tell(source);
}

void codec_watch::free_stream(AVIOContext** stream) {
  av_free((*stream)->buffer);
  avio_context_free(stream);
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
    const int count = avio_read_partial(source_.get(), out, size);
    if (count <= 0) {
      return count == 0 ? AVERROR_EOF : count;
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
    if (changes_a_codec(std::string_view(bytes_).substr(examined_, packet_bytes))) {
      change_at_ = std::max(examined_, passed_);
    }
    ++examined_;
  }
}

bool codec_watch::changes_a_codec(std::string_view packet) {
  const std::string_view map = programme_map_in(packet);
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
