#include "http/http2_session.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>

namespace touchline::http {
namespace {

constexpr std::size_t frame_head_bytes = 9;
/// Some clients renew both of their windows for every 4 KB that they read.
constexpr std::int64_t frames_earned = 16;
/// Input costs a frame for so many bytes as well, since nghttp2 skips frames of unknown types without a word.
constexpr std::size_t bytes_worth_a_frame = 1024;
/// Longer than a round trip, so that a request which crossed the first GOAWAY has come (RFC 9113, 6.8).
constexpr millis goodbye_notice_ms = 1000;

// NOLINTBEGIN(*-reinterpret-cast, *-const-cast): nghttp2's bytes are unsigned, and it only reads fields
std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

std::uint8_t* bytes_of(std::string_view text) {
  return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
}
// NOLINTEND(*-reinterpret-cast, *-const-cast)

/// Values that never come again would only fill the connection's table, at 200 bytes of memory each.
nghttp2_nv field(std::string_view name, std::string_view value) {
  const bool passing = name == "Date" || name.starts_with("Touchline-");
  return {bytes_of(name), bytes_of(value), name.size(), value.size(),
          static_cast<std::uint8_t>(passing ? NGHTTP2_NV_FLAG_NO_INDEX : NGHTTP2_NV_FLAG_NONE)};
}

bool carries_message(const nghttp2_frame& frame) {
  return frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA;
}

bool ends_message(const nghttp2_frame& frame) {
  return carries_message(frame) && (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

bool begins_request(const nghttp2_frame& frame) {
  return frame.hd.type == NGHTTP2_HEADERS && frame.headers.cat == NGHTTP2_HCAT_REQUEST;
}

void require_memory(int result) {
  if (result != 0) {
    throw std::bad_alloc();
  }
}

}  // namespace

struct http2_session::callbacks {
  static http2_session& of(void* self) { return *static_cast<http2_session*>(self); }

  static int on_begin_frame(nghttp2_session* /*session*/, const nghttp2_frame_hd* /*head*/, void* self) {
    return of(self).spend(1) ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_begin_headers(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    if (begins_request(*frame)) {
      of(self).streams_.emplace_back(*of(self).server_, *of(self).connection_, frame->hd.stream_id);
      of(self).newest_request_bytes_ = 0;
    }
    return 0;
  }

  static int on_header(nghttp2_session* /*session*/, const nghttp2_frame* frame, nghttp2_rcbuf* name,
                       nghttp2_rcbuf* value, std::uint8_t /*flags*/, void* self) {
    const nghttp2_vec name_bytes = nghttp2_rcbuf_get_buf(name);
    const nghttp2_vec value_bytes = nghttp2_rcbuf_get_buf(value);
    if (http2_stream* stream = of(self).find(frame->hd.stream_id);
        stream != nullptr && begins_request(*frame)) {
      stream->add_field(text_of(name_bytes.base, name_bytes.len), text_of(value_bytes.base, value_bytes.len));
    }
    // One byte of input can stand for a whole entry of the table, which is checked again each time.
    const auto cost = static_cast<std::int64_t>((name_bytes.len + value_bytes.len) / bytes_worth_a_frame);
    return of(self).spend(cost) ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, std::int32_t id,
                     const std::uint8_t* bytes, std::size_t size, void* self) {
    if (http2_stream* stream = of(self).find(id)) {
      stream->add_body(text_of(bytes, size));
    }
    return 0;
  }

  static int on_frame_received(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    http2_stream* stream = of(self).find(frame->hd.stream_id);
    if (stream == nullptr) {
      return 0;
    }
    if (carries_message(*frame) && stream == &of(self).streams_.back()) {
      of(self).newest_request_bytes_ += frame_head_bytes + frame->hd.length;
    }
    if (frame->hd.type == NGHTTP2_RST_STREAM) {
      stream->check_delivery();  // all of it may have arrived first
      stream->note_cancelled();
    } else if (ends_message(*frame)) {
      stream->end_request();
    } else if (begins_request(*frame) && stream->expects_continue()) {
      const nghttp2_nv status = field(":status", "100");
      of(self).check(nghttp2_submit_headers(session, 0, stream->id(), nullptr, &status, 1, nullptr));
    }
    return 0;
  }

  static int on_stream_closed(nghttp2_session* /*session*/, std::int32_t id, std::uint32_t /*error*/,
                              void* self) {
    if (http2_stream* stream = of(self).find(id)) {
      stream->note_closed();
    }
    return 0;
  }

  static ssize_t send(nghttp2_session* /*session*/, const std::uint8_t* bytes, std::size_t size,
                      int /*flags*/, void* self) {
    of(self).output_->hold(text_of(bytes, size));
    of(self).room_bytes_ -= std::min(size, of(self).room_bytes_);
    return static_cast<ssize_t>(size);
  }

  static ssize_t size_data(nghttp2_session* /*session*/, std::int32_t id, std::uint8_t* /*into*/,
                           std::size_t most, std::uint32_t* flags, nghttp2_data_source* /*source*/,
                           void* self) {
    http2_stream* stream = of(self).find(id);
    if (stream == nullptr || stream->closed()) {  // its RST_STREAM is in the queue
      return NGHTTP2_ERR_DEFERRED;
    }
    const std::size_t left = stream->unframed().size();
    if (left == 0 && !stream->sends_last_piece()) {
      stream->frame(0, *of(self).output_);
      return NGHTTP2_ERR_DEFERRED;
    }
    if (of(self).room_bytes_ <= frame_head_bytes) {
      of(self).paused_ = true;
      return NGHTTP2_ERR_PAUSE;
    }
    const std::size_t size = std::min({left, most, of(self).room_bytes_ - frame_head_bytes});
    *flags |= NGHTTP2_DATA_FLAG_NO_COPY;
    if (size == left && stream->sends_last_piece()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return static_cast<ssize_t>(size);
  }

  static int send_data(nghttp2_session* session, nghttp2_frame* frame, const std::uint8_t* head,
                       std::size_t size, nghttp2_data_source* /*source*/, void* self) {
    send(session, head, frame_head_bytes, 0, self);
    of(self).find(frame->hd.stream_id)->frame(size, *of(self).output_);
    of(self).room_bytes_ -= size;
    return 0;
  }

  static int before_frame_sent(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    http2_stream* stream = of(self).find(frame->hd.stream_id);
    if (stream != nullptr && frame->hd.type == NGHTTP2_HEADERS) {
      stream->starts_at(of(self).output_->least_wire_bytes());
    }
    return 0;
  }

  static int on_frame_sent(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    if (frame->hd.type == NGHTTP2_GOAWAY && frame->goaway.error_code != NGHTTP2_NO_ERROR) {
      count_refusal(refusal::malformed);
    }
    of(self).allowance_ += carries_message(*frame) ? frames_earned : 0;
    if (http2_stream* stream = ends_message(*frame) ? of(self).find(frame->hd.stream_id) : nullptr) {
      stream->frame(0, *of(self).output_);
      if (nghttp2_session_get_stream_remote_close(session, stream->id()) == 0) {  // RFC 9113, 8.1
        of(self).check(nghttp2_submit_rst_stream(session, 0, stream->id(), NGHTTP2_NO_ERROR));
      }
    }
    return 0;
  }

  static nghttp2_session* new_session(http2_session& self) {
    static const nghttp2_session_callbacks* const table = [] {
      nghttp2_session_callbacks* made = nullptr;
      require_memory(nghttp2_session_callbacks_new(&made));
      nghttp2_session_callbacks_set_on_begin_frame_callback(made, on_begin_frame);
      nghttp2_session_callbacks_set_on_begin_headers_callback(made, on_begin_headers);
      nghttp2_session_callbacks_set_on_header_callback2(made, on_header);
      nghttp2_session_callbacks_set_on_data_chunk_recv_callback(made, on_data);
      nghttp2_session_callbacks_set_on_frame_recv_callback(made, on_frame_received);
      nghttp2_session_callbacks_set_on_stream_close_callback(made, on_stream_closed);
      nghttp2_session_callbacks_set_send_callback(made, send);
      nghttp2_session_callbacks_set_send_data_callback(made, send_data);
      nghttp2_session_callbacks_set_before_frame_send_callback(made, before_frame_sent);
      nghttp2_session_callbacks_set_on_frame_send_callback(made, on_frame_sent);
      return made;
    }();
    static const nghttp2_option* const options = [] {
      nghttp2_option* made = nullptr;
      require_memory(nghttp2_option_new(&made));
      // spend() limits resets, and nghttp2's own limit is far lower.
      nghttp2_option_set_stream_reset_rate_limit(made, UINT32_MAX, UINT32_MAX);
      return made;
    }();
    nghttp2_session* made = nullptr;
    require_memory(nghttp2_session_server_new2(&made, table, &self, options));
    return made;
  }
};

http2_session::http2_session(server_context& server, http2_connection& connection, io::stream& output)
    : server_(&server),
      connection_(&connection),
      output_(&output),
      session_(callbacks::new_session(*this), nghttp2_session_del) {
  // Without the old priorities nghttp2 keeps no tree of streams, and the order is this server's to choose.
  constexpr auto settings =
      std::to_array<nghttp2_settings_entry>({{NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, max_streams},
                                             {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, max_head_bytes},
                                             {NGHTTP2_SETTINGS_NO_RFC7540_PRIORITIES, 1}});
  check(nghttp2_submit_settings(session_.get(), 0, settings.data(), settings.size()));
}

void http2_session::move_to(server_context& server, http2_connection& connection, io::stream& output) {
  server_ = &server;
  connection_ = &connection;
  output_ = &output;
  for (http2_stream& each : streams_) {
    each.move_to(server, connection);
  }
}

http2_stream* http2_session::find(std::int32_t id) {
  const auto found = std::ranges::find(streams_.rbegin(), streams_.rend(), id, &http2_stream::id);
  return found == streams_.rend() ? nullptr : &*found;
}

bool http2_session::spend(std::int64_t frames) {
  allowance_ -= frames;
  // A client that reads nothing would otherwise pile up answers to its frames, an allowance at a time.
  if (allowance_ < 0 || nghttp2_session_get_outbound_queue_size(session_.get()) > free_frames) {
    fault_ = refusal::frame_flood;
  }
  return !fault_;
}

void http2_session::check(std::int64_t result) {
  if (result < 0 && !fault_) {
    fault_ = result == NGHTTP2_ERR_FLOODED ? refusal::frame_flood : refusal::malformed;
  }
}

bool http2_session::receive(std::string_view input) {
  const std::size_t streams_before = streams_.size();
  if (!input.empty() && spend(static_cast<std::int64_t>(1 + (input.size() / bytes_worth_a_frame)))) {
    check(nghttp2_session_mem_recv(session_.get(), bytes_of(input), input.size()));
  }
  return streams_.size() == streams_before + 1 && newest_request_bytes_ == input.size();
}

void http2_session::frame(std::size_t up_to_bytes) {
  room_bytes_ = up_to_bytes;
  paused_ = false;
  if (!fault_) {
    check(nghttp2_session_send(session_.get()));
  }
}

void http2_session::respond(const http2_stream& on, int status, std::string_view fields, bool has_body) {
  const fmt::format_int digits(status);
  absl::InlinedVector<nghttp2_nv, 16> list{field(":status", {digits.data(), digits.size()})};
  for (std::size_t end = 0; (end = fields.find("\r\n")) != std::string_view::npos;
       fields.remove_prefix(end + 2)) {
    const std::size_t colon = fields.find(':');
    const auto value = absl::StripAsciiWhitespace({&fields[colon + 1], end - colon - 1});
    if (const std::string_view name = fields.substr(0, colon); name == "Connection") {
      announce_goodbye();
    } else {
      list.push_back(field(name, {value.data(), value.size()}));
    }
  }
  const nghttp2_extpri order{.urgency = static_cast<std::uint32_t>(on.rank())};
  check(nghttp2_session_change_extpri_stream_priority(session_.get(), on.id(), &order, 1));
  const nghttp2_data_provider body{.read_callback = callbacks::size_data};
  check(
      nghttp2_submit_response(session_.get(), on.id(), list.data(), list.size(), has_body ? &body : nullptr));
}

bool http2_session::has_window(const http2_stream& which) const {
  return nghttp2_session_get_stream_remote_window_size(session_.get(), which.id()) > 0;
}

void http2_session::resume(const http2_stream& which) {
  nghttp2_session_resume_data(session_.get(), which.id());  // it fails if the stream had not paused yet
}

void http2_session::reset(const http2_stream& which) {
  check(nghttp2_submit_rst_stream(session_.get(), 0, which.id(), NGHTTP2_INTERNAL_ERROR));
}

void http2_session::announce_goodbye() {
  if (!announced_ms_) {
    announced_ms_ = server_->owner.running_ms();
    check(nghttp2_submit_shutdown_notice(session_.get()));
  }
}

bool http2_session::goodbye_is_due(millis running_ms) const {
  return announced_ms_ && running_ms - *announced_ms_ >= goodbye_notice_ms;
}

void http2_session::say_goodbye() {
  check(nghttp2_submit_goaway(session_.get(), 0, nghttp2_session_get_last_proc_stream_id(session_.get()),
                              NGHTTP2_NO_ERROR, nullptr, 0));
}

void http2_session::renew_allowance() {
  allowance_ = std::max(allowance_ / 2, free_frames);
}

bool http2_session::over() const {
  return nghttp2_session_want_read(session_.get()) == 0 && nghttp2_session_want_write(session_.get()) == 0;
}

}  // namespace touchline::http
