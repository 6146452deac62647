#include "http/http2_caller.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>
#include <vector>

#include "util/assert.h"

namespace touchline::http {

// NOLINTBEGIN(*-reinterpret-cast): nghttp2's bytes are unsigned
struct http2_caller::callbacks {
  static exchange& open_of(void* caller) { return static_cast<http2_caller*>(caller)->open_; }

  static std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
    return {reinterpret_cast<const char*>(bytes), size};
  }

  static nghttp2_nv field_of(std::pair<std::string, std::string>& field) {
    return {reinterpret_cast<std::uint8_t*>(field.first.data()),
            reinterpret_cast<std::uint8_t*>(field.second.data()), field.first.size(), field.second.size(),
            NGHTTP2_NV_FLAG_NONE};
  }

  static ssize_t give_body(nghttp2_session* /*session*/, std::int32_t /*stream*/, std::uint8_t* buffer,
                           std::size_t room, std::uint32_t* flags, nghttp2_data_source* /*source*/,
                           void* caller) {
    exchange& open = open_of(caller);
    const std::size_t given = open.request_body.copy(reinterpret_cast<char*>(buffer), room, open.sent_bytes);
    open.sent_bytes += given;
    if (open.sent_bytes == open.request_body.size()) {
      *flags |= NGHTTP2_DATA_FLAG_EOF;
    }
    return static_cast<ssize_t>(given);
  }

  static int on_field(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/, const std::uint8_t* name,
                      std::size_t name_bytes, const std::uint8_t* value, std::size_t value_bytes,
                      std::uint8_t /*flags*/, void* caller) {
    exchange& open = open_of(caller);
    const auto& field = open.fields.emplace_back(text_of(name, name_bytes), text_of(value, value_bytes));
    open.field_bytes += name_bytes + value_bytes;
    const bool is_valid = field.first != ":status" || absl::SimpleAtoi(field.second, &open.status);
    return is_valid && open.field_bytes <= max_head_bytes ? 0 : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, std::int32_t /*stream*/,
                     const std::uint8_t* data, std::size_t size, void* caller) {
    const std::string& body = open_of(caller).body.append(text_of(data, size));
    return body.size() <= static_cast<http2_caller*>(caller)->max_body_bytes_ ? 0
                                                                              : NGHTTP2_ERR_CALLBACK_FAILURE;
  }

  static int on_frame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* caller) {
    const nghttp2_frame_hd& head = frame->hd;
    if ((head.type == NGHTTP2_HEADERS || head.type == NGHTTP2_DATA) &&
        (head.flags & NGHTTP2_FLAG_END_STREAM) != 0) {
      open_of(caller).outcome = read_outcome::complete;
    }
    return 0;
  }

  static int on_close(nghttp2_session* /*session*/, std::int32_t /*stream*/, std::uint32_t /*error*/,
                      void* caller) {
    exchange& open = open_of(caller);
    open.closed = true;
    if (open.outcome != read_outcome::complete) {
      open.outcome = read_outcome::malformed;
    }
    return 0;
  }
};
// NOLINTEND(*-reinterpret-cast)

http2_caller::http2_caller(std::size_t max_body_bytes)
    : max_body_bytes_(max_body_bytes), session_(nullptr, nghttp2_session_del) {
  nghttp2_session_callbacks* hooks = nullptr;
  nghttp2_session* session = nullptr;
  TOUCHLINE_ASSERT(nghttp2_session_callbacks_new(&hooks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(hooks, callbacks::on_field);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(hooks, callbacks::on_data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(hooks, callbacks::on_frame);
  nghttp2_session_callbacks_set_on_stream_close_callback(hooks, callbacks::on_close);
  const int made = nghttp2_session_client_new(&session, hooks, this);
  nghttp2_session_callbacks_del(hooks);
  TOUCHLINE_ASSERT(made == 0);
  session_.reset(session);
  // TCP's own window is enough for one response at a time, and a smaller one would cost round trips.
  const auto settings = std::to_array<nghttp2_settings_entry>(
      {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0}, {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, NGHTTP2_MAX_WINDOW_SIZE}});
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, NGHTTP2_MAX_WINDOW_SIZE);
}

void http2_caller::send(const client_request& request, std::string_view scheme, std::string_view authority) {
  TOUCHLINE_ASSERT(!request.chunked && !request.pipelined);
  std::vector<std::pair<std::string, std::string>> fields;
  fields.emplace_back(":method", request.verb);
  fields.emplace_back(":scheme", scheme);
  fields.emplace_back(":authority", authority);
  fields.emplace_back(":path", request.target);
  for (const absl::string_view line :
       absl::StrSplit(std::string(request.headers), "\r\n", absl::SkipEmpty())) {
    fields.push_back(absl::StrSplit(line, absl::MaxSplits(": ", 1)));
  }
  std::vector<nghttp2_nv> listed(fields.size());
  std::ranges::transform(fields, listed.begin(), callbacks::field_of);
  const nghttp2_data_provider body{.read_callback = callbacks::give_body};
  open_ = {.request_body = std::string(request.body)};
  TOUCHLINE_ASSERT(
      nghttp2_submit_request(session_.get(), nullptr, listed.data(), listed.size(), &body, nullptr) > 0);
  make_frames();
}

read_outcome http2_caller::read(std::string_view input, http_message& into) {
  // NOLINTNEXTLINE(*-reinterpret-cast)
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(input.data());
  if (nghttp2_session_mem_recv(session_.get(), bytes, input.size()) < 0) {
    return read_outcome::malformed;
  }
  make_frames();
  if (open_.outcome != read_outcome::complete) {
    return nghttp2_session_want_read(session_.get()) == 0 ? read_outcome::malformed : open_.outcome;
  }
  const auto ended = std::make_shared<exchange>(std::exchange(open_, {}));
  into = {.status = ended->status,
          .keep_alive = ended->closed && takes_requests(),
          .body = ended->body,
          .storage = ended};
  for (const auto& [name, value] : ended->fields) {
    into.fields.push_back({name, value});
  }
  return read_outcome::complete;
}

void http2_caller::make_frames() {
  const std::uint8_t* frame = nullptr;
  for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &frame)) > 0;) {
    output_ += callbacks::text_of(frame, static_cast<std::size_t>(size));
  }
}

bool http2_caller::takes_requests() const {
  return nghttp2_session_check_request_allowed(session_.get()) != 0;
}

}  // namespace touchline::http
