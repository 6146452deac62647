#include "http/http2_stream.h"

#include "http/http2_connection.h"
#include "http/request_head.h"
#include "http/response_head.h"
#include "util/assert.h"
#include "util/log.h"

namespace touchline::http {
namespace {

/// RFC 9113, 6.5.2.
constexpr std::size_t field_overhead_bytes = 32;
/// Playlists are shorter than this, and most logos and scripts are longer.
constexpr std::size_t max_short_answer_bytes = std::size_t{32} << 10;

std::string_view take_line(std::string_view& lines) {
  const std::string_view line = lines.substr(0, lines.find('\n'));
  lines.remove_prefix(line.size() + 1);
  return line;
}

/// nghttp2 has checked the fields, so none holds a line feed, and those with a colon come first.
http_message message_from(std::string_view lines) {
  http_message message;
  while (!lines.empty()) {
    const std::string_view name = take_line(lines);
    const std::string_view value = take_line(lines);
    if (name == ":method") {
      message.method = value;
    } else if (name == ":path") {
      message.target = value;
    } else if (name == ":authority") {
      message.fields.push_back({"host", value});
    } else if (!name.starts_with(':')) {
      message.fields.push_back({name, value});
    }
  }
  return message;
}

std::optional<refusal> decode(const http_message& head, std::size_t max_bytes, std::string& body) {
  const content_coding coding = body.empty() ? content_coding::identity : coding_of(head);
  if (coding == content_coding::unsupported) {
    return refusal::unsupported_encoding;
  }
  return coding == content_coding::identity ? std::nullopt
                                            : decompress(std::exchange(body, {}), max_bytes, body);
}

urgency urgency_of(traffic_class traffic, std::size_t bytes) {
  if (traffic == traffic_class::other) {
    return bytes <= max_short_answer_bytes ? urgency::short_answer : urgency::long_answer;
  }
  return traffic == traffic_class::sound ? urgency::sound : urgency::video;
}

}  // namespace

http2_stream::http2_stream(server_context& server, http2_connection& connection, std::int32_t id)
    : server_(&server), connection_(&connection), id_(id), waiting_since_ms_(server.owner.running_ms()) {}

void http2_stream::move_to(server_context& server, http2_connection& connection) {
  TOUCHLINE_ASSERT(!handled());
  server_ = &server;
  connection_ = &connection;
  waiting_since_ms_ = server.owner.running_ms();  // each loop has a running clock of its own
}

std::string_view http2_stream::target() const {
  return message_from(head_).target;
}

void http2_stream::add_field(std::string_view name, std::string_view value) {
  head_bytes_ += name.size() + value.size() + field_overhead_bytes;
  if (head_bytes_ > max_head_bytes) {
    fault_ = refusal::head_too_large;
  } else if (!fault_) {
    is_get_ |= name == ":method" && method_named(value) == method::get;
    head_.append(name).append(1, '\n').append(value).append(1, '\n');
  }
}

void http2_stream::add_body(std::string_view bytes) {
  if (fault_) {
    return;
  }
  if (body_.size() + bytes.size() > server_->options.max_body_bytes) {
    fault_ = refusal::body_too_large;
  } else {
    body_.append(bytes);
  }
}

bool http2_stream::expects_continue() const {
  return !fault_ &&
         same_ignoring_case(request_from(message_from(head_), {}).header("Expect"), "100-continue");
}

void http2_stream::end_request() {
  whole_ = true;
  arrival_.bytes_read(server_->owner.now_ms());
}

template <class Code>
void http2_stream::guarded(const Code& user_code) {
  try {
    user_code();
  } catch (const std::exception& failure) {
    log::error("request handler failed", {{"cause", failure.what()}});
    refuse(refusal::handler_failed);
  }
}

void http2_stream::handle(const io::ip_address& peer) {
  const std::string lines = std::exchange(head_, {});
  std::string body = std::exchange(body_, {});
  const http_message head = message_from(lines);
  exchange& opened = server_->exchanges.take();
  exchange_.push_back(opened);
  opened.open(*this, head.method == "HEAD");
  opened.starts_at(io::output_mark::unknown);
  waiting_since_ms_ = server_->owner.running_ms();
  if (const auto reason = fault_ ? fault_ : decode(head, server_->options.max_body_bytes, body)) {
    refuse(*reason);
    return;
  }
  cors_ = allows_any_origin(head);
  if (is_preflight(head)) {
    opened.respond(preflight_response());
  } else {
    request whole = request_from(head, body, peer);
    whole.server_name = stream().server_name();
    guarded([&] { server_->on_request(whole, opened.handle()); });
  }
}

void http2_stream::refuse(refusal reason) {
  count_refusal(reason);
  if (exchange& own = exchange_.front(); own.unanswered()) {
    respond_with(reason, server_->options.max_body_bytes, own.handle());
  } else if (!own.ended()) {  // it is too late for a status
    reset(own);
  }
}

void http2_stream::proceed() {
  guarded([this] { exchange_.front().proceed(); });
}

void http2_stream::dismiss() {
  if (handled()) {
    exchange_.front().handle().respond({.status = 204, .headers = no_store});
  }
}

void http2_stream::keep(const output& piece) {
  waiting_since_ms_ = server_->owner.running_ms();
  unframed_.append(piece.body);
  for (const buffer_chain buffers : {piece.tail, piece.chain}) {
    for (const shared_bytes& buffer : buffers) {
      unframed_.add(buffer);
    }
  }
  unframed_.append(piece.suffix);
}

void http2_stream::send(exchange& from, const response& start) {
  if (closed_) {
    return;
  }
  const bool has_body = from.sends_body(start) && (start.source || start.body_bytes() > 0);
  keep(has_body
           ? output{.body = start.body, .tail = {&start.tail, start.tail ? 1U : 0U}, .chain = start.chain}
           : output{});
  last_piece_ = !start.source;
  rank_ = urgency_of(from.traffic(), unframed_.size());
  head_buffer fields;
  format_fields(start, {.cors = cors_, .keep_alive = true}, server_->date_line, fields);
  connection_->session().respond(*this, start.status, {fields.data(), fields.size()}, has_body);
  connection_->note_response(*this, start);
  connection_->send(*this, from, fields.size());
}

void http2_stream::send(exchange& from, const body_piece& piece) {
  if (closed_) {
    return;
  }
  keep({.body = piece.body, .chain = piece.chain, .suffix = piece.after});
  last_piece_ = piece.last;
  connection_->session().resume(*this);
  connection_->send(*this, from, 0);
}

void http2_stream::starts_at(std::uint64_t wire_bytes) {
  if (handled() && !unanswered()) {
    exchange_.front().starts_at(wire_bytes);
  }
}

void http2_stream::frame(std::size_t bytes, io::stream& into) {
  // Those that only wait their turn behind it are read no more slowly than it is.
  for (http2_stream& each : connection_->session().streams()) {
    if (&each == this || (!each.unframed_.empty() && connection_->session().has_window(each))) {
      each.waiting_since_ms_ += time_earned_ms(bytes);
    }
  }
  while (bytes > 0) {
    const std::string_view part = unframed_.front().substr(0, bytes);
    into.hold({unframed_.front_buffer(), part});
    bytes -= part.size();
    unframed_.consume(part.size());
  }
  if (unframed_.empty() && exchange_.front().sending()) {
    exchange_.front().written();
  }
}

void http2_stream::reset(exchange& /*which*/) {
  if (!std::exchange(closed_, true)) {
    connection_->session().reset(*this);
  }
  connection_->settle();
}

void http2_stream::reset_connection() {
  connection_->reset();
}

void http2_stream::check_delivery() {
  if (handled() && !cancelled_) {
    exchange_.front().check_delivery();
  }
}

void http2_stream::sweep(millis now_ms, millis running_ms) {
  waiting_since_ms_ = std::min(waiting_since_ms_, running_ms);  // time that was earned cannot be saved up
  const millis waited_ms = running_ms - waiting_since_ms_;
  const http_server_options& limits = server_->options;
  if (!handled()) {
    if (!awaits_handler() && waited_ms >= limits.request_timeout_ms + time_earned_ms(body_.size())) {
      fault_ = refusal::slow_request;
    }
    return;
  }
  if (!cancelled_) {
    exchange_.front().sweep(now_ms);
  }
  const bool sending = exchange_.front().sending();
  if (!closed_ && waited_ms >= (sending ? limits.write_timeout_ms : limits.hold_timeout_ms)) {
    refuse(sending ? refusal::slow_reader : refusal::unanswered);
  }
}

bool http2_stream::settle() {
  if (!handled()) {
    return closed_;
  }
  exchange& own = exchange_.front();
  own.note_progress(stream());
  if (!closed_) {
    return false;
  }
  unframed_ = {};
  own.cancel();
  if (!cancelled_ && !own.finished()) {
    return false;
  }
  server_->exchanges.give_back(own);
  return true;
}

const io::stream& http2_stream::stream() const {
  return connection_->stream();
}

bool http2_stream::client_seen_to_go() const {
  return closed_ || connection_->client_seen_to_go();
}

bool http2_stream::client_gone() {
  if (!closed_) {
    connection_->read_ahead();
  }
  return client_seen_to_go() || io::peer_has_closed(stream().fd());
}

void http2_stream::hold_as_standby() {
  connection_->hold_as_standby(*this);
}

void http2_stream::hold_as_long_poll() {
  if (server_->blocked_connections == 0) {  // those wait for their sockets to wake the loop
    server_->gatherer.long_poll_held();
  }
}

}  // namespace touchline::http
