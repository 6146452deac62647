#include "media/late_start.h"

#include "media/box_writer.h"
#include "media/fmp4.h"

namespace touchline::media {
namespace {

/// A field of a full box, which is 64 bits wide from version 1 on.
struct time_field {
  std::size_t at = 0;  // in the file
  std::size_t width = 0;
  std::uint64_t value = 0;
};

/// `offset` counts from the start of the box's content.
std::optional<time_field> time_in(const std::string& file, std::string_view content, std::size_t offset) {
  const std::size_t width = field_reader(content).number(1) == 1 ? 8 : 4;
  if (content.size() < offset + width) {
    return std::nullopt;
  }
  return time_field{static_cast<std::size_t>(content.data() - file.data()) + offset, width,
                    field_reader(content).skip(offset).number(width)};
}

/// The length of the empty edit that a track starts with, in ticks of the movie's timescale.
std::optional<time_field> empty_edit_of(const std::string& init, std::string_view trak) {
  const std::string_view edits = find_box(trak, {"edts", "elst"});
  const auto length = time_in(init, edits, 8);
  return length && field_reader(edits).skip(8 + length->width).u32() == UINT32_MAX ? length : std::nullopt;
}

/// Takes out as much as the empty edits of all its tracks have in common.
millis take_empty_edits(std::string& init) {
  std::vector<time_field> lengths;
  std::string_view boxes = find_box(init, {"moov"});
  while (const auto next = take_box(boxes)) {
    if (next->type == "trak") {
      lengths.push_back(empty_edit_of(init, next->content).value_or(time_field{}));
    }
  }
  const std::uint32_t timescale = field_after_dates(find_box(init, {"moov", "mvhd"}));
  const std::uint64_t shared = lengths.empty() ? 0 : std::ranges::min(lengths, {}, &time_field::value).value;
  if (timescale == 0 || to_millis(shared, timescale) <= max_hole_ms) {
    return 0;
  }
  for (const time_field& each : lengths) {
    set_number(init, each.at, each.value - shared, each.width);
  }
  return to_millis(shared, timescale);
}

}  // namespace

std::uint64_t take_late_start(std::string& init) {
  const auto track = read_init(init);
  return track && track->track_ids.size() == 1
             ? static_cast<std::uint64_t>(take_empty_edits(init)) * track->timescale / 1000
             : 0;
}

millis take_shared_start_ms(std::string& init) {
  const auto tracks = read_init(init);
  return tracks && tracks->track_ids.size() > 1 ? take_empty_edits(init) : 0;
}

std::string with_late_start(std::string segment, std::uint64_t ticks) {
  std::string_view rest = segment;
  while (const auto next = take_box(rest)) {
    std::optional<time_field> time;
    if (next->type == "sidx") {
      time = time_in(segment, next->content, 12);
    } else if (next->type == "moof") {
      time = time_in(segment, find_box(next->content, {"traf", "tfdt"}), 4);
    }
    if (time) {
      set_number(segment, time->at, time->value + ticks, time->width);
    }
  }
  return segment;
}

}  // namespace touchline::media
