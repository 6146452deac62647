// The product's own HTTP server with nothing behind it, written to in slices as an edge does.
#include <sys/epoll.h>

#include <CLI/CLI.hpp>

#include "burst_log.h"
#include "http/http_server.h"
#include "io/poller.h"
#include "segment_folder.h"

namespace touchline::bench {
namespace {

constexpr millis slice_ms = 2;

class lean_server final : io::watcher {
 public:
  lean_server(io::loop& loop, const http::http_server_options& options, const std::string& folder, bool defer)
      : loop_(loop),
        folder_(folder),
        server_(loop, options, std::bind_front(&lean_server::handle, this)),
        defer_(defer) {
    loop.peer_poller().add(folder_.fd(), EPOLLIN, *this);
  }

 private:
  static void answer(http::response_handle reply, const shared_bytes& segment) {
    reply.respond({.content_type = "video/mp4", .tail = segment});
  }

  void handle(const http::request& request, http::response_handle reply) {
    const auto number = segment_named_in(request.path);
    if (!number) {
      reply.problem(404, "Ask for N.m4s.");
    } else if (const shared_bytes segment = folder_.find(*number)) {
      answer(reply, segment);
    } else {
      held_.emplace_back(reply, *number);
    }
  }

  void on_ready(std::uint32_t /*events*/) override {
    folder_.refresh();
    if (written_ == due_.size()) {
      due_ = std::exchange(held_, {});
      written_ = 0;
      log_.begin();
      write_slice();
    }
  }

  void write_slice() {
    const millis until_ms = loop_.now_ms() + slice_ms;
    for (; written_ < due_.size() && loop_.now_ms() < until_ms; ++written_) {
      answer(due_[written_].first, folder_.find(due_[written_].second));
    }
    const bool more = written_ < due_.size();
    server_.defer_reading(defer_ && more ? 10 * slice_ms : 0);
    if (more) {
      loop_.after(0, [this] { write_slice(); });
    } else {
      log_.end(written_);
    }
  }

  io::loop& loop_;
  segment_folder folder_;
  http::http_server server_;
  bool defer_;
  std::vector<std::pair<http::response_handle, std::size_t>> held_;
  std::vector<std::pair<http::response_handle, std::size_t>> due_;  // in the burst that is being written
  std::size_t written_ = 0;
  burst_log log_;
};

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  touchline::http::http_server_options options{.max_connections = 1'000'000};
  std::string folder;
  bool defer = true;
  CLI::App app("Serves a folder of segments with the product's HTTP server.");
  app.add_option("listen", options.listen)->required();
  app.add_option("folder", folder)->required();
  app.add_option("--mbit", options.burst_mbit_s);
  app.add_option("--certificate", options.certificate_file);
  app.add_option("--key", options.key_file);
  app.add_flag("!--no-defer", defer, "Read requests during the burst");
  CLI11_PARSE(app, argc, argv);
  touchline::io::loop loop;
  const touchline::bench::lean_server running(loop, options, folder, defer);
  loop.run();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
