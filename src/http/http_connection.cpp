#include <fmt/format.h>

#include <algorithm>

#include "http/http2_caller.h"
#include "http/http_client.h"
#include "http/http_reader.h"
#include "io/alpn.h"
#include "io/dialer.h"
#include "io/stream.h"
#include "io/tcp_info.h"
#include "util/bytes.h"

namespace touchline::http {
namespace {

constexpr millis first_redial_ms = 130;
constexpr millis last_redial_ms = 2 * first_redial_ms;
constexpr std::string_view scheme_end = "://";

std::string_view authority_of(std::string_view origin) {
  return origin.empty() ? origin : origin.substr(origin.find(scheme_end) + scheme_end.size());
}

const io::tls_client& system_trust() {
  static const io::tls_client client({}, {}, {});
  return client;
}

client_response response_from(const http_message& head, std::string_view body) {
  return {.status = head.status, .body = body, .fields = {head.fields.data(), head.fields.size()}};
}

}  // namespace

io::endpoint endpoint_of(std::string_view url) {
  const std::string origin = split_url(url).origin;
  return io::split_endpoint(authority_of(origin), origin.starts_with("https") ? "443" : "80");
}

/// Whatever runs the callback does nothing after it, since the callback may destroy this object.
class http_connection::state final : public io::watcher {
 public:
  state(io::loop& owner, std::string_view origin, http_client_options options)
      : loop_(owner),
        origin_(split_url(origin).origin),
        options_(std::move(options)),
        stream_(owner.peer_poller(), *this) {}
  ~state() override {
    loop_.cancel(deadline_);
    loop_.cancel(redial_);
  }

  void send(const client_request& request, callback done, callback on_piece) {
    if (busy() && request.pipelined && is_open()) {
      ++unwanted_answers_;
      loop_.cancel(deadline_);
      loop_.cancel(redial_);  // which would repeat only the first request
    } else if (busy() || request.http2 != (http2_ != nullptr)) {
      close();
    }
    done_ = std::move(done);
    on_piece_ = on_piece ? std::make_shared<callback>(std::move(on_piece)) : nullptr;
    head_given_ = false;
    first_input_ms_ = 0;
    last_input_ms_ = 0;
    no_body_ = request.verb == "HEAD";
    uploading_ = request.chunked;
    chunks_.clear();
    deadline_ = loop_.after(request.timeout_ms, [this] { fail("timed out"); });
    const std::string head = request.http2 ? frames_of(request) : head_of(request);
    const std::string_view body = request.http2 ? "" : request.body;
    if (stream_.is_open()) {
      stream_.write({std::string_view(head), body});
    } else {
      connect(share(head + std::string(body)), first_redial_ms);
    }
  }

  void send_chunk(std::string_view bytes, bool last) {
    if (!busy() || !uploading_) {
      return;
    }
    uploading_ = !last;
    const shared_bytes& framed =
        chunks_.emplace_back(share((bytes.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes)) +
                                   (last ? "0\r\n\r\n" : "")));
    if (stream_.is_open()) {
      stream_.write({framed});
    }
  }

  void close() {
    loop_.cancel(deadline_);
    loop_.cancel(redial_);
    done_ = nullptr;
    on_piece_ = nullptr;
    dialer_.cancel();
    stream_.close();
    reader_ = {};
    http2_.reset();
    input_.clear();
    unwanted_answers_ = 0;
  }

  void abort() {
    if (stream_.is_open()) {
      stream_.abort();
    }
    close();
  }

  void pause_reading(bool paused) {
    paused_ = paused;
    if (!paused && stream_.is_open()) {
      stream_.revisit();
    }
  }

  [[nodiscard]] bool busy() const { return done_ != nullptr; }
  [[nodiscard]] bool is_open() const { return stream_.is_open(); }
  [[nodiscard]] millis first_input_ms() const { return first_input_ms_; }
  [[nodiscard]] millis last_input_ms() const { return last_input_ms_; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const {
    return io::progress_of(stream_.fd()).value_or(io::tcp_progress{}).acknowledged_bytes;
  }

 private:
  [[nodiscard]] std::string head_of(const client_request& request) const {
    const bool has_body = !request.body.empty() || request.verb == "POST" || request.verb == "PUT";
    const std::string length = has_body ? fmt::format("Content-Length: {}\r\n", request.body.size()) : "";
    return fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n{}{}\r\n", request.verb,
                       request.target.empty() ? "/" : request.target,
                       request.host.empty() ? authority_of(origin_) : request.host, request.headers,
                       request.chunked ? "Transfer-Encoding: chunked\r\n" : length);
  }

  /// Those that the server's window has room for.
  std::string frames_of(const client_request& request) {
    if (!http2_) {
      http2_ = std::make_unique<http2_caller>(options_.max_response_bytes);
    }
    http2_->send(request, origin_.starts_with("https") ? "https" : "http", authority_of(origin_));
    return http2_->take_output();
  }

  void connect(const shared_bytes& request, millis redial_ms) {
    if (origin_.empty()) {
      fail_soon("the URL must start with http:// or https:// and a host");
      return;
    }
    const bool secure = origin_.starts_with("https");
    const io::endpoint to = endpoint_of(origin_);
    dialer_.dial(
        loop_, to, options_.source_address,
        [this, secure, host = to.host, request, redial_ms](io::unique_fd socket, const std::string& failure) {
          if (!socket) {
            fail_soon(failure);
            return;
          }
          redial_if_unanswered(socket.get(), request, redial_ms);
          stream_.open(std::move(socket), secure ? start_tls(host) : nullptr);
          stream_.write({request});
          for (const shared_bytes& chunk : chunks_) {
            stream_.write({chunk});
          }
          dialer_.cancel();
        });
  }

  /// TCP repeats a lost SYN after a whole second, which is longer than a viewer can wait.
  void redial_if_unanswered(int fd, const shared_bytes& request, millis after_ms) {
    if (after_ms > last_redial_ms) {
      return;
    }
    const auto jitter_ms = static_cast<millis>(util::stable_hash(fd, loop_.now_ms()) % (after_ms / 2));
    redial_ = loop_.after(after_ms + jitter_ms, [this, fd, request, after_ms] {
      if (busy() && stream_.is_open() && io::is_connecting(fd)) {
        stream_.close();
        connect(request, 2 * after_ms);
      }
    });
  }

  io::tls_session start_tls(const std::string& host) {
    if (!options_.tls_sessions) {
      options_.tls_sessions = make_tls_session_cache();
    }
    io::tls_session session =
        (options_.tls ? *options_.tls : system_trust()).connect(host, *options_.tls_sessions);
    if (http2_) {
      io::ask_for_http2(session.get());
    }
    return session;
  }

  void on_ready(std::uint32_t events) override {
    stream_.notice(events);
    if (paused_) {
      return;
    }
    std::string_view input = stream_.read(loop_.read_buffer());
    if (stream_.has_input()) {
      stream_.revisit();
    }
    if (http2_) {
      read_frames(input);
      return;
    }
    if (!busy()) {
      if (!input.empty() || stream_.ended()) {
        close();
      }
      return;
    }
    if (!input.empty()) {
      last_input_ms_ = loop_.now_ms();
      first_input_ms_ = first_input_ms_ == 0 ? last_input_ms_ : first_input_ms_;
    }
    std::string joined = std::exchange(input_, {});
    if (!joined.empty()) {
      input = joined.append(input);
    }
    read_response(input);
  }

  void read_frames(std::string_view input) {
    http_message response;
    const read_outcome outcome = http2_->read(input, response);
    if (const std::string output = http2_->take_output(); !output.empty()) {
      stream_.write({std::string_view(output)});
    }
    if (!busy()) {
      if (outcome != read_outcome::incomplete || stream_.ended() || !http2_->takes_requests()) {
        close();
      }
    } else if (outcome == read_outcome::complete) {
      finish(response, true);
    } else if (outcome != read_outcome::incomplete) {
      fail("the answer is not HTTP/2, or is broken off or too large");
    } else if (stream_.ended()) {
      fail_as_ended();
    }
  }

  void fail_as_ended() {
    const std::string failure = stream_.failure();
    fail(failure.empty() ? "the server closed the connection" : failure);
  }

  void read_response(std::string_view input) {
    http_message response;
    read_outcome outcome = reader_.read(input, {options_.max_response_bytes, no_body_}, response);
    while (outcome == read_outcome::complete && (response.status < 200 || unwanted_answers_ > 0)) {
      if (response.status >= 200) {
        --unwanted_answers_;
        first_input_ms_ = last_input_ms_ = input.empty() ? 0 : last_input_ms_;
      }
      response = {};
      outcome = reader_.read(input, {options_.max_response_bytes, no_body_}, response);
    }
    if (outcome == read_outcome::incomplete && stream_.ended_by_peer()) {
      outcome = reader_.read_end(response);
    }
    if (outcome == read_outcome::complete) {
      finish(response, input.empty());
    } else if (outcome != read_outcome::incomplete) {
      fail("the answer is not HTTP, or is too large");
    } else if (const std::optional<std::string> piece = take_piece()) {
      input_ = input;
      give_piece(*piece);
    } else if (stream_.ended()) {
      fail_as_ended();
    } else {
      input_ = input;
    }
  }

  std::optional<std::string> take_piece() {
    if (!on_piece_ || reader_.unfinished() == nullptr) {
      return std::nullopt;
    }
    std::string piece = reader_.take_body();
    return std::exchange(head_given_, true) && piece.empty() ? std::nullopt : std::optional(std::move(piece));
  }

  void give_piece(std::string_view piece) {
    if (stream_.ended()) {
      stream_.revisit();  // to fail
    }
    const http_reader<false> keeps_head = reader_;
    const std::shared_ptr<callback> on_piece = on_piece_;
    (*on_piece)(response_from(*keeps_head.unfinished(), piece));
  }

  void finish(const http_message& response, bool nothing_follows) {
    const callback done = std::exchange(done_, nullptr);
    on_piece_ = nullptr;
    loop_.cancel(deadline_);
    if (!response.keep_alive || !nothing_follows || uploading_ || stream_.ended() ||
        stream_.queued_bytes() > 0) {
      close();
    }
    done(response_from(response, response.body));
  }

  void fail(std::string_view cause) {
    const callback done = std::exchange(done_, nullptr);
    if (!stream_.connected()) {
      dialer_.skip_address();
    }
    close();
    done({.error = cause});
  }

  void fail_soon(const std::string& cause) {
    loop_.cancel(deadline_);
    deadline_ = loop_.after(0, [this, cause] { fail(cause); });
  }

  io::loop& loop_;
  std::string origin_;
  http_client_options options_;
  io::dialer dialer_;
  io::stream stream_;
  http_reader<false> reader_;
  std::unique_ptr<http2_caller> http2_;  // in place of that, on a connection that speaks it
  std::string input_;                    // received, and not yet parsed
  std::vector<shared_bytes> chunks_;     // of the request, in case it must dial again
  unsigned unwanted_answers_ = 0;        // that come before the one that `done_` waits for
  bool uploading_ = false;
  callback done_;
  std::shared_ptr<callback> on_piece_;
  io::loop::timer_id deadline_ = 0;
  io::loop::timer_id redial_ = 0;
  millis first_input_ms_ = 0;
  millis last_input_ms_ = 0;
  bool head_given_ = false;
  bool no_body_ = false;
  bool paused_ = false;
};

url_parts split_url(std::string_view url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) {
    return {};
  }
  url = url.substr(0, url.find('#'));
  const std::size_t host_start = url.find(scheme_end) + scheme_end.size();
  const std::size_t host_end = std::min(url.find_first_of("/?", host_start), url.size());
  if (host_end == host_start) {
    return {};
  }
  const std::string_view target = url.substr(host_end);
  return {std::string(url.substr(0, host_end)), (target.starts_with('/') ? "" : "/") + std::string(target)};
}

std::string_view client_response::header(std::string_view name) const {
  return find_field(fields, name);
}

http_connection::http_connection(io::loop& owner, std::string_view origin, const http_client_options& options)
    : state_(std::make_unique<state>(owner, origin, options)) {}

http_connection::~http_connection() = default;

void http_connection::send(const client_request& request, callback done, callback on_piece) {
  state_->send(request, std::move(done), std::move(on_piece));
}

void http_connection::send_chunk(std::string_view bytes, bool last) {
  state_->send_chunk(bytes, last);
}

void http_connection::close() {
  state_->close();
}

void http_connection::abort() {
  state_->abort();
}

void http_connection::pause_reading(bool paused) {
  state_->pause_reading(paused);
}

bool http_connection::busy() const {
  return state_->busy();
}

bool http_connection::is_open() const {
  return state_->is_open();
}

millis http_connection::first_input_ms() const {
  return state_->first_input_ms();
}

millis http_connection::last_input_ms() const {
  return state_->last_input_ms();
}

std::uint64_t http_connection::acknowledged_bytes() const {
  return state_->acknowledged_bytes();
}

}  // namespace touchline::http
