// What the requests of encoder_requests.h share. Each works on a copy of the video head, and writes it back
// by compare-and-set.
#pragma once

#include "origin/encoder/playout.h"
#include "origin/encoder/staging.h"
#include "origin/ingest/seals/sealing.h"

namespace touchline::origin {

publish_result refusal_for(encoder::drop_cause cause);

/// Of a multiplex, its first track's.
void put_in_force(video_head& head, const encoder_init& init);

class encoder_request : public sealing {
 public:
  using sealing::sealing;
  /// For the upload of a file, which only the match that gave its encoder's id takes.
  encoder_request(const publishing_context& context, std::string match_name, std::string_view path);

 protected:
  using dropped_segments = std::vector<encoder::dropped_segment>;

  /// As operation::step(), but never after this request's own write.
  virtual void update(const match_metadata& match) = 0;

  [[nodiscard]] millis arrived_ms() const { return cluster_time_ms() - age_ms(); }
  [[nodiscard]] publish_result accepted(int status) const;
  dropped_segments settle(video_head& head) const;
  void save(const match_metadata& match, video_head head, const dropped_segments& dropped,
            const publish_result& result);
  /// Seals the segment with this id, if it is the one that is due. `first_parts` is for a segment of which
  /// those are all that has come, and which is left open.
  bool seal_if_due(const match_metadata& match, video_head head, const dropped_segments& dropped,
                   std::uint64_t id, const blob* first_parts = nullptr);

 private:
  void step(const match_metadata& match) final;
  /// Takes the parts that viewers have had off a twin's staged segment, and gives the rest once that is safe.
  std::optional<blob> drop_shown_parts(const match_metadata& match, encoder_state& state,
                                       const staged_segment& segment, const blob& whole);
  bool all_take_bands(const match_metadata& match, const encoder_state& state,
                      const encoder::track_set& tracks);
  /// True once all that the seal names is safe: silences, and segments with their late starts added.
  bool secure_media(encoder::due_segment& due);
  bool add_late_start(std::string& hash, std::uint64_t ticks);
  void unstage(const match_metadata& match, const staged_segment& segment, const publish_result& refusal);
  void sign(video_head& head, const publish_result& result);
  void report(const dropped_segments& dropped) const;

  std::string encoder_;
  publish_result outcome_;  // of its latest write, whose answer may be lost
};

}  // namespace touchline::origin
