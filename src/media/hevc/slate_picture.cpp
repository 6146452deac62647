// Each block is predicted from its neighbours, which are flat, and has no residual. Only the first has none
// to go by, and one coefficient takes it from grey to the ground.
#include "media/hevc/slate_picture.h"

#include <algorithm>
#include <array>

#include "media/box_writer.h"
#include "media/hevc/block_writer.h"
#include "media/hevc/configuration.h"

namespace touchline::media::hevc {
namespace {

/// The contexts are those of an I slice (tables 9-5 to 9-31).
class flat_units {
 public:
  explicit flat_units(const parameter_sets& stream)
      : tools_(stream.sequence.tools), qp_deltas_(stream.picture.tools.qp_deltas) {
    require(tools_.chroma_format == 1 && !tools_.raw_samples && tools_.max_transform >= 4 &&
                std::min(stream.sequence.width, stream.sequence.height) >= 64,
            "it is not 4:2:0, or has unusual blocks");
  }

  void write(h264::cabac_writer& coder, coding_block at) {
    if (at.size == tools_.min_coding_block) {
      coder.decision(whole_, true);
    }
    coder.decision(likely_mode_, true);
    coder.bypass(false);  // the likeliest
    coder.decision(own_chroma_mode_, false);
    const std::uint32_t size = std::min(at.size, tools_.max_transform);
    const std::uint32_t depth = at.size - size;
    for (std::uint32_t index = 0; index < 1U << (2 * depth); ++index) {
      // Where the block is too large for one transform, chroma's flags come before those of its quarters.
      const bool may_split = size > tools_.min_transform && depth < tools_.intra_transform_depth;
      if (may_split && depth == 0) {
        coder.decision(split_transform_.at(5 - size), false);
      }
      for (int plane = 0; plane < 2 && index == 0; ++plane) {
        coder.decision(has_chroma_, false);
      }
      if (may_split && depth > 0) {
        coder.decision(split_transform_.at(5 - size), false);
      }
      const bool is_first = at.x + at.y + index == 0;
      coder.decision(has_luma_.at(depth == 0 ? 1 : 0), is_first);
      if (is_first) {
        darken(coder, size);
      }
    }
  }

  h264::cabac_context split = context_from(139);

 private:
  /// 7.3.8.11, for one coefficient. At this QP it lowers 8-bit luma by 96.
  void darken(h264::cabac_writer& coder, std::uint32_t size) const {
    const auto once = [&coder](int initial, bool bin) {
      h264::cabac_context context = context_from(initial);
      coder.decision(context, bin);
    };
    if (qp_deltas_) {
      once(154, false);
    }
    once(size == 5 ? 111 : 125, false);  // its column
    once(size == 5 ? 111 : 125, false);  // and row
    once(92, true);                      // it is over 1
    once(138, true);                     // and over 2
    coder.bypass(true);                  // and negative
    // The rest, less 4, is an Exp-Golomb code of the first order after four ones (9.3.3.11).
    std::uint32_t rest = ((15U << size) / 2) - 3 - 4;
    std::uint32_t order = 1;
    for (int one = 0; one < 4; ++one) {
      coder.bypass(true);
    }
    for (; rest >= 1U << order; rest -= 1U << order++) {
      coder.bypass(true);
    }
    coder.bypass(false);
    while (order-- > 0) {
      coder.bypass((rest >> order & 1) != 0);
    }
  }

  block_tools tools_;
  bool qp_deltas_;
  h264::cabac_context whole_ = context_from(184);
  h264::cabac_context likely_mode_ = context_from(184);
  h264::cabac_context own_chroma_mode_ = context_from(63);
  std::array<h264::cabac_context, 3> split_transform_{context_from(153), context_from(138),
                                                      context_from(138)};
  h264::cabac_context has_chroma_ = context_from(94);
  std::array<h264::cabac_context, 2> has_luma_{context_from(111), context_from(141)};
};

}  // namespace

slate_writer::slate_writer(std::string_view configuration)
    : configuration_(configuration),
      stream_(read_configuration(configuration).front()),
      ground_(stream_, 0, write_rows(stream_, 0, flat_units(stream_))),
      skipped_(skipped_rows(stream_, 0)) {}

void slate_writer::operator()(std::string_view sample, std::string& out) const {
  for (const std::string_view nal : h264::split_sample(sample)) {
    const nal_type type = type_of(nal);
    if (is_slice(nal)) {
      const slice_header picture = read_slice_header(nal, {&stream_, 1});
      (picture.type == slice_type::i ? ground_ : skipped_).append(out, picture, stream_);
      return;
    }
    require((type != nal_type::sps && type != nal_type::pps) ||
                std::ranges::count(units_in(configuration_, type), nal) > 0,
            "its parameter sets differ from those of the initialisation segment");
    if (type <= nal_type::delimiter) {
      append_number(out, nal.size(), 4);
      out += nal;
    }
  }
  throw unsupported("a sample has no picture");
}

}  // namespace touchline::media::hevc
