#include "media/track_details.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "media/box_writer.h"
#include "media/cenc/encrypted_input.h"
#include "media/codecs.h"
#include "media/track_listing.h"
#include "util/assert.h"

namespace touchline::media {
namespace {

/// A `kind` box has a scheme and a value, each ended by a zero (ISO 14496-12, 8.10.4).
using std::literals::operator""sv;
constexpr std::string_view scheme = "urn:mpeg:dash:role:2011\0"sv;

void add_roles(model::track& track, std::string_view udta) {
  while (const auto child = take_box(udta)) {
    std::string_view text = field_reader(child->content).skip(4).rest();
    if (child->type == "kind" && text.starts_with(scheme)) {
      text.remove_prefix(scheme.size());
      add_role(track, role_named(text.substr(0, text.find('\0'))));
    }
  }
}

/// 0 unless each is stated.
std::uint64_t total_of(const std::vector<std::uint64_t>& rates) {
  return std::ranges::count(rates, 0U) > 0 ? 0 : std::reduce(rates.begin(), rates.end());
}

}  // namespace

model::track track_details(std::string_view init) {
  const bool is_sound = read_init(init).value_or(init_info{}).kind == model::audio_track;
  model::track track;
  std::vector<std::uint64_t> peaks;
  std::vector<std::uint64_t> means;
  for (std::string_view rest = find_box(init, {"moov"}); const auto child = take_box(rest);) {
    std::string_view entries =
        field_reader(find_box(child->content, {"mdia", "minf", "stbl", "stsd"})).skip(8).rest();
    const auto entry = child->type == "trak" ? take_box(entries) : std::nullopt;
    if (!entry) {
      continue;
    }
    const box clear = cenc::unprotected(*entry);
    field_reader rates(find_box(children_of(clear), {"btrt"}));
    peaks.push_back(rates.skip(4).u32());
    means.push_back(rates.u32());
    track.set_range(std::max(track.range(), range_of(clear)));
    if (is_sound && track.channels() == 0) {
      track.set_channels(channel_count(clear));
      add_roles(track, find_box(child->content, {"udta"}));
    }
  }
  track.set_stated_peak_bits_per_s(total_of(peaks));
  track.set_stated_mean_bits_per_s(total_of(means));
  return track;
}

void add_measures(model::track& track, const segment_timing& timing, std::uint32_t timescale) {
  constexpr double max_frames_a_second = 1000;
  const double rate =
      static_cast<double>(timing.samples) * timescale / std::max(static_cast<double>(timing.duration), 1.0);
  track.set_frames_per_1000_s(
      std::max(track.frames_per_1000_s(),
               static_cast<std::uint32_t>(std::lround(1000 * std::min(rate, max_frames_a_second)))));
  track.set_independent(track.independent() && timing.independent);
}

std::string with_roles(std::string_view init, std::span<const model::track_role> roles) {
  std::string out;
  copy_boxes(out, init, "moov", [&](std::string_view moov) {
    copy_boxes(out, moov, "trak", [&](std::string_view trak) {
      TOUCHLINE_ASSERT(!roles.empty());
      model::track track;
      track.set_role(std::exchange(roles, roles.subspan(1)).front());
      out += trak;
      if (track.role() != model::main_role) {
        append_box(out, "udta", [&] {
          append_box(out, "kind",
                     [&] { out.append(4, '\0').append(scheme).append(dash_role_of(track)) += '\0'; });
        });
      }
    });
  });
  return out;
}

std::string as_alternative(std::string init) {
  constexpr unsigned char track_enabled = 1;
  if (const std::string_view tkhd = find_box(init, {"moov", "trak", "tkhd"}); tkhd.size() >= 4) {
    char& flags = init[static_cast<std::size_t>(tkhd.data() - init.data()) + 3];
    flags = static_cast<char>(flags & ~track_enabled);
  }
  return init;
}

}  // namespace touchline::media
