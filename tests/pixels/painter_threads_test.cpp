#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "pixels/modules.h"
#include "util/json.h"

namespace touchline::pixels {
namespace {

/// Each size has fonts of its own, and these words break otherwise if a font's usual width is taken for 0.
std::vector<std::vector<std::uint32_t>> wrapped_labels() {
  std::vector<std::vector<std::uint32_t>> bands;
  const image_files no_images;
  for (const auto& [language, words] : {std::pair{"ar", "البطاقة الصفراء الثانية"},
                                        {"ar", "ركلات الترجيح"},
                                        {"fa", "کارت زرد دوم"},
                                        {"fa", "ضربات پنالتی"}}) {
    const util::json label{{"kind", "text"}, {"text", words}, {"size", 20}, {"bold", true}, {"wrap", true}};
    const std::string content = util::dump(
        {{"background", "#16213c"}, {"language", language}, {"items", util::json::array({label})}});
    for (const double scale : {0.5, 1.0, 1.5}) {
      for (int room = 60; room <= 160; room += 20) {
        const card place{0, static_cast<int>(room * scale), static_cast<int>(48 * scale)};
        auto& band = bands.emplace_back(place.width * place.height);
        static_cast<void>(load_painter().paint({content, no_images, band, place.width, place, scale}));
      }
    }
  }
  return bands;
}

TEST(painter, draws_the_same_text_on_several_threads_as_on_one) {
  constexpr int thread_count = 3;
  const auto alone = wrapped_labels();
  std::atomic<int> differing = 0;
  for (int round = 0; round < 2; ++round) {  // a new thread loads its fonts afresh
    std::latch start(thread_count);
    std::array<std::jthread, thread_count> threads;
    for (std::jthread& each : threads) {
      each = std::jthread([&] {
        start.arrive_and_wait();
        differing += wrapped_labels() == alone ? 0 : 1;
      });
    }
  }
  EXPECT_EQ(differing, 0);
}

}  // namespace
}  // namespace touchline::pixels
