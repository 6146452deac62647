// The sign's macroblocks are raw samples (I_PCM). Every other one copies its neighbour and has no residual,
// so no transform, quantiser or scaling matrix of the stream's plays a part.
#include "media/h264/slate_picture.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <span>
#include <utility>
#include <vector>

#include "media/box_writer.h"
#include "media/h264/cabac.h"
#include "media/h264/slices.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {
namespace {

constexpr double ground_luma = 32;
constexpr double sign_luma = 200;
constexpr char no_colour = '\x80';
/// Raw samples are costly: at this radius the sign takes 35 KB of each intra picture.
constexpr double max_radius = 64;

/// A ring with a bar across it, in the middle of the picture.
class sign {
 public:
  explicit sign(const sequence_parameters& picture)
      : x_(picture.columns * macroblock_pixels / 2.0),
        y_(picture.rows * macroblock_pixels / 2.0),
        radius_(std::min({x_ / 3, y_ / 3, max_radius})) {}

  [[nodiscard]] bool touches(std::uint32_t column, std::uint32_t row) const {
    const double reach = radius_ + (macroblock_pixels / 2.0) + 1;
    return std::abs(((column + 0.5) * macroblock_pixels) - x_) < reach &&
           std::abs(((row + 0.5) * macroblock_pixels) - y_) < reach;
  }

  void append_samples(std::string& out, std::uint32_t column, std::uint32_t row) const {
    constexpr std::uint32_t samples = macroblock_pixels * macroblock_pixels;
    for (std::uint32_t index = 0; index < samples; ++index) {
      const std::uint32_t x = (column * macroblock_pixels) + (index % macroblock_pixels);
      const std::uint32_t y = (row * macroblock_pixels) + (index / macroblock_pixels);
      const double cover = column == 0 ? 0 : cover_at(x + 0.5 - x_, y + 0.5 - y_);
      out += static_cast<char>(std::lround(std::lerp(ground_luma, sign_luma, cover)));
    }
    out.append(samples / 2, no_colour);
  }

 private:
  [[nodiscard]] double cover_at(double x, double y) const {
    const double stroke = radius_ / 5;
    const double inside = radius_ - std::hypot(x, y);
    const double in_bar = (stroke / 2) - (std::abs(x - y) / std::numbers::sqrt2);
    return std::clamp(std::min(inside, std::max(stroke - inside, in_bar)) + 0.5, 0.0, 1.0);
  }

  double x_;
  double y_;
  double radius_;
};

enum class macroblock : std::uint8_t { absent, raw, copies_above, copies_left };

struct neighbours {
  macroblock left;
  macroblock above;
};

/// Each of the two entropy coders writes a slice's macroblocks after its header.
class cavlc_slice {
 public:
  explicit cavlc_slice(bit_writer header) : bits_(std::move(header)) {}

  /// Gives the bytes to which the samples must be appended.
  std::string& begin_raw(neighbours /*near*/) {
    constexpr std::uint32_t i_pcm = 25;
    return rbsp_ += std::exchange(bits_.ue(i_pcm), {}).finish(false);
  }
  void copy(macroblock kind, neighbours near) {
    bits_.ue(kind == macroblock::copies_above ? 1 : 2).ue(0).se(0);  // mb_type, chroma's mode, mb_qp_delta
    // No coefficients, in the code that the neighbours' counts select (table 9-5).
    near.left == macroblock::raw || near.above == macroblock::raw ? bits_.bits(3, 6) : bits_.flag(true);
  }
  void end_macroblock(bool /*last*/) {}
  std::string finish() { return rbsp_ + bits_.flag(true).finish(false); }

 private:
  std::string rbsp_;
  bit_writer bits_;
};

class cabac_slice {
 public:
  explicit cabac_slice(bit_writer header) : rbsp_(header.finish(true)) {}

  std::string& begin_raw(neighbours near) {
    begin_type(near, true);
    return rbsp_ += std::exchange(coder_, {}).finish();
  }
  void copy(macroblock kind, neighbours near) {
    begin_type(near, false);
    coder_.decision(has_luma_, false);
    coder_.decision(has_chroma_, false);
    coder_.decision(mode_high_, false);
    coder_.decision(mode_low_, kind == macroblock::copies_left);
    coder_.decision(chroma_mode_, false);
    coder_.decision(qp_delta_, false);
    const auto counts_as_coded = [](macroblock each) -> std::size_t {
      return each == macroblock::absent || each == macroblock::raw ? 1 : 0;
    };
    coder_.decision(has_dc_.at(counts_as_coded(near.left) + (2 * counts_as_coded(near.above))), false);
  }
  void end_macroblock(bool last) { coder_.terminate(last); }
  std::string finish() { return rbsp_ + coder_.finish(); }

 private:
  void begin_type(neighbours near, bool raw) {
    const auto present = [](macroblock each) -> std::size_t { return each == macroblock::absent ? 0 : 1; };
    coder_.decision(type_.at(present(near.left) + present(near.above)), true);
    coder_.terminate(raw);
  }

  std::string rbsp_;
  cabac_writer coder_;
  // Contexts 3 to 7, 9, 10, 60, 64 and 85 to 88 of an I slice (tables 9-12, 9-17 and 9-18).
  std::array<cabac_context, 3> type_{{{20, -15}, {2, 54}, {3, 74}}};
  cabac_context has_luma_{-28, 127};
  cabac_context has_chroma_{-23, 104};
  cabac_context mode_high_{-1, 54};
  cabac_context mode_low_{7, 51};
  cabac_context qp_delta_{0, 41};
  cabac_context chroma_mode_{-9, 83};
  std::array<cabac_context, 4> has_dc_{{{-17, 123}, {-12, 115}, {-16, 122}, {-11, 115}}};
};

struct row_range {
  std::uint32_t first;
  std::uint32_t end;
};

template <class Slice>
std::string intra_slice(Slice slice, const sequence_parameters& picture, row_range rows) {
  const sign drawn(picture);
  std::vector<macroblock> last_in(picture.columns, macroblock::absent);
  for (std::uint32_t row = rows.first; row < rows.end; ++row) {
    for (std::uint32_t column = 0; column < picture.columns; ++column) {
      const neighbours near{column == 0 ? macroblock::absent : last_in[column - 1], last_in[column]};
      if (column == 0 ? row == rows.first : drawn.touches(column, row) || drawn.touches(column - 1, row)) {
        last_in[column] = macroblock::raw;
        drawn.append_samples(slice.begin_raw(near), column, row);
      } else {
        last_in[column] = column == 0 ? macroblock::copies_above : macroblock::copies_left;
        slice.copy(last_in[column], near);
      }
      slice.end_macroblock(row + 1 == rows.end && column + 1 == picture.columns);
    }
  }
  return slice.finish();
}

std::string slice_of(const slice_header& picture, const parameter_sets& stream, row_range rows) {
  const std::uint32_t columns = stream.sequence.columns;
  bit_writer header = write_slice_header(picture, stream.picture, rows.first * columns, cabac_qp);
  if (picture.type == slice_type::i) {
    return stream.picture.cabac ? intra_slice(cabac_slice(std::move(header)), stream.sequence, rows)
                                : intra_slice(cavlc_slice(std::move(header)), stream.sequence, rows);
  }
  const std::uint32_t skipped = (rows.end - rows.first) * columns;
  return stream.picture.cabac ? header.finish(true) + skip_data(picture.type, skipped).bytes
                              : header.ue(skipped).flag(true).finish(false);
}

}  // namespace

void append_slate_picture(std::string& out, std::string_view sample, const parameter_sets& stream) {
  const sequence_parameters& size = stream.sequence;
  require(size.is_8_bit_420 && !size.interlaced, "it is not progressive 8-bit 4:2:0");
  require(!stream.picture.weighted_b_pictures, "its B pictures have explicit weights");
  require(std::min(size.columns, size.rows) > 0 && std::max(size.columns, size.rows) <= max_side_macroblocks,
          "it is larger than 4096 pixels");
  const std::vector<std::string_view> units = split_sample(sample);
  const auto first_slice = std::ranges::find_if(units, is_slice);
  require(first_slice != units.end(), "a sample has no picture");
  for (const std::string_view nal : std::span(units.begin(), first_slice)) {
    if (type_of(nal) >= nal_type::sps && type_of(nal) <= nal_type::delimiter) {
      append_number(out, nal.size(), 4);
      out += nal;
    }
  }
  const slice_header picture = read_slice_header(*first_slice, stream);
  const std::uint32_t rows = stream.sequence.rows;
  for (const row_range range : {row_range{0, rows - 1}, {rows - 1, rows}}) {
    if (range.first < range.end) {
      append_nal(out, slice_of(picture, stream, range));
    }
  }
}

}  // namespace touchline::media::h264
