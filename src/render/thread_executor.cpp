#include "render/thread_executor.h"

#include <ctime>

#include "util/crypto_context.h"

namespace touchline::render {
namespace {

double thread_cpu_ms() {
  timespec now{};
  static_cast<void>(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
  return (static_cast<double>(now.tv_sec) * 1e3) + (static_cast<double>(now.tv_nsec) / 1e6);
}

}  // namespace

executor thread_executor(io::workers& threads) {
  return [&threads](std::function<void()> work, std::function<void(double)> done) {
    auto cpu_ms = std::make_shared<double>();
    threads.run(
        [cpu_ms, work = std::move(work)] {
          util::use_own_crypto_context();
          const double before_ms = thread_cpu_ms();
          work();
          *cpu_ms = thread_cpu_ms() - before_ms;
        },
        [cpu_ms, done = std::move(done)] { done(*cpu_ms); });
  };
}

}  // namespace touchline::render
