// What the overlay costs round the compositing call, after ten minutes of a generated match.
// The rival to prepared fragments is to work each descriptor out from the seal.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>

#include "overlay/compositor.h"
#include "overlay/descriptors.h"
#include "overlay/match/match_tracker.h"
#include "publishing/match_generator.h"

namespace touchline {
namespace {

/// `work` returns a size, so that it cannot be optimised away.
template <class Work>
void measure(std::string_view name, const Work& work) {
  std::vector<double> times_us;
  std::size_t bytes = 0;
  while (times_us.size() < 2001) {
    const auto start = std::chrono::steady_clock::now();
    bytes = work();
    times_us.push_back(
        std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start).count());
  }
  std::ranges::sort(times_us);
  fmt::print("{:<40} median {:8.2f} us  p90 {:8.2f} us  {:6} bytes\n", name, times_us[1000], times_us[1800],
             bytes);
}

void run() {
  const publishing::match_settings settings;
  publishing::match_generator generator(settings);
  generator.begin(1, 1'799'100'000'000, 0);
  const std::vector<overlay::event> events = generator.until(1'799'100'600'000);
  overlay::match_tracker folded;
  for (const overlay::event& event : events) {
    folded.apply(event);
  }
  const overlay::event& frame = events.back();
  measure("validate a frame", [&] { return overlay::parse_event(frame.canonical)->canonical.size(); });
  measure("fold a frame", [&, copy = std::make_shared<overlay::match_tracker>(folded)] {
    copy->apply(frame);
    return frame.canonical.size();
  });
  measure("figures", [&] { return folded.figures(frame.seq).size(); });

  model::match_info match;
  match.set_name("final");
  *match.mutable_choices() = publishing::generate_catalogue(settings);
  model::seal sealed;
  sealed.set_figures(folded.figures(frame.seq));
  measure("prepare 20 languages and 12 layers",
          [&] { return overlay::descriptors(match, sealed).plain().size(); });
  const overlay::descriptors texts(match, sealed);
  for (std::uint16_t stats = 0; stats < 7; ++stats) {
    measure("prepared: " + match.choices().stats(stats), [&] { return texts.of({1, stats, 0}).size(); });
  }

  model::match_info single = match;
  *single.mutable_choices() = publishing::generate_catalogue({.languages = 1, .stats = 1, .sponsors = 1});
  measure("from the seal: score", [&] { return overlay::descriptors(single, sealed).of({}).size(); });
  single.mutable_choices()->set_stats(0, "radar");
  measure("from the seal: radar", [&] { return overlay::descriptors(single, sealed).of({}).size(); });

  const overlay::compositor compositor(match, sealed, share(publishing::synthetic_base(settings, 0)));
  measure("composite at cost 1000", [&] { return compositor.composite({1, 0, 0}).size(); });
  measure("plain", [&] { return compositor.plain().size(); });
}

}  // namespace
}  // namespace touchline

int main() {
  touchline::run();
}
