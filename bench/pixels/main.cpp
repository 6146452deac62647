// Processor time and memory for every combination of a match with its overlay in the picture, against ffmpeg
// decoding, overlaying and encoding each one. All times are processor time, so a busy host changes them
// little.
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "overlay/match/match_tracker.h"
#include "overlay/match/timed_figures.h"
#include "pixels/base_encoding.h"
#include "pixels/verification.h"
#include "publishing/match_generator.h"
#include "render/ownership.h"
#include "render/pixel_source.h"
#include "support/ffmpeg.h"

namespace touchline::bench {
namespace {

constexpr millis start_ms = 1'799'100'000'000;
constexpr std::size_t segment_count = 8;
/// As many as an edge's cache holds.
constexpr std::size_t segments_kept = 6;

double cpu_ms(int whose) {
  rusage used{};
  getrusage(whose, &used);
  const auto ms = [](const timeval& time) {
    return static_cast<double>(time.tv_sec * 1'000'000 + time.tv_usec) / 1000;
  };
  return ms(used.ru_utime) + ms(used.ru_stime);
}

template <class Work>
double time_of(const Work& work, int whose = RUSAGE_SELF) {
  const double before_ms = cpu_ms(whose);
  work();
  return cpu_ms(whose) - before_ms;
}

double heap_mib() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / (1 << 20);
}

struct workload {
  model::match_info match;
  testing::hls_output video;
  std::vector<model::seal> seals;
  std::vector<combination> combinations;
};

workload make_workload(std::uint32_t height) {
  const publishing::match_settings settings{.incidents_per_minute = 8, .pixels = true};
  workload load;
  *load.match.mutable_choices() = publishing::generate_catalogue(settings);
  load.video = testing::encode_hls(fmt::format(
      R"(-f lavfi -i testsrc2=s=1920x1080:r=25:d={},scroll=h=0.004 "{}" -b:v {}k)", 2 * segment_count,
      absl::StrJoin(pixels::base_encoding_for(height).arguments(), R"(" ")"), height * height / 200));
  publishing::match_generator feed(settings);
  feed.begin(1, start_ms, 0);
  overlay::match_tracker tracker;
  for (millis time_ms = start_ms + 60'000; load.seals.size() < segment_count; time_ms += segment_period_ms) {
    const std::uint64_t previous_seq = tracker.feed_seq();
    std::ranges::for_each(feed.until(time_ms),
                          [&tracker](const overlay::event& event) { tracker.apply(event); });
    const std::string previous = load.seals.empty() ? "" : load.seals.back().figures();
    model::seal& sealed = load.seals.emplace_back();
    sealed.set_time_ms(time_ms);
    sealed.set_figures(
        overlay::timed_figures(tracker.figures(previous_seq), time_ms, previous, previous_seq));
  }
  for (std::uint64_t language = 0; language < settings.languages; ++language) {
    for (std::uint64_t stats = 0; stats < settings.stats; ++stats) {
      for (std::uint64_t sponsor = 0; sponsor < settings.sponsors; ++sponsor) {
        load.combinations.push_back(combination::unpack(language << 32 | stats << 16 | sponsor));
      }
    }
  }
  return load;
}

struct machine_cost {
  double first_ms = 0;  // every band is new
  double later_ms = 0;  // the mean of the other segments
  double heap_mib = 0;
};

machine_cost run_machine(const workload& load, const std::vector<combination>& wanted) {
  const double heap_before_mib = heap_mib();
  const auto cache = std::make_shared<pixels::band_cache>();
  std::vector<std::shared_ptr<const render::prepared_source>> kept(segments_kept);
  machine_cost cost;
  for (std::size_t number = 0; number < segment_count; ++number) {
    const double used_ms = time_of([&] {
      const auto& source = kept[number % segments_kept] = render::make_pixel_source(
          load.match, load.seals[number], {load.video.init, load.video.segments.at(number)}, {}, cache);
      for (const combination each : wanted) {
        static_cast<void>(source->render(each));
      }
    });
    (number == 0 ? cost.first_ms : cost.later_ms) += used_ms / (number == 0 ? 1 : segment_count - 1.0);
  }
  cost.heap_mib = heap_mib() - heap_before_mib;
  return cost;
}

/// Each machine gets the combinations that placement would send it, and encodes the bands of those itself.
machine_cost run_site(const workload& load, std::size_t machines) {
  render::roster roster(machines);
  std::iota(roster.begin(), roster.end(), 0);
  std::vector<std::vector<combination>> wanted(machines);
  for (const combination each : load.combinations) {
    wanted[render::owner_of(each, load.match.choices(), roster, [](node_id) { return true; })].push_back(
        each);
  }
  machine_cost site;
  for (const auto& share : wanted) {
    const machine_cost cost = run_machine(load, share);
    site = {site.first_ms + cost.first_ms, site.later_ms + cost.later_ms,
            std::max(site.heap_mib, cost.heap_mib)};
  }
  return site;
}

/// For one segment of one combination. Its overlay is a ready-made image, so drawing costs it nothing.
double reencode_ms(const workload& load, std::uint32_t height) {
  const testing::scratch_folder folder;
  const std::string at = folder.path().string();
  util::write_file(at + "/base.mp4", load.video.init + absl::StrJoin(load.video.segments, ""));
  testing::ffmpeg(fmt::format("-f lavfi -i testsrc=s={}x{} -frames 1 {}/bands.png",
                              pixels::width_for_height(height), height / 9, at));
  const std::string command = fmt::format(
      "-threads 1 -i {0}/base.mp4 -i {0}/bands.png -filter_complex_threads 1 -filter_complex overlay=0:H-h "
      "-c:v libx264 -preset ultrafast -threads 1 -f null -",
      at);
  return time_of([&] { testing::ffmpeg(command); }, RUSAGE_CHILDREN) / segment_count;
}

void run(std::uint32_t height, std::size_t machines) {
  const workload load = make_workload(height);
  const auto count = static_cast<double>(load.combinations.size());
  const double rival_ms = reencode_ms(load, height) * count;
  fmt::print("{} combinations at {}p25, in processor time for each 2 s segment\n\n", count, height);
  fmt::print("{:<34}{:>12}{:>9}{:>12}{:>12}{:>16}\n", "", "ms", "cores", "times less", "first, ms",
             "MiB a machine");
  fmt::print("{:<34}{:>12.0f}{:>9.0f}\n", "ffmpeg ultrafast, each", rival_ms, rival_ms / segment_period_ms);
  const auto report = [rival_ms](const std::string& name, const machine_cost& cost) {
    fmt::print("{:<34}{:>12.1f}{:>9.3f}{:>12.0f}{:>12.0f}{:>16.1f}\n", name, cost.later_ms,
               cost.later_ms / segment_period_ms, rival_ms / cost.later_ms, cost.first_ms, cost.heap_mib);
  };
  const double heap_before_mib = heap_mib();
  run_machine(load, load.combinations);  // loads the fonts
  const double fonts_mib = heap_mib() - heap_before_mib;
  report("bands, on one machine", run_site(load, 1));
  report(fmt::format("bands, on each of {} machines", machines), run_site(load, machines));
  const machine_cost lone = run_machine(load, {combination{}});
  fmt::print("\nOne combination alone: {:.1f} ms, {:.1f} MiB. Fonts and encoders: {:.1f} MiB.\n",
             lone.later_ms, lone.heap_mib, fonts_mib);
  const auto verify = [&load] {
    for (const std::string& segment : load.video.segments) {
      if (const auto refusal = pixels::verify_segment(load.video.init, segment)) {
        throw std::runtime_error(*refusal);
      }
    }
  };
  fmt::print("Verifying, at an origin and for all sites: {:.0f} ms.\n", time_of(verify) / segment_count);
}

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  CLI::App app("What it costs to put every combination's overlay into the picture");
  std::uint32_t height = 1080;
  std::size_t machines = 25;
  app.add_option("--height", height, "Of the rendition")->capture_default_str()->check(CLI::Range(180, 2160));
  app.add_option("--machines", machines, "In the site")->capture_default_str()->check(CLI::Range(1, 1000));
  CLI11_PARSE(app, argc, argv);
  touchline::bench::run(height, machines);
  return 0;
} catch (const std::exception& failure) {
  std::fputs(failure.what(), stderr);  // NOLINT(cert-err33-c): there is nowhere else to say it
  return 1;
}
