#include "ingest/ladder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

#include "util/log.h"

namespace touchline::ingest {
namespace {

constexpr std::array usual_heights{1080, 720, 480, 360, 240, 180};
constexpr int min_height = usual_heights.back();
constexpr int max_height = 2160;
constexpr int min_kbit_s = 50;
/// A ladder has at least three rungs, and goes down to one that plays on a poor mobile link.
constexpr std::size_t min_rungs = 3;
constexpr int mobile_height = 360;
constexpr double max_frames_a_second = 61;
/// An origin takes 8 MiB.
constexpr double max_segment_kbit = 64'000;

/// Of the smallest 16:9 frame that holds the source. A few columns more than 16:9, as in 854x480, do not
/// count.
int frame_height(const source_info& source) {
  return std::max(source.height, static_cast<int>(source.width * 9 / 16)) / 2 * 2;
}

std::vector<rung> usual_rungs(int source_height) {
  std::vector<rung> rungs{{std::min(source_height, usual_heights.front())}};
  for (const int height : usual_heights) {
    const bool complete = rungs.size() >= min_rungs && rungs.back().height <= mobile_height;
    if (!complete && height * 4 <= rungs.back().height * 3) {
      rungs.push_back({height});
    }
  }
  return rungs;
}

/// Those that would be upscaled become one rung of the source's size.
std::vector<rung> requested_rungs(std::vector<rung> rungs, int source_height) {
  const auto place = [](const rung& each) { return std::pair(!each.hevc, each.height); };
  std::ranges::sort(rungs, {}, place);
  for (rung& each : rungs) {
    if (each.height > source_height) {
      log::warn("a rung is larger than the input, and is lowered to its size",
                {{"rung", each.height}, {"input", source_height}});
      each = {.height = source_height, .hevc = each.hevc};
    }
  }
  const auto repeats = std::ranges::unique(rungs, {}, place);
  rungs.erase(repeats.begin(), repeats.end());
  std::ranges::reverse(rungs);
  return rungs;
}

/// 3 Mbit/s at 720p25. Twice the pixels or frames take less than twice the bits, and HEVC a third fewer.
int usual_kbit_s(const rung& which, frame_rate rate) {
  const double kbit_s =
      (which.hevc ? 2000 : 3000) * std::pow(which.height / 720.0, 1.6) * std::sqrt(rate.value() / 25);
  return std::max(static_cast<int>(std::lround(kbit_s / 10)) * 10, min_kbit_s);
}

std::vector<sound_label> choose_commentaries(const source_info& source, const ladder_options& options) {
  if (options.languages.empty()) {
    if (source.sounds.size() > 1 && std::ranges::count(source.sounds, "", &sound_label::language) > 0) {
      log::warn("an audio stream has no language, so no viewer gets it by default; give --languages");
    }
    return source.sounds;
  }
  if (options.languages.size() > source.sounds.size()) {
    const std::string lack = fmt::format("--languages names {} audio streams, and the input has {}",
                                         options.languages.size(), source.sounds.size());
    if (!source.live) {
      throw std::runtime_error(lack);
    }
    log::warn("a commentary is silent until its stream starts", {{"cause", lack}});
  }
  std::vector<sound_label> named = source.sounds;
  named.resize(options.languages.size());
  for (std::size_t index = 0; index < named.size(); ++index) {
    named[index].language = options.languages[index];
  }
  return named;
}

/// In parts, all tracks of a segment are one upload.
void check_total_rate(const ladder& plan, int max_kbit_s) {
  int kbit_s = commentary_kbit_s * static_cast<int>(plan.commentaries.size());
  kbit_s += plan.surround ? surround_kbit_s : 0;
  for (const rung& each : plan.rungs) {
    kbit_s += each.kbit_s * plan.bases_of(each);
  }
  if (kbit_s > max_kbit_s) {
    throw std::runtime_error(
        fmt::format("the tracks take {} kbit/s together, so in parts a segment could pass 8 MiB. Stay within "
                    "{} with --rungs, or shorten the segments",
                    kbit_s, max_kbit_s));
  }
}

}  // namespace

model::video_range parse_range(const std::string& text) {
  model::video_range range = model::sdr_range;
  if (!model::video_range_Parse(text + "_range", &range)) {
    throw std::runtime_error(fmt::format("'{}' is not a dynamic range. Give sdr, hlg or pq", text));
  }
  return range;
}

rung parse_rung(const std::string& text) {
  absl::string_view size = text;
  rung parsed{.hevc = absl::ConsumeSuffix(&size, ":hevc")};
  const std::pair<std::string, std::string> fields = absl::StrSplit(size, absl::MaxSplits(':', 1));
  if (!absl::SimpleAtoi(fields.first, &parsed.height) || parsed.height < min_height ||
      parsed.height > max_height || parsed.height % 2 != 0 ||
      (!fields.second.empty() &&
       (!absl::SimpleAtoi(fields.second, &parsed.kbit_s) || parsed.kbit_s < min_kbit_s))) {
    throw std::runtime_error(
        fmt::format("'{}' is not a rung. Give an even height from {} to {}, and perhaps a rate of {} kbit/s "
                    "or more, and the codec: 720:3000, or 2160:20000:hevc",
                    text, min_height, max_height, min_kbit_s));
  }
  return parsed;
}

int target_duration_s(const ladder_options& options) {
  return std::max(static_cast<int>(options.segment_s + std::min(options.segment_s, 4.0)), 1);
}

std::string ladder::languages() const {
  return absl::StrJoin(commentaries, ",",
                       [](std::string* out, const sound_label& each) { *out += each.language; });
}

ladder plan_ladder(const source_info& source, const ladder_options& options) {
  ladder plan{.source = source,
              .commentaries = choose_commentaries(source, options),
              .rate = source.rate,
              .pixels = options.pixels,
              .whole_playlists = options.whole_playlists,
              .uncropped = options.uncropped,
              .clean_bases = options.clean_bases,
              .range = options.range.value_or(source.range)};
  plan.surround = options.surround && !plan.commentaries.empty();
  plan.rate.seconds *= std::llround(std::ceil(source.rate.value() / max_frames_a_second));
  plan.segment_frames = std::max<std::int64_t>(std::llround(options.segment_s * plan.rate.value()), 1);

  // Bands need room for their text, whatever the source's size.
  const int source_height = std::max(frame_height(source), options.pixels ? min_height : 0);
  plan.rungs =
      options.rungs.empty() ? usual_rungs(source_height) : requested_rungs(options.rungs, source_height);
  if (options.range && std::ranges::none_of(plan.rungs, &rung::hevc)) {
    throw std::runtime_error("a dynamic range is only for HEVC rungs. Give one, such as 2160:20000:hevc");
  }
  // A segment may also spend the encoder's buffer, which holds one second.
  const auto max_kbit_s = static_cast<int>(max_segment_kbit / (options.segment_s + 1));
  for (rung& each : plan.rungs) {
    const int max_rung_kbit_s = max_kbit_s / plan.bases_of(each);
    if (each.hevc && options.pixels && each.height < 2 * min_height) {
      throw std::runtime_error("bands need 360 lines in HEVC. Give a higher rung, or leave it in H.264");
    }
    if (each.kbit_s > max_rung_kbit_s) {
      throw std::runtime_error(
          fmt::format("at {} kbit/s a segment could pass 8 MiB. Stay within {}, or shorten the segments",
                      each.kbit_s, max_rung_kbit_s));
    }
    if (each.kbit_s == 0) {
      each.kbit_s = std::min(usual_kbit_s(each, plan.rate), max_rung_kbit_s);
    }
  }
  if (options.parts > 1) {
    plan.part_frames = std::max<std::int64_t>((plan.segment_frames + options.parts - 1) / options.parts, 1);
    check_total_rate(plan, max_kbit_s);
  }
  return plan;
}

}  // namespace touchline::ingest
