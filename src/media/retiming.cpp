#include "media/retiming.h"

#include <absl/numeric/int128.h>

#include <algorithm>
#include <vector>

#include "media/box_writer.h"
#include "media/cenc/encrypted_input.h"
#include "media/fragment_flags.h"
#include "media/segment_template.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

class shifter {
 public:
  shifter(std::span<const model::retiming> streams, std::uint32_t timescale)
      : streams_(streams), timescale_(timescale) {}

  std::string shift(std::string_view segment) {
    out_.reserve(segment.size());
    while (const auto next = take_box(segment)) {
      field_reader fields(next->content);
      const bool wide = fields.number(1) == 1;
      const std::uint32_t first_field = fields.skip(3).u32();
      if (next->type == "moof") {
        write_moof(*next);
      } else if (next->type == "emsg" && wide && !streams_.empty() && timescale_ != 0) {
        copy_adding(*next, {.at = 8, .width = 8}, rescale(streams_.front().shift(), timescale_, first_field));
      } else if (next->type == "prft") {
        copy_adding(*next, {.at = 16, .width = wide ? 8U : 4U}, shift_of(first_field));
      } else if (next->type != "sidx" && next->type != "ssix") {
        out_ += next->whole;
      }
    }
    return std::move(out_.append(segment));
  }

 private:
  struct field {
    std::size_t at = 0;  // in its box's content
    std::size_t width = 0;
  };

  [[nodiscard]] std::int64_t shift_of(std::uint32_t track_id) const {
    const auto found = std::ranges::find(streams_, track_id, &model::retiming::track_id);
    return found == streams_.end() ? 0 : found->shift();
  }

  void copy_adding(const box& from, field time, std::int64_t ticks) {
    out_ += from.whole;
    field_reader fields(from.content);
    if (const std::uint64_t value = fields.skip(time.at).number(time.width); !fields.overran()) {
      set_number(out_, out_.size() - from.content.size() + time.at, value + static_cast<std::uint64_t>(ticks),
                 time.width);
    }
  }

  void write_moof(const box& moof) {
    const std::size_t start = out_.size();
    bool first = true;
    append_box(out_, "moof", [&] {
      for (std::string_view rest = moof.content; const auto child = take_box(rest);) {
        if (child->type == "traf") {
          append_box(out_, "traf", [&] { write_traf(child->content, std::exchange(first, false)); });
        } else {
          out_ += child->whole;
        }
      }
    });
    for (const std::size_t at : std::exchange(offset_fields_, {})) {
      add_to_u32(out_, at, out_.size() - start - moof.whole.size());
    }
    cenc::mend_table_offsets(out_, start);
  }

  /// Its `tfdt` gets 64 bits, which a shifted time may need.
  void write_traf(std::string_view traf, bool first) {
    field_reader header(find_box(traf, {"tfhd"}));
    const bool counts_from_moof = (header.u32() & base_is_moof) != 0 || first;
    const auto ticks = static_cast<std::uint64_t>(shift_of(header.u32()));
    while (const auto child = take_box(traf)) {
      field_reader fields(child->content);
      const std::uint64_t flags = fields.u32();
      if (child->type == "tfdt") {
        append_box(out_, "tfdt", [&] {
          append_number(out_, version_1, 4);
          append_number(out_, fields.number(flags >> 24 == 1 ? 8 : 4) + ticks, 8);
        });
        continue;
      }
      out_ += child->whole;
      if (child->type == "trun" && counts_from_moof && (flags & has_data_offset) != 0 &&
          fields.skip(4).rest().size() >= 4) {
        offset_fields_.push_back(out_.size() - fields.rest().size());
      }
    }
  }

  std::span<const model::retiming> streams_;
  std::uint32_t timescale_;
  std::string out_;
  std::vector<std::size_t> offset_fields_;  // those that count from the start of the moof being written
};

}  // namespace

std::int64_t rescale(std::int64_t ticks, std::uint32_t from, std::uint32_t to) {
  const absl::int128 half = from / 2;
  return static_cast<std::int64_t>(
      absl::Int128Low64(((absl::int128(ticks) * to) + (ticks < 0 ? -half : half)) / from));
}

std::string retime(std::string_view segment, std::span<const model::retiming> streams,
                   std::uint32_t timescale) {
  std::string moved = shifter(streams, timescale).shift(segment);
  for (const model::retiming& stream : streams) {
    try {
      if (stream.lead() != 0) {
        moved = with_lead(moved, stream);
      }
    } catch (const unsupported&) {
      break;  // Its samples still have their right times, and players bridge the hole or the overlap.
    }
  }
  return moved;
}

}  // namespace touchline::media
