#include "player/viewer_segment.h"

#include <simdjson.h>

namespace touchline::player {
namespace {

/// A segment with its overlay in the picture has no proof.
constexpr std::string_view pixels_member = R"("compositor":"pixels")";

using namespace std::string_view_literals;

/// Takes bytes off the front. Running out spoils it for good, so the caller checks once, at the end.
class cursor {
 public:
  explicit cursor(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(std::size_t count) {
    valid_ = valid_ && count <= rest_.size();
    const std::string_view taken = valid_ ? rest_.substr(0, count) : std::string_view{};
    rest_.remove_prefix(valid_ ? count : rest_.size());
    return taken;
  }
  void expect(std::string_view bytes) { valid_ = take(bytes.size()) == bytes && valid_; }
  /// Four bytes, high first. ID3 sizes use seven bits of each.
  std::size_t size(unsigned bits_per_byte) {
    std::size_t value = 0;
    for (const char each : take(4)) {
      const std::size_t byte = static_cast<unsigned char>(each);
      valid_ = valid_ && byte >> bits_per_byte == 0;
      value = value << bits_per_byte | byte;
    }
    return value;
  }
  std::string_view until_nul() {
    const std::string_view text = take(rest_.find('\0'));
    take(1);
    return text;
  }
  [[nodiscard]] std::string_view rest() const { return rest_; }
  [[nodiscard]] bool valid() const { return valid_; }

 private:
  std::string_view rest_;
  bool valid_ = true;
};

bool read_frame(cursor& tag, segment_parts& parts) {
  tag.expect("TXXX");
  const std::size_t size = tag.size(7);
  tag.expect("\0\0"sv);
  cursor frame(tag.take(size));
  frame.expect("\3");  // UTF-8
  const std::string_view description = frame.until_nul();
  const std::string_view value = frame.rest().substr(0, frame.rest().find('\0'));
  if (description == "touchline.viewer") {
    parts.viewer_json = value;
  } else if (description == "touchline.overlay") {
    parts.descriptor = value;
  } else if (description == "touchline.proof") {
    parts.proof = value;
  }
  return tag.valid() && frame.valid();
}

bool read_box(cursor& segment, segment_parts& parts) {
  constexpr std::size_t timing_bytes = 20;
  cursor box(segment.take(segment.size(8) - 4));
  box.expect("emsg\1\0\0\0"sv);
  box.take(timing_bytes);
  box.expect("https://aomedia.org/emsg/ID3\0"sv);
  box.until_nul();
  box.expect("ID3\4\0\0"sv);
  cursor tag(box.take(box.size(7)));
  while (!tag.rest().empty() && tag.rest().front() != '\0') {
    if (!read_frame(tag, parts)) {
      return false;
    }
  }
  return box.valid() && box.rest().empty();
}

bool has(simdjson::dom::element object, std::string_view key, auto& value) {
  return object[key].get(value) == simdjson::SUCCESS;
}

}  // namespace

std::optional<segment_parts> split_segment(std::string_view bytes) {
  cursor segment(bytes);
  segment_parts parts;
  if (!read_box(segment, parts)) {
    return std::nullopt;
  }
  if (!parts.viewer_json.empty() && (!parts.descriptor.empty() || !read_box(segment, parts))) {
    return std::nullopt;
  }
  if (parts.descriptor.empty() ||
      (parts.proof.empty() && parts.descriptor.find(pixels_member) == std::string_view::npos)) {
    return std::nullopt;
  }
  parts.base = segment.rest();
  return parts;
}

std::optional<segment_stream> split_stream(std::string_view bytes) {
  constexpr std::string_view filler = "\0\0\0\10free"sv;
  segment_stream stream;
  for (cursor rest(bytes);;) {
    while (rest.rest().starts_with(filler)) {
      rest.take(filler.size());
    }
    const std::string_view from_box = rest.rest();
    segment_parts first_box;
    const auto box = read_box(rest, first_box) ? read_viewer_box(first_box.viewer_json) : std::nullopt;
    if (box && !box->bytes && rest.rest().empty() && !stream.parts.empty()) {
      stream.last_viewer_json = first_box.viewer_json;
      return stream;
    }
    if (!box || !box->bytes) {
      return std::nullopt;
    }
    rest.take(*box->bytes);
    const auto part =
        rest.valid() ? split_segment(from_box.substr(0, from_box.size() - rest.rest().size())) : std::nullopt;
    if (!part) {
      return std::nullopt;
    }
    stream.parts.push_back(*part);
  }
}

std::string_view sponsor_in(std::string_view descriptor) {
  constexpr std::string_view key = R"("sponsor":")";
  const std::size_t found = descriptor.find(key);
  const std::string_view rest = found == std::string_view::npos ? "" : descriptor.substr(found + key.size());
  return rest.substr(0, rest.find('"'));
}

std::optional<viewer_box> read_viewer_box(std::string_view json) {
  static thread_local simdjson::dom::parser parser;
  simdjson::dom::element root;
  simdjson::dom::element chosen;
  viewer_box box;
  if (json.empty() || parser.parse(json.data(), json.size()).get(root) != simdjson::SUCCESS ||
      !has(root, "session", box.session) || !has(root, "segment", box.segment) ||
      !has(root, "preferences", chosen)) {
    return std::nullopt;
  }
  has(root, "receipt", box.receipt);
  if (simdjson::dom::array ads; has(root, "ads", ads)) {
    for (std::size_t index = 0; index < std::min(ads.size(), box.ads.size()); ++index) {
      if (ads.at(index).get(box.ads.at(index)) != simdjson::SUCCESS) {
        return std::nullopt;
      }
    }
  }
  if (std::uint64_t bytes = 0; has(root, "bytes", bytes)) {
    box.bytes = bytes;
  }
  if (std::int64_t arrived_ms = 0; has(root, "arrived", arrived_ms)) {
    box.arrived_ms = arrived_ms;
  }
  if (chosen.is_null()) {
    return box;
  }
  auto& [version, names] = box.preferences.emplace(versioned_choice{});
  if (!has(chosen, "version", version) || !has(chosen, "language", names.language) ||
      !has(chosen, "stats", names.stats) ||
      !(has(chosen, "sponsor", names.sponsor) || chosen["sponsor"].is_null())) {
    return std::nullopt;
  }
  has(chosen, "picture", names.picture);
  return box;
}

}  // namespace touchline::player
