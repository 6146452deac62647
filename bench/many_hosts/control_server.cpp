// The least that can be done for viewers over HTTPS: one paced write of ready bytes for each held request.
// Run in place of each edge, it shows what the hosts and their network allow. Viewers are those of `rehearse
// --peer`.
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <csignal>
#include <deque>
#include <memory>
#include <span>

#include "../segment_folder.h"

namespace touchline::bench {
namespace {

struct control_options {
  std::string listen;
  std::string folder;
  std::string certificate;
  std::string key;
  double mbit_s = 0;
};

millis wall_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

class control_server {
 public:
  explicit control_server(const control_options& options)
      : mbit_s_(options.mbit_s), door_(io::listen_on(options.listen)), folder_(options.folder) {
    if (SSL_CTX_use_certificate_chain_file(tls_.get(), options.certificate.c_str()) != 1 ||
        SSL_CTX_use_PrivateKey_file(tls_.get(), options.key.c_str(), SSL_FILETYPE_PEM) != 1) {
      throw std::runtime_error("the certificate or its key cannot be read");
    }
    watch(door_.get());
    watch(folder_.fd());
  }

  [[noreturn]] void run() {
    std::array<epoll_event, 256> events{};
    while (true) {
      const int count = epoll_wait(epoll_.get(), events.data(), events.size(), due_.empty() ? -1 : 1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (event.data.fd == door_.get()) {
          accept_viewer();
        } else if (event.data.fd == folder_.fd()) {
          load_segments();
        } else {
          read_request(event.data.fd);
        }
      }
      send_due();
    }
  }

 private:
  using clock = std::chrono::steady_clock;
  struct connection {
    io::unique_fd socket;
    std::unique_ptr<SSL, decltype(&SSL_free)> tls{nullptr, SSL_free};
    std::size_t wanted = 0;
  };

  void watch(int fd) {
    epoll_event interest{.events = EPOLLIN, .data = {.fd = fd}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &interest);
  }

  void accept_viewer() {
    const int fd = accept4(door_.get(), nullptr, nullptr, SOCK_NONBLOCK);
    if (fd < 0) {
      return;
    }
    connections_.resize(std::max<std::size_t>(connections_.size(), fd + 1));
    connection& added = *(connections_[fd] = std::make_shared<connection>());
    added.socket.reset(fd);
    added.tls.reset(SSL_new(tls_.get()));
    SSL_set_fd(added.tls.get(), fd);
    SSL_set_accept_state(added.tls.get());
    watch(fd);
  }

  void read_request(int fd) {
    connection& from = *connections_[fd];
    const int got = SSL_read(from.tls.get(), request_.data(), static_cast<int>(request_.size()));
    if (got <= 0) {
      if (SSL_get_error(from.tls.get(), got) != SSL_ERROR_WANT_READ) {
        ERR_clear_error();
        connections_[fd].reset();
      }
    } else if (const auto number = segment_named_in({request_.data(), static_cast<std::size_t>(got)})) {
      from.wanted = *number;
      (*number < answers_.size() ? due_ : held_).emplace_back(connections_[fd]);
    } else {  // a worker reads the clock
      write(from, fmt::format("HTTP/1.1 200 OK\r\nTouchline-Cluster-Time: {}\r\nContent-Length: 0\r\n\r\n",
                              wall_ms()));
    }
  }

  void load_segments() {
    constexpr std::size_t personal_bytes = 900;  // an edge's other headers, and its viewer box
    folder_.refresh();
    while (const shared_bytes segment = folder_.find(answers_.size())) {
      answers_.push_back(fmt::format(
          "HTTP/1.1 200 OK\r\nTouchline-Arrived: {}\r\nPadding: {}\r\nContent-Length: {}\r\n\r\n{}",
          wall_ms(), std::string(personal_bytes, 'x'), segment->size(), *segment));
    }
    for (const std::weak_ptr<connection>& each : std::exchange(held_, {})) {
      if (const auto open = each.lock()) {
        (open->wanted < answers_.size() ? due_ : held_).push_back(each);
      }
    }
  }

  void send_due() {
    constexpr std::chrono::milliseconds most_saved(2);
    const clock::time_point now = clock::now();
    for (next_send_ = std::max(next_send_, now - most_saved); !due_.empty() && next_send_ <= now;
         due_.pop_front()) {
      if (const auto open = due_.front().lock(); open && open->wanted < answers_.size()) {
        const std::string& answer = answers_[open->wanted];
        write(*open, answer);
        const double bits = 8 * static_cast<double>(answer.size());
        next_send_ += std::chrono::nanoseconds(mbit_s_ > 0 ? std::lround(1000 * bits / mbit_s_) : 0);
      }
    }
  }

  /// An answer that does not fit the socket's buffer ends the connection.
  static void write(const connection& to, std::string_view bytes) {
    if (SSL_write(to.tls.get(), bytes.data(), static_cast<int>(bytes.size())) <= 0) {
      shutdown(to.socket.get(), SHUT_RDWR);
    }
  }

  double mbit_s_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_{SSL_CTX_new(TLS_server_method()), SSL_CTX_free};
  io::unique_fd epoll_ = io::checked_fd(epoll_create1(0), "an epoll instance");
  io::unique_fd door_;
  segment_folder folder_;
  std::array<char, 4096> request_{};
  std::vector<std::string> answers_;
  std::vector<std::shared_ptr<connection>> connections_;  // by descriptor
  std::deque<std::weak_ptr<connection>> held_;
  std::deque<std::weak_ptr<connection>> due_;
  clock::time_point next_send_;
};

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  touchline::bench::control_options options;
  CLI::App app("Serves a folder of segments over HTTPS, and does nothing else.");
  app.add_option("listen", options.listen, "host:port")->required();
  app.add_option("folder", options.folder, "Filled by touchline_bench_backend")->required();
  app.add_option("--certificate", options.certificate)->required();
  app.add_option("--key", options.key)->required();
  app.add_option("--mbit-s", options.mbit_s, "Paces the burst (no pacing)");
  CLI11_PARSE(app, argc, argv);
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  touchline::bench::control_server(options).run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
