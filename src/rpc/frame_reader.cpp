#include "rpc/frame_reader.h"

namespace touchline::rpc {
namespace {

frame_head head_of(std::string_view start) {
  frame_head head;
  if (start.size() >= sizeof head) {
    start.copy(reinterpret_cast<char*>(&head), sizeof head);
  }
  return head;
}

/// As far as can be told from the start of the frame.
std::size_t frame_bytes(std::string_view start) {
  return sizeof(frame_head) + head_of(start).size;
}

frame take_frame(std::string_view& input) {
  const std::string_view whole = input.substr(0, frame_bytes(input));
  input.remove_prefix(whole.size());
  return {head_of(whole).kind, whole.substr(sizeof(frame_head))};
}

}  // namespace

std::uint8_t frame_reader::partial_kind() const {
  return head_of(partial_).kind;
}

std::optional<frame> frame_reader::read(std::string_view& input) {
  std::string().swap(whole_);
  if (partial_.empty() && input.size() >= frame_bytes(input)) {
    return take_frame(input);
  }
  while (!input.empty() && !failed_) {
    partial_.reserve(frame_bytes(partial_));
    const std::string_view more = input.substr(0, frame_bytes(partial_) - partial_.size());
    input.remove_prefix(more.size());
    partial_ += more;
    failed_ = head_of(partial_).size > max_frame_bytes;
    if (partial_.size() == frame_bytes(partial_)) {
      whole_.swap(partial_);
      std::string_view joined = whole_;
      return take_frame(joined);
    }
  }
  return std::nullopt;
}

}  // namespace touchline::rpc
