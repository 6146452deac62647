// What the requests of encoder_requests.h share. Each works on a copy of the video head, and writes it back
// by compare-and-set.
//
// Writes to one head take turns, and each costs a round trip or two between regions. So an upload's write
// also has the uploads that wait behind it, each of which then finds its signature there.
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

  /// A head that is yet to be written.
  struct head_draft {
    video_head head;
    dropped_segments dropped;
  };

  /// As operation::step(), but never after a write that has this request.
  virtual void update(const match_metadata& match) { write_together(match); }
  /// Makes this upload's change, and gives the answer that it gets if the draft is written. Otherwise it acts
  /// as a step does, or waits for its own turn, and the draft is discarded.
  virtual std::optional<publish_result> add_to(head_draft& /*draft*/, const match_metadata& /*match*/) {
    return std::nullopt;
  }
  /// False if its own update() has more to do than write_together().
  virtual bool may_share_write(const match_metadata& /*match*/) { return true; }
  /// Writes this upload and those that are ready behind it, up to one that completes its segment.
  void write_together(const match_metadata& match);

  [[nodiscard]] millis arrived_ms() const { return cluster_time_ms() - age_ms(); }
  [[nodiscard]] publish_result accepted(int status) const;
  /// For add_to(). It gives 422, and the first time has the status say so, since few encoders show an answer.
  std::optional<publish_result> refuse_track(head_draft& draft, const std::string& message);
  void settle(head_draft& draft) const;
  void report(const dropped_segments& dropped) const;
  void save(const match_metadata& match, head_draft draft, const publish_result& result);
  /// Seals the segment with this id, if it is the one that is due. `first_parts` is for a segment of which
  /// those are all that has come, and which is left open.
  bool seal_if_due(const match_metadata& match, head_draft draft, std::uint64_t id,
                   const blob* first_parts = nullptr);

 private:
  void step(const match_metadata& match) final;
  [[nodiscard]] bool is_written(const match_metadata& match) const;
  [[nodiscard]] bool is_of(const match_metadata& match) const;
  /// Takes the parts that viewers have had off a twin's staged segment, and gives the rest once that is safe.
  std::optional<blob> drop_shown_parts(const match_metadata& match, encoder_state& state,
                                       const staged_segment& segment, const blob& whole);
  /// Those that have yet to be verified are begun together, as viewers are waiting.
  bool all_take_bands(const match_metadata& match, const encoder_state& state,
                      const encoder::track_set& tracks);
  /// True once all that the seal names is safe: silences, and segments with their late starts added.
  bool secure_media(encoder::due_segment& due);
  bool add_late_start(std::string& hash, std::uint64_t ticks, std::vector<blob>& made);
  bool secure_parts(std::string_view bytes, std::uint32_t planned);
  void unstage(const match_metadata& match, const staged_segment& segment, const publish_result& refusal);
  void sign(video_head& head, const publish_result& result);

  std::string encoder_;
  publish_result outcome_;  // of its latest write, whose answer may be lost
};

}  // namespace touchline::origin
