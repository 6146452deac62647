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

}  // namespace

std::uint64_t take_late_start(std::string& init) {
  const auto track = read_init(init);
  const std::string_view edits = find_box(init, {"moov", "trak", "edts", "elst"});
  const auto length = time_in(init, edits, 8);
  const std::uint32_t timescale = field_after_dates(find_box(init, {"moov", "mvhd"}));
  if (!track || track->track_ids.size() != 1 || !length || timescale == 0) {
    return 0;
  }
  const bool is_empty = field_reader(edits).skip(8 + length->width).u32() == UINT32_MAX;
  const millis length_ms = to_millis(length->value, timescale);
  if (!is_empty || length_ms <= max_hole_ms) {
    return 0;
  }
  set_number(init, length->at, 0, length->width);
  return static_cast<std::uint64_t>(length_ms) * track->timescale / 1000;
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
