#include "media/cue_box_finder.h"

#include <algorithm>

#include "media/boxes.h"
#include "media/scte35.h"

namespace touchline::media {
namespace {

constexpr std::size_t short_header_bytes = 8;
/// Twice the longest section. A longer box is cut short, and so counts as damaged.
constexpr std::uint64_t max_box_bytes = 8192;
constexpr std::size_t max_found = 1024;
/// Beyond any file.
constexpr std::int64_t far_off = std::int64_t{1} << 62;

std::size_t header_bytes(std::string_view box) {
  return field_reader(box).u32() == 1 ? 2 * short_header_bytes : short_header_bytes;
}

bool has_type(std::string_view box, std::string_view type) {
  return field_reader(box).skip(4).rest().starts_with(type);
}

}  // namespace

std::uint64_t cue_box_finder::size() const {
  if (box_.size() < header_bytes(box_)) {
    return header_bytes(box_);
  }
  field_reader fields(box_);
  const std::uint32_t stated = fields.u32();
  return stated == 1 ? fields.skip(4).number(8) : stated;
}

std::size_t cue_box_finder::needed() const {
  return std::clamp<std::uint64_t>(has_type(box_, "emsg") ? size() : 0, header_bytes(box_), max_box_bytes);
}

void cue_box_finder::read(std::int64_t offset, std::string_view bytes) {
  while (wanted() >= offset && wanted() - offset < std::ssize(bytes)) {
    box_ += bytes.substr(static_cast<std::size_t>(wanted() - offset), needed() - box_.size());
    if (box_.size() == needed()) {
      end_box();
    }
  }
}

// A size of 0 means the rest of the file, and nothing can be found after one that is impossible.
void cue_box_finder::end_box() {
  const auto room = static_cast<std::uint64_t>(far_off - box_at_);
  const std::int64_t end =
      box_at_ + static_cast<std::int64_t>(size() < box_.size() ? room : std::min(size(), room));
  if (has_type(box_, "mdat")) {
    for (found_box& each : found_) {
      each.fragment_end = std::min(each.fragment_end, end);
    }
  } else if (has_type(box_, "emsg") && has_cue(std::string_view(box_).substr(header_bytes(box_)))) {
    found_.push_back({box_at_, box_});
  }
  if (found_.size() > max_found) {
    found_.pop_front();
  }
  box_at_ = end;
  box_.clear();
}

std::string cue_box_finder::take_before(std::int64_t offset) {
  std::string boxes;
  for (; !found_.empty() && found_.front().at < offset; found_.pop_front()) {
    boxes += found_.front().bytes;
  }
  return boxes;
}

void cue_box_finder::skip_to(std::int64_t offset) {
  std::erase_if(found_, [offset](const found_box& each) { return each.fragment_end <= offset; });
}

}  // namespace touchline::media
