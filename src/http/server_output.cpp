// How a server_connection frames and writes what its exchanges send.
#include <absl/container/inlined_vector.h>

#include "http/server_connection.h"
#include "util/assert.h"

namespace touchline::http {
namespace {

/// Puts a chunk's size after `framing`, and returns what must follow its bytes. An empty chunk would end the
/// body, so there is none.
std::string_view frame_chunk(std::size_t bytes, bool last, head_buffer& framing) {
  if (bytes == 0) {
    return last ? "0\r\n\r\n" : "";
  }
  fmt::format_to(fmt::appender(framing), "{:x}\r\n", bytes);
  return last ? "\r\n0\r\n\r\n" : "\r\n";
}

}  // namespace

void server_connection::send(exchange& from, const response& start) {
  TOUCHLINE_ASSERT(has_request() && &from == &current());
  read_promptly_ = start.read_next_promptly || (!is_get_ && start.status == 200);
  last_was_503_ = start.status == 503 && !stream_.hung_up();
  set_standby(start.standby);
  style_.keep_alive &= phase_ != phase::receiving;  // the rest of the body stands before the next request
  sink_ = nullptr;
  phase_ = phase::responding;
  if (!is_get_ || in_on_ready_) {  // a GET that was held has had its offer, and may be part of a burst
    offer_session_ticket();
  }
  from.starts_at(stream_.wire_bytes());
  head_buffer head;
  format_head(start, style_, server_.date_line, head);
  output message;
  if (from.sends_body(start)) {
    message = {.body = start.body, .tail = {&start.tail, start.tail ? 1U : 0U}, .chain = start.chain};
    if (start.source && style_.chunks) {
      message.suffix = frame_chunk(message.size(), false, head);
    }
  }
  message.prefix = rest_of({head.data(), head.size()});
  send(message);
}

void server_connection::send(exchange& from, const body_piece& piece) {
  TOUCHLINE_ASSERT(phase_ == phase::responding && &from == &current());
  head_buffer framing;
  head_buffer ending;
  output message{.body = piece.body, .chain = piece.chain, .suffix = piece.after};
  if (style_.chunks) {
    ending.append(piece.after);
    ending.append(frame_chunk(message.size(), piece.last, framing));
    message.prefix = {framing.data(), framing.size()};
    message.suffix = {ending.data(), ending.size()};
  }
  send(message);
}

void server_connection::send(const output& message) {
  server_.gatherer.responded();
  ++writes_;
  if (const std::size_t bytes = message.size(); bytes > 0) {
    // Framing alone is acknowledged whenever the client pleases, so it must teach the window nothing.
    const bool has_content = bytes > message.prefix.size() + message.suffix.size();
    server_.window.sending(*this, writes_, bytes, has_content ? current().traffic() : traffic_class::other,
                           current().viewer());
  }
  write(message);
  note_written();
}

void server_connection::write(const output& message) {
  absl::InlinedVector<io::write_piece, 8> pieces{message.prefix, message.body};
  for (const buffer_chain buffers : {message.tail, message.chain}) {
    for (const shared_bytes& buffer : buffers) {
      pieces.emplace_back(buffer);
    }
  }
  if (!message.suffix.empty()) {
    pieces.emplace_back(message.suffix);
  }
  stream_.write({pieces.data(), pieces.size()});
}

void server_connection::note_written() {
  current().written();
  if (current().ended()) {
    phase_ = style_.keep_alive ? phase::idle : phase::closing;
  }
  // The next wait starts now, even if it is for the same thing as the last.
  waiting_for_ = wait::next_request;
  waiting_since_ms_ = server_.owner.running_ms();
  settle();
}

void server_connection::reset() {
  sink_ = nullptr;
  stop_serving();
  stream_.abort();
  settle();
}

bool server_connection::client_has_left() {
  if (!stream_.ended_by_peer() || stream_.was_reset()) {
    return true;
  }
  if (phase_ == phase::held && !std::exchange(first_byte_sent_, true)) {
    stream_.write({std::string_view("H")});  // of "HTTP/1.1"
  }
  return stream_.write_closed();
}

std::string_view server_connection::rest_of(std::string_view head) {
  return head.substr(std::exchange(first_byte_sent_, false) ? 1 : 0);
}

}  // namespace touchline::http
