// How a server_connection writes responses, whole or streamed.
#include <absl/container/inlined_vector.h>

#include "http/server_connection.h"
#include "io/tcp_info.h"

namespace touchline::http {
namespace {

using piece_list = absl::InlinedVector<io::write_piece, 8>;

/// A streamed response whose client is this far behind is cut off.
constexpr std::size_t max_stream_backlog_bytes = std::size_t{32} << 20;

std::string_view view_of(const head_buffer& head) {
  return {head.data(), head.size()};
}

void add_body(const response& content, piece_list& pieces) {
  pieces.emplace_back(content.body);
  pieces.emplace_back(content.tail);
  pieces.insert(pieces.end(), content.chain.begin(), content.chain.end());
}

}  // namespace

void server_connection::prepare_response(const response& head) {
  read_promptly_ = head.read_next_promptly || (!is_get_ && head.status == 200);
  last_was_503_ = head.status == 503 && !stream_.hung_up();
  style_.keep_alive &= !head.standby || has_room_for_standby();
  style_.keep_alive &= phase_ != phase::receiving;  // the rest of the body stands before the next request
  sink_ = nullptr;
  stream_.queue_session_ticket();
}

void server_connection::count_sent(std::size_t bytes) {
  server_.total_bytes += bytes;
  if (server_.link.limited()) {
    server_.link.sent(bytes, server_.owner.now_ms());
  }
}

void server_connection::respond(const response& whole) {
  if (phase_ == phase::streaming) {
    abort();  // it is too late for another status
    return;
  }
  deliveries_.report(stream_, false);
  prepare_response(whole);
  head_buffer head;
  format_head(whole, style_, framing::length, head);
  if (style_.head_only || !status_has_body(whole.status)) {
    stream_.write({view_of(head)});
    response_ended();
    return;
  }
  const std::size_t bytes = whole.body_bytes();
  count_sent(head.size() + bytes);
  if (whole.on_delivered) {
    deliveries_.add(whole.on_delivered);
  }
  if (whole.tail || !whole.chain.empty()) {
    server_.drain.handed_off(*this, serial_, bytes, server_.open_connections);
  }
  // Single bytes are taken from the response's own, so one without any cannot wait.
  const std::size_t shared = bytes - whole.body.size();
  if (shared >= body_scheduler::min_body_bytes && !whole.body.empty() &&
      !server_.bodies.admit(*this, serial_, shared, whole.read_next_promptly)) {
    withhold_body(view_of(head), whole);
  } else {
    write_whole(view_of(head), whole);
  }
}

void server_connection::write_whole(std::string_view head, const response& content) {
  if (server_.writers != nullptr && !in_on_ready_ && (content.tail || !content.chain.empty())) {
    phase_ = phase::submitted;
    server_.writers->submit(*this, head, content);
    return;
  }
  piece_list pieces{head};
  add_body(content, pieces);
  stream_.write({pieces.data(), pieces.size()});
  if (missed_events_ != 0) {
    stream_.notice(std::exchange(missed_events_, 0));
  }
  response_ended();
}

void server_connection::withhold_body(std::string_view head, const response& whole) {
  phase_ = phase::waiting;
  waiting_body_ = std::make_unique<waiting_body>(
      waiting_body{std::string(whole.body), whole.tail, {whole.chain.begin(), whole.chain.end()}});
  stream_.write({head});
}

void server_connection::send_one_byte() {
  stream_.write({std::string_view(waiting_body_->own).substr(0, 1)});
  waiting_body_->own.erase(0, 1);
}

bool server_connection::send_body() {
  const std::unique_ptr<waiting_body> rest = std::move(waiting_body_);
  const bool has_client = !stream_.write_closed();
  write_whole({}, {.body = rest->own, .tail = rest->tail, .chain = rest->chain});
  return has_client;
}

bool server_connection::body_is_arriving(std::uint64_t serial, std::size_t bytes) const {
  if (serial == serial_ && lent()) {
    return false;
  }
  const std::optional<std::size_t> in_kernel = bytes_in_flight(serial);
  return !in_kernel || *in_kernel + stream_.queued_bytes() < bytes;
}

millis server_connection::least_round_trip_ms() const {
  return io::least_round_trip_ms(stream_.fd());
}

void server_connection::write_submitted(std::string_view bytes, buffer_chain shared) {
  piece_list pieces{bytes};
  pieces.insert(pieces.end(), shared.begin(), shared.end());
  stream_.write({pieces.data(), pieces.size()});
}

void server_connection::written(bool sent) {
  const std::uint32_t missed = std::exchange(missed_events_, 0);
  if (!sent) {
    count_refusal(refusal::unanswered);
    close();
    return;
  }
  stream_.notice(missed);
  response_ended();
}

void server_connection::begin(const response& start) {
  if (phase_ == phase::streaming) {
    return;
  }
  prepare_response(start);
  head_buffer head;
  format_head(start, style_, style_.takes_chunks ? framing::chunks : framing::close, head);
  if (style_.head_only || !status_has_body(start.status)) {
    stream_.write({view_of(head)});
    response_ended();
    return;
  }
  phase_ = phase::streaming;
  write_chunk(view_of(head), start, false);
  settle();
}

void server_connection::append(buffer_chain more, bool last) {
  if (phase_ != phase::streaming) {
    return;
  }
  if (stream_.queued_bytes() > max_stream_backlog_bytes) {
    refuse(refusal::slow_reader);
    settle();
    return;
  }
  write_chunk({}, {.chain = more}, last);
  if (last) {
    server_.drain.handed_off(*this, serial_, response{.chain = more}.body_bytes(), server_.open_connections);
    response_ended();
    return;
  }
  if (waiting_for_ == wait::handler) {
    waiting_since_ms_ = server_.owner.running_ms();
  }
  settle();
}

void server_connection::write_chunk(std::string_view head, const response& content, bool last) {
  const std::size_t bytes = content.body_bytes();
  count_sent(head.size() + bytes);
  const bool framed = style_.takes_chunks && bytes > 0;  // an empty chunk would end the body
  const std::string size_line = framed ? fmt::format("{:x}\r\n", bytes) : "";
  piece_list pieces{head, std::string_view(size_line)};
  add_body(content, pieces);
  pieces.emplace_back(std::string_view(framed ? "\r\n" : ""));
  pieces.emplace_back(std::string_view(style_.takes_chunks && last ? "0\r\n\r\n" : ""));
  stream_.write({pieces.data(), pieces.size()});
}

void server_connection::when_drained(std::function<void()> next) {
  if (phase_ == phase::streaming) {
    on_drained_ = std::move(next);
    settle();
  }
}

void server_connection::abort() {
  stream_.abort();
  sink_ = nullptr;
  style_.keep_alive = false;
  response_ended();
}

void server_connection::response_ended() {
  phase_ = style_.keep_alive ? phase::idle : phase::closing;
  on_drained_ = nullptr;
  // The next request's time starts now, even if this one came and went within one turn.
  waiting_for_ = wait::next_request;
  waiting_since_ms_ = server_.owner.running_ms();
  settle();
}

std::optional<std::size_t> server_connection::bytes_in_flight(std::uint64_t serial) const {
  if (serial != serial_ || phase_ == phase::unused || waiting_for_ == wait::first_request) {
    return std::nullopt;  // the client has sent its next request, or has gone
  }
  if (lent()) {
    return 0;
  }
  const std::size_t in_kernel = io::unacknowledged_bytes(stream_.fd());
  return in_kernel + stream_.queued_bytes() > 0 ? std::optional(in_kernel) : std::nullopt;
}

millis server_connection::not_reading_ms() const {
  return lent() ? 0 : io::window_closed_ms(stream_.fd());
}

}  // namespace touchline::http
