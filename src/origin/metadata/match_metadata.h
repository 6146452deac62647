// What this origin knows of one match. Records may arrive in any order and any number of times, from etcd or
// from another origin: a head counts if its revision is higher, and every other record never changes.
// The copy may be behind etcd, but holds nothing that etcd has not committed.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "feed/origin/source.h"
#include "model/types.h"
#include "origin/metadata/event_summaries.h"
#include "origin/metadata/record_keys.h"
#include "origin/records.pb.h"

namespace touchline::origin {

/// Before it is packed. A longer list of events would hold up the loop.
constexpr std::size_t max_packed_list_bytes = std::size_t{512} << 10;

/// Consecutive events.
struct batch {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  std::string list_hash;                   // if the list is a blob
  std::shared_ptr<const event_list> list;  // null until that blob has been read
  std::size_t bytes = 0;

  [[nodiscard]] const stored_event& at(std::uint64_t seq) const {
    return list->events(static_cast<int>(seq - first));
  }
};

/// Subjects of edits, as in video_head.edited_by.
namespace subject {
/// Also counts as edited by each new segment, since an init is meant for the segment after it.
inline const std::string init = "init";
inline const std::string delay = "delay";
inline const std::string rights = "rights";
inline const std::string mark = "mark";
inline const std::string deletion = "deletion";
inline const std::string ad_plan = "ads";
inline const std::string ad_break = "breaks";
inline std::string creative(const std::string& name) {
  return "creatives/" + name;
}
inline std::string sponsor(const std::string& id) {
  return "sponsors/" + id;
}
inline std::string logo(const std::string& sponsor) {
  return "logos/" + sponsor;
}
}  // namespace subject

/// Above every version of an earlier match, which may have had the same name.
inline std::uint64_t first_version(const video_head& head) {
  return std::uint64_t{head.info().id()} << 32;
}

/// Rises with each init, and with each of the operator's writes to the match. See write_order.h.
inline std::uint64_t version_of(const video_head& head) {
  std::uint64_t version = first_version(head);
  for (const auto& [edited, edited_at] : head.edit_versions()) {
    version = std::max(version, edited_at);
  }
  return version;
}

inline void raise_version(video_head& head, const std::vector<std::string>& written) {
  const std::uint64_t version = version_of(head) + 1;
  for (const std::string& each : written) {
    (*head.mutable_edit_versions())[each] = version;
  }
}

/// Above every version that the match had while it existed, so no request from that time names it.
inline std::uint64_t deleted_version(const video_head& tombstone) {
  return first_version(tombstone) + std::numeric_limits<std::uint32_t>::max();
}

/// An open segment has taken its number.
inline segment_number next_number(const video_head& head) {
  return head.next() + (head.has_open() ? 1 : 0);
}

class match_metadata {
 public:
  /// False if the record is damaged or of another format. `now_ms` is by the monotonic clock.
  bool absorb(const record_key& key, const key_value& entry, millis now_ms = 0);
  /// Supplies the blob that awaited_batch() named.
  void load_batch(std::uint64_t first, const std::string& bytes);

  /// False until the video head has come.
  [[nodiscard]] bool exists() const { return video_at_ != 0; }
  [[nodiscard]] match_id id() const { return video_.info().id(); }
  [[nodiscard]] const video_head& video() const { return video_; }
  [[nodiscard]] revision video_at() const { return video_at_; }
  [[nodiscard]] std::uint64_t stored_through() const { return events_.stored_through(); }
  [[nodiscard]] const event_head& events() const { return events_; }
  /// They may be behind the event head, and are then read only when they are needed.
  [[nodiscard]] const event_summaries& summaries() const { return summaries_; }
  [[nodiscard]] revision events_at() const { return events_at_; }

  /// When this origin first saw the match, which was created before then.
  [[nodiscard]] millis first_seen_ms() const { return first_seen_ms_; }
  /// When it first saw the latest edit of that subject, if there has been one.
  [[nodiscard]] std::optional<millis> edit_seen_ms(const std::string& subject) const;

  /// Every kept seal below this number is held.
  [[nodiscard]] segment_number seals_held_to() const { return seals_held_to_; }
  [[nodiscard]] bool has_all_seals() const { return seals_held_to_ >= video_.next(); }
  [[nodiscard]] std::shared_ptr<const stored_seal> seal(segment_number number) const;
  /// The newest head whose seals are all held.
  [[nodiscard]] const std::optional<feed::match_head>& complete_head() const { return complete_head_; }
  /// Brings complete_head() up to date, and says whether it changed.
  bool update_complete_head();

  /// Every batch from video().dropped_events() + 1 to here is known, though its blob may be missing.
  [[nodiscard]] std::uint64_t recorded_through() const { return recorded_through_; }
  [[nodiscard]] bool has_all_batches() const { return recorded_through_ >= stored_through(); }
  /// To here no blob is missing.
  [[nodiscard]] std::uint64_t loaded_through() const { return loaded_through_; }
  /// The batch after loaded_through(), if only its blob is missing.
  [[nodiscard]] const batch* awaited_batch() const;
  /// These two throw std::out_of_range for an event that is not loaded.
  [[nodiscard]] const batch& batch_with(std::uint64_t seq) const;
  [[nodiscard]] std::vector<batch> batches_with(std::uint64_t first, std::uint64_t last) const;
  [[nodiscard]] std::size_t event_bytes() const { return event_bytes_; }

  void list_blobs(std::set<std::string>& hashes) const;

 private:
  bool absorb_video_head(const key_value& entry, millis now_ms);
  void note_edits(const video_head& newer, millis now_ms);
  bool absorb_batch(std::uint64_t first, const std::string& value);
  void set_list(batch& target, event_list list);
  void advance();

  video_head video_;
  revision video_at_ = 0;
  millis first_seen_ms_ = 0;
  std::map<std::string, millis> edits_seen_ms_;
  event_head events_;
  event_summaries summaries_;
  revision events_at_ = 0;
  std::map<segment_number, std::shared_ptr<const stored_seal>> seals_;
  segment_number seals_held_to_ = 0;
  std::optional<feed::match_head> complete_head_;
  revision complete_head_at_ = 0;
  std::map<std::uint64_t, batch> batches_;            // by first
  std::map<std::uint64_t, std::string> list_hashes_;  // of those that are blobs
  std::uint64_t recorded_through_ = 0;
  std::uint64_t loaded_through_ = 0;
  std::size_t event_bytes_ = 0;
};

}  // namespace touchline::origin
