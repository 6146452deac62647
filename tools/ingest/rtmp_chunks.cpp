#include "ingest/rtmp_chunks.h"

#include <algorithm>
#include <utility>

#include "media/box_writer.h"

namespace touchline::ingest {
namespace {

constexpr std::uint64_t time_follows = 0xffffff;
constexpr std::size_t default_chunk_bytes = 128;

}  // namespace

std::optional<rtmp_message> rtmp_chunk_reader::read(std::string_view& input) {
  while (chunk_stream* stream = read_chunk(input)) {
    if (stream->body.size() < stream->last.length) {
      continue;
    }
    rtmp_message message{
        .type = stream->last.type, .body = std::exchange(stream->body, {}), .time_ms = stream->last.time_ms};
    if (message.type == rtmp_type::set_chunk_size) {
      chunk_bytes_ = std::max(media::field_reader(message.body).u32(), 1U);
    }
    return message;
  }
  return std::nullopt;
}

rtmp_chunk_reader::chunk_stream* rtmp_chunk_reader::read_chunk(std::string_view& input) {
  media::field_reader fields(input);
  const std::uint64_t first = fields.number(1);
  const std::uint64_t format = first >> 6;
  std::uint64_t id = first & 0x3f;
  if (id < 2) {
    const std::uint64_t low = fields.number(1);
    id = 64 + low + (fields.number(id) << 8);
  }
  if (fields.overran()) {
    return nullptr;
  }
  chunk_stream& stream = streams_[id];
  header next = stream.last;
  if (format < 3) {
    next.step_ms = static_cast<std::uint32_t>(fields.number(3));
    next.extended_time = next.step_ms == time_follows;
  }
  if (format < 2) {
    next.length = static_cast<std::uint32_t>(fields.number(3));
    next.type = static_cast<rtmp_type>(fields.number(1));
  }
  fields.skip(format == 0 ? 4 : 0);  // the message stream, of which a publisher has one
  next.step_ms = next.extended_time ? fields.u32() : next.step_ms;
  if (stream.body.empty()) {
    next.time_ms = next.step_ms + (format == 0 ? 0 : next.time_ms);
  }
  const std::size_t size =
      std::min(chunk_bytes_, next.length - std::min<std::size_t>(stream.body.size(), next.length));
  if (fields.overran() || fields.rest().size() < size) {
    return nullptr;
  }
  stream.last = next;
  stream.body += fields.rest().substr(0, size);
  input = fields.rest().substr(size);
  return &stream;
}

std::string rtmp_chunks_of(const rtmp_message& message) {
  const unsigned id = message.type == rtmp_type::command ? 3 : 2;
  std::string out;
  media::append_number(out, id, 1);
  media::append_number(out, message.time_ms, 3);
  media::append_number(out, message.body.size(), 3);
  media::append_number(out, static_cast<std::uint64_t>(message.type), 1);
  media::append_number(out, std::uint64_t{message.stream} << 24, 4);  // little-endian
  for (std::size_t at = 0; at < message.body.size(); at += default_chunk_bytes) {
    media::append_number(out, 0xc0 | id, at == 0 ? 0 : 1);
    out += std::string_view(message.body).substr(at, default_chunk_bytes);
  }
  return out;
}

}  // namespace touchline::ingest
