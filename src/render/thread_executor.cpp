#include "render/thread_executor.h"

#include "io/processor_time.h"
#include "util/crypto_context.h"

namespace touchline::render {

executor thread_executor(io::workers& threads) {
  return [&threads](std::function<void()> work, std::function<void(double)> done) {
    auto cpu_ms = std::make_shared<double>();
    threads.run(
        [cpu_ms, work = std::move(work)] {
          util::use_own_crypto_context();
          const double before_ms = io::thread_cpu_ms();
          work();
          *cpu_ms = io::thread_cpu_ms() - before_ms;
        },
        [cpu_ms, done = std::move(done)] { done(*cpu_ms); });
  };
}

}  // namespace touchline::render
