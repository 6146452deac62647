#include "io/name_cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>
#include <thread>

namespace touchline::io {
namespace {

using namespace std::chrono_literals;

/// Gives as many addresses as `count` says, one answer for each release.
struct slow_resolver {
  std::counting_semaphore<> answers{1};
  std::atomic<int> asked = 0;
  std::atomic<std::size_t> count = 1;
};

TEST(NameCache, AKnownNameNeverWaitsAndIsRefreshedInTheBackground) {
  const auto resolver = std::make_shared<slow_resolver>();
  name_cache cache(
      [resolver](const endpoint&) {
        ++resolver->asked;
        resolver->answers.acquire();
        return name_cache::addresses(resolver->count);
      },
      0ms);
  const endpoint host = split_endpoint("origin:8100");
  const auto keep_asking_until = [&](const std::function<bool()>& done) {
    while (!done()) {
      EXPECT_FALSE(cache.find(host).empty());
      std::this_thread::sleep_for(1ms);
    }
  };
  EXPECT_TRUE(cache.known(host).empty());
  keep_asking_until([&] { return resolver->asked == 2; });

  resolver->count = 0;
  resolver->answers.release();
  keep_asking_until([&] { return resolver->asked == 3; });

  resolver->count = 2;
  resolver->answers.release(2);
  keep_asking_until([&] { return cache.known(host).size() == 2; });
  resolver->answers.release(100);
}

}  // namespace
}  // namespace touchline::io
