// SCTE-35 cues, as binary sections and in `emsg` boxes. Only the splices that start, end or cancel an ad
// break are read. Others, such as heartbeats, programme boundaries and overlay opportunities, yield nothing.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "media/splice.pb.h"
#include "util/types.h"

namespace touchline::media {

/// Two copies of one cue are this close in time, whatever rounding each has had.
constexpr millis splice_tolerance_ms = 20;
constexpr const char* unreadable_cues = "SCTE-35 cues that are damaged or encrypted";

constexpr std::size_t max_pending_splices = 64;
constexpr const char* excess_cues = "SCTE-35 cues beyond the next 64";
/// The id of a start which only says that a break goes on, as EXT-X-CUE-OUT-CONT does.
constexpr std::uint32_t continuing_event = 0xffff'fffe;

/// A playlist's own tags have none.
template <class Cue>
bool has_id(const Cue& one) {
  return one.event_id() != 0 && one.event_id() != continuing_event;
}

template <class Cue, class Other>
bool may_be_one_event(const Cue& a, const Other& b) {
  return a.segmentation() == b.segmentation() && (a.event_id() == b.event_id() || !has_id(a) || !has_id(b));
}

constexpr bool is_single_ad(std::uint32_t segmentation) {
  return segmentation == 0x30 || segmentation == 0x32;
}

/// A splice_info_section.
struct splice_info {
  std::optional<std::uint64_t> pts;  // adjusted, in 33 bits at 90 kHz; nothing means at once
  std::vector<splice> splices;       // their times are 0

  /// How long after a frame with that timestamp it takes effect. MPEG-TS's timestamps wrap round.
  [[nodiscard]] millis after_ms(std::int64_t frame_us) const;
  /// For splices that state none.
  void default_duration(millis duration_ms);
  void append_at(millis time_ms, std::vector<splice>& out) const;
};

/// Nothing if it is damaged or encrypted.
std::optional<splice_info> read_splice_info(std::string_view section);
/// Of a start or an end, without its time.
std::string write_splice_info(const splice& one);

/// Of the content of an `emsg` box, which may be cut short.
bool has_cue(std::string_view emsg);
/// A segment's `emsg` boxes that have cues. Too many are cut short, and then count as damaged.
std::string cue_boxes_of(std::string_view segment);
/// Times are from the segment's first frame, whose timestamp is `start_ms`.
std::vector<splice> read_cue_boxes(std::string_view boxes, millis start_ms, std::set<std::string>& left_out);
/// Its time is a timestamp of the track, and is not negative.
std::string write_cue_box(const splice& one);

/// Whether `later` cancels or moves the other, having been announced before that took effect.
bool withdraws(const splice& later, const splice& earlier);
/// Keeps `pending` bounded, in order, and free of repeats and of what has been withdrawn.
void add_splice(std::vector<splice>& pending, const splice& one);

}  // namespace touchline::media
