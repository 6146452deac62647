#include "edge/delivery/segment_stream.h"

#include "util/assert.h"

namespace touchline::edge {

void segment_stream::begin(const std::shared_ptr<segment_stream>& stream, http::response& start) {
  TOUCHLINE_ASSERT(!stream->begun());
  stream->state_ = state::under_way;
  start.source = stream;
}

void segment_stream::write(const http::body_piece& piece) {
  TOUCHLINE_ASSERT(begun());
  if (piece.last) {
    state_ = state::ended;
  }
  writer_.write(piece);
}

void segment_stream::write_filler() {
  using namespace std::string_view_literals;
  write({.body = "\0\0\0\10free"sv});
}

void segment_stream::proceed(http::body_writer to) {
  writer_ = to;
  owner_.stream_drained(draining_);
}

void segment_stream::abort() {
  state_ = state::ended;
  writer_.abort();
}

}  // namespace touchline::edge
