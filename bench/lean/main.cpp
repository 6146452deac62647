// The lean server: the least that a host must do for its viewers, as a floor to measure the product against.
// It composites, writes, signs and checks receipts, and flushes them to a log. It has no joins, replicas,
// standbys, events or limits, so it is not for real viewers. `touchline rehearse --peer` plays them.
#include <sched.h>
#include <sys/eventfd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "io/loop.h"
#include "util/cores.h"
#include "util/crypto_context.h"
#include "worker.h"

namespace touchline::bench {
namespace {

struct lean_options {
  std::string feed;
  std::vector<std::string> listen;
  std::vector<std::string> forward_to;
  std::string certificate;
  std::string key;
  double mbit_s = 0;
};

[[noreturn]] void fail(const std::exception& error) {
  std::cerr << "touchline_bench_lean: " << error.what() << '\n';
  std::_Exit(2);
}

void run_worker(const worker_options& options, const segment_store& store, int wakeup,
                std::optional<int> core) try {
  // The limit on open files is for each table of them, and the kernel is quicker with one that is not shared.
  if (unshare(CLONE_FILES) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot have a table of files for each thread");
  }
  if (core) {
    util::keep_to_cores({&*core, 1});
  }
  util::use_own_crypto_context();
  worker(options, store, wakeup).run();
} catch (const std::exception& error) {
  fail(error);
}

void run(const lean_options& options) try {
  io::loop loop;
  std::optional<io::tls_server> tls;
  if (!options.certificate.empty()) {
    tls.emplace(options.certificate, options.key, nullptr);
  }
  segment_store store;
  std::vector<io::unique_fd> wakeups;
  const std::vector<int> cores = util::allowed_cores();
  const std::size_t threads = options.listen.size();
  for (std::size_t index = 0; index < threads; ++index) {
    wakeups.push_back(io::checked_fd(eventfd(0, EFD_NONBLOCK), "an eventfd"));
    std::thread(run_worker,
                worker_options{options.listen[index], tls ? &*tls : nullptr,
                               options.mbit_s / static_cast<double>(threads)},
                std::cref(store), wakeups.back().get(),
                threads % cores.size() == 0 ? std::optional(cores[index % cores.size()]) : std::nullopt)
        .detach();
  }
  peer_feed feed(loop, options.forward_to, [&](peer_segment published) {
    store.add(std::make_shared<shared_segment>(std::move(published), feed.match(), loop.wall_ms()));
    for (const io::unique_fd& wakeup : wakeups) {
      eventfd_write(wakeup.get(), 1);
    }
  });
  http::http_server origin(loop, {.listen = options.feed, .max_body_bytes = peer_feed::max_segment_bytes},
                           std::bind_front(&peer_feed::take, &feed));
  origin.on_head(std::bind_front(&peer_feed::take_parts, &feed));
  loop.run();
} catch (const std::exception& error) {
  fail(error);
}

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  touchline::bench::lean_options options;
  CLI::App app("Serves each viewer's composite with the least work. It is a floor for benchmarks.");
  app.add_option("--feed", options.feed, "HOST:PORT that takes the publisher's requests, in plain HTTP")
      ->required();
  app.add_option("--listen", options.listen, "HOST:PORT for viewers. Each has a thread");
  app.add_option("--forward", options.forward_to, "URLs of other hosts' --feed, to pass the feed to");
  app.add_option("--certificate", options.certificate, "Viewers get HTTPS")
      ->needs(app.add_option("--key", options.key));
  app.add_option("--mbit", options.mbit_s, "Pace all threads together to this many Mbit/s");
  CLI11_PARSE(app, argc, argv);
  touchline::bench::run(options);
} catch (const std::exception& error) {
  touchline::bench::fail(error);
}
