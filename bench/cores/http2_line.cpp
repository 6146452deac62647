#include <absl/container/node_hash_map.h>
#include <absl/strings/str_split.h>
#include <nghttp2/nghttp2.h>

#include <vector>

#include "io/alpn.h"
#include "io/stream.h"
#include "line.h"

namespace touchline::bench {
namespace {

// Chromium's.
constexpr std::uint32_t stream_window_bytes = 6 << 20;
constexpr std::int32_t connection_window_bytes = 15 << 20;

// NOLINTBEGIN(*-reinterpret-cast): nghttp2's bytes are unsigned
class multiplexed_line final : public line, io::watcher {
 public:
  multiplexed_line(io::loop& owner, const std::string& origin, const io::tls_client& tls)
      : loop_(owner), stream_(owner.peer_poller(), *this), session_(new_session(), nghttp2_session_del) {
    const io::endpoint to = http::endpoint_of(origin);
    io::tls_session secured = tls.connect(to.host, *tickets_);
    io::ask_for_http2(secured.get());
    stream_.open(io::start_connect(io::numeric_address(to).value(), ""), std::move(secured));
    const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, stream_window_bytes};
    nghttp2_submit_settings(session_.get(), 0, &window, 1);
    nghttp2_session_set_local_window_size(session_.get(), 0, 0, connection_window_bytes);
  }

  void ask(const http::client_request& request, callback done) override {
    std::vector<std::pair<std::string, std::string>> fields{{":method", std::string(request.verb)},
                                                            {":scheme", "https"},
                                                            {":authority", "edge"},
                                                            {":path", std::string(request.target)}};
    for (const absl::string_view each :
         absl::StrSplit(std::string(request.headers), "\r\n", absl::SkipEmpty())) {
      fields.push_back(absl::StrSplit(each, absl::MaxSplits(": ", 1)));
    }
    std::vector<nghttp2_nv> listed;
    listed.reserve(fields.size());
    for (auto& [name, value] : fields) {
      listed.push_back({reinterpret_cast<std::uint8_t*>(name.data()),
                        reinterpret_cast<std::uint8_t*>(value.data()), name.size(), value.size(), 0});
    }
    const nghttp2_data_provider body{.read_callback = give_body};
    const std::int32_t id = nghttp2_submit_request(session_.get(), nullptr, listed.data(), listed.size(),
                                                   request.body.empty() ? nullptr : &body, nullptr);
    open_[id] = {.body = std::string(request.body), .done = std::move(done)};
    send_frames();
  }

 private:
  struct exchange {
    std::string body;
    callback done;
    light_answer answer;
  };

  static multiplexed_line& of(void* self) { return *static_cast<multiplexed_line*>(self); }
  static std::string_view text_of(const std::uint8_t* bytes, std::size_t size) {
    return {reinterpret_cast<const char*>(bytes), size};
  }

  /// Every body fits in one frame.
  static ssize_t give_body(nghttp2_session* /*session*/, std::int32_t id, std::uint8_t* into,
                           std::size_t room, std::uint32_t* flags, nghttp2_data_source* /*source*/,
                           void* self) {
    *flags |= NGHTTP2_DATA_FLAG_EOF;
    return static_cast<ssize_t>(of(self).open_[id].body.copy(reinterpret_cast<char*>(into), room));
  }

  nghttp2_session* new_session() {
    nghttp2_session_callbacks* on = nullptr;
    nghttp2_session_callbacks_new(&on);
    nghttp2_session_callbacks_set_on_header_callback(
        on, [](nghttp2_session*, const nghttp2_frame* frame, const std::uint8_t* name, std::size_t name_bytes,
               const std::uint8_t* value, std::size_t value_bytes, std::uint8_t, void* self) {
          of(self).open_[frame->hd.stream_id].answer.add_field(text_of(name, name_bytes),
                                                               text_of(value, value_bytes));
          return 0;
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        on, [](nghttp2_session*, std::uint8_t, std::int32_t id, const std::uint8_t* bytes, std::size_t size,
               void* self) {
          of(self).open_[id].answer.add_body(text_of(bytes, size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        on, [](nghttp2_session*, std::int32_t id, std::uint32_t error, void* self) {
          exchange& closed = of(self).closed_.emplace_back(std::move(of(self).open_.extract(id).mapped()));
          closed.answer.status = error == NGHTTP2_NO_ERROR ? closed.answer.status : 0;
          return 0;
        });
    nghttp2_session* made = nullptr;
    nghttp2_session_client_new(&made, on, this);
    nghttp2_session_callbacks_del(on);
    return made;
  }

  void send_frames() {
    const std::uint8_t* frame = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_.get(), &frame)) > 0;) {
      stream_.queue(text_of(frame, static_cast<std::size_t>(size)));
    }
    stream_.flush();
  }

  /// A connection that ends is not made again, so its viewer's later segments count as missed.
  void on_ready(std::uint32_t events) override {
    stream_.notice(events);
    const std::string_view input = stream_.read(loop_.read_buffer());
    if (stream_.has_input()) {
      stream_.revisit();
    }
    nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const std::uint8_t*>(input.data()),
                             input.size());
    send_frames();
    for (const exchange& each : std::exchange(closed_, {})) {
      each.done(each.answer);
    }
  }

  io::loop& loop_;
  std::shared_ptr<io::tls_session_cache> tickets_ = http::make_tls_session_cache();
  io::stream stream_;
  absl::node_hash_map<std::int32_t, exchange> open_;
  std::vector<exchange> closed_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};
// NOLINTEND(*-reinterpret-cast)

}  // namespace

std::unique_ptr<line> http2_line(io::loop& owner, const std::string& origin, const io::tls_client& tls) {
  return std::make_unique<multiplexed_line>(owner, origin, tls);
}

}  // namespace touchline::bench
