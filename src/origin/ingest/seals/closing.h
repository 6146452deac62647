// A segment that comes in parts is open from its first part until its last. Its own time, its events and each
// sealed part are fixed, since viewers may have seen them. If the rest never comes it closes short.
#pragma once

#include <map>
#include <string>

#include "origin/ingest/queue/publish_queue.h"
#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {

/// The init in force gives its duration, if it is fMP4.
model::part describe_part(const video_head& head, std::string_view bytes, std::uint32_t index,
                          std::uint32_t planned);
/// Of all of a segment's bytes. None for a whole segment.
std::vector<model::part> describe_parts(const video_head& head, std::string_view bytes,
                                        std::uint32_t planned);

/// A request that cannot go on while a segment is open.
class closing : public operation {
 public:
  using operation::operation;

  static void register_metrics();

 protected:
  enum class ended_by : std::uint8_t { publisher, origins };

  /// Takes the next step towards closing the open segment with the parts that it has. It does not answer.
  void close_short(const match_metadata& match);
  /// Closes the open segment with these bytes, which must be secure and begin with the parts that it has.
  [[nodiscard]] transaction close_as(const match_metadata& match, const blob& base,
                                     std::vector<model::part> parts, ended_by ender) const;

 private:
  std::map<std::string, shared_bytes> parts_;  // by hash
};

/// How far an open segment had come when an origin looked at it.
struct open_progress {
  segment_number number = 0;
  int parts = 0;
  std::uint32_t renewals = 0;

  static open_progress of(const video_head& head) {
    return {head.open().number(), head.open().parts_size(), head.open_renewals()};
  }
  bool operator==(const open_progress&) const = default;
};

/// These two do nothing if the segment has moved on from `seen`.
submission close_abandoned(const publish_queue& at, const model::match_info& match, open_progress seen);
/// Tells every origin that the segment's upload is still connected.
submission renew_open(const publish_queue& at, const model::match_info& match, open_progress seen);

}  // namespace touchline::origin
