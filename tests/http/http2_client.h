// A client of HTTP/2 over TLS, by nghttp2, that reads and writes only when it is told to.
#pragma once

#include <nghttp2/nghttp2.h>

#include <map>

#include "http/https_fixture.h"
#include "util/metrics.h"

namespace touchline::http {

class http2_client {
 public:
  struct answer {
    std::map<std::string, std::string> fields;
    std::string body;
    bool whole = false;
    bool closed = false;
  };
  using field_list = std::vector<std::pair<std::string, std::string>>;

  static constexpr std::uint32_t wide_window = 1U << 30;

  http2_client(io::loop& events, const std::string& address, std::uint32_t window = wide_window)
      : loop_(events), tls_(events, address) {
    tls_.offer("\2h2\10http/1.1");
    tls_.finish_handshake();
    nghttp2_session_callbacks* table = nullptr;
    nghttp2_session_callbacks_new(&table);
    nghttp2_session_callbacks_set_on_header_callback(table, on_header);
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(table, on_data);
    nghttp2_session_callbacks_set_on_frame_recv_callback(table, on_frame);
    nghttp2_session_callbacks_set_on_stream_close_callback(table, on_close);
    nghttp2_session_client_new(&session_, table, this);
    nghttp2_session_callbacks_del(table);
    const nghttp2_settings_entry setting{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, window};
    nghttp2_submit_settings(session_, 0, &setting, 1);
    nghttp2_session_set_local_window_size(session_, 0, 0, wide_window);
    flush();
  }
  http2_client(const http2_client&) = delete;
  http2_client& operator=(const http2_client&) = delete;
  ~http2_client() { nghttp2_session_del(session_); }

  /// Its body, if it is to have one, follows by send_body().
  int ask(const std::string& path, const std::string& method = "GET", field_list fields = {}) {
    fields.insert(fields.begin(),
                  {{":method", method}, {":scheme", "https"}, {":authority", "a"}, {":path", path}});
    std::vector<nghttp2_nv> list;
    for (auto& [name, value] : fields) {
      list.push_back({reinterpret_cast<std::uint8_t*>(name.data()),
                      reinterpret_cast<std::uint8_t*>(value.data()), name.size(), value.size(), 0});
    }
    const std::uint8_t flags = method == "PUT" ? NGHTTP2_FLAG_NONE : NGHTTP2_FLAG_END_STREAM;
    const int id = nghttp2_submit_headers(session_, flags, -1, nullptr, list.data(), list.size(), nullptr);
    flush();
    return id;
  }
  void send_body(int id, std::string_view bytes, bool last = true) {
    send_raw(frame(NGHTTP2_DATA, last ? NGHTTP2_FLAG_END_STREAM : 0, id, bytes));
  }
  void cancel(int id) { send_raw(frame(NGHTTP2_RST_STREAM, 0, id, {"\0\0\0\10", 4})); }
  void send_raw(std::string_view frames) { tls_.send(frames); }
  static std::string frame(int type, int flags, int id, std::string_view payload) {
    std::string bytes;
    const auto size = static_cast<int>(payload.size());
    for (const int byte : {size >> 16, size >> 8, size, type, flags, id >> 24, id >> 16, id >> 8, id}) {
      bytes += static_cast<char>(byte);
    }
    return bytes.append(payload);
  }

  bool reads_until(const std::function<bool()>& done) {
    return run_until(loop_, [&] {
      for (std::string bytes; !done() && !(bytes = tls_.read_now()).empty();) {
        nghttp2_session_mem_recv(session_, reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
        flush();
      }
      return done();
    });
  }
  answer& await(int id) {
    EXPECT_TRUE(reads_until([&] { return answers[id].whole || answers[id].closed; }));
    return answers[id];
  }
  answer& get(const std::string& path) { return await(ask(path)); }
  bool is_dropped() {
    return run_until(loop_, [&] { return io::peer_has_closed(fd()); });
  }
  [[nodiscard]] int fd() const { return tls_.fd(); }
  void close() { tls_.close(); }

  std::map<int, answer> answers;
  bool said_goodbye = false;

 private:
  static http2_client& of(void* self) { return *static_cast<http2_client*>(self); }
  // NOLINTNEXTLINE(readability-function-size): nghttp2 sets the parameters
  static int on_header(nghttp2_session* /*session*/, const nghttp2_frame* frame, const std::uint8_t* name,
                       std::size_t name_size, const std::uint8_t* value, std::size_t value_size,
                       std::uint8_t /*flags*/, void* self) {
    of(self).answers[frame->hd.stream_id].fields[{name, name + name_size}].assign(value, value + value_size);
    return 0;
  }
  static int on_data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, std::int32_t id,
                     const std::uint8_t* bytes, std::size_t size, void* self) {
    of(self).answers[id].body.append(reinterpret_cast<const char*>(bytes), size);
    return 0;
  }
  static int on_frame(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    of(self).said_goodbye |= frame->hd.type == NGHTTP2_GOAWAY;
    if (frame->hd.type <= NGHTTP2_HEADERS && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0) {
      of(self).answers[frame->hd.stream_id].whole = true;
    }
    return 0;
  }
  static int on_close(nghttp2_session* /*session*/, std::int32_t id, std::uint32_t /*error*/, void* self) {
    of(self).answers[id].closed = true;
    return 0;
  }

  void flush() {
    const std::uint8_t* bytes = nullptr;
    for (ssize_t size = 0;
         (size = nghttp2_session_mem_send(session_, &bytes)) > 0 && !io::peer_has_closed(fd());) {
      tls_.send({reinterpret_cast<const char*>(bytes), static_cast<std::size_t>(size)});
    }
  }

  io::loop& loop_;
  tls_client tls_;
  nghttp2_session* session_ = nullptr;
};

struct http2_fixture : https_fixture {
  void SetUp() override {
    write_self_signed(certificate_file, key_file);
    serve();
  }
  void serve(http_server_options options = {}) {
    options.certificate_file = certificate_file;
    options.key_file = key_file;
    options.http2 = true;
    start(std::move(options));
  }

  /// The handler's end of it is the last of `held`.
  int hold(http2_client& client, const std::string& path = "/v1/hold") {
    const std::size_t before = held.size();
    const int id = client.ask(path);
    EXPECT_TRUE(holds(before + 1));
    return id;
  }
  void pass(millis span_ms) {
    run_until(events, [&, end_ms = events.now_ms() + span_ms] { return events.now_ms() >= end_ms; });
  }
  static double refusals(const std::string& reason) {
    return util::counter("touchline_http_refusals_total", "", {{"reason", reason}}).Value();
  }
};

}  // namespace touchline::http
