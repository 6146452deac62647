// Which segments' pictures a session has been sent, by any edge. An ad earns only while none of it is
// lacking.
//
// Each lease round tells the replicas what this edge has sent, and brings back what the others have. An edge
// can die with its last few segments untold, so a round also *claims* those that it may send next, and other
// edges take them as sent. An edge gives up its claim when the viewer stops asking or leaves. The claim of
// one that has failed stands until the viewer's next few segments show how far it got.
//
// So a claim must be what the edge expects to happen. It claims nothing for a viewer who gets no ads from it.
//
// Invariant: while the replicas answer, an ad's picture that was expected goes only under a claim that they
// hold. They are told at once when an ad is sent without a claim, or is first withheld.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "model/types.h"
#include "sessions/sessions.pb.h"

namespace touchline::sessions {

/// A player can have requests for this many segments on their way, and they can come in any order.
constexpr segment_number side_by_side = 3;
/// For how long replicas remember a session that no edge reports.
constexpr millis picture_memory_ms = 1'800'000;

/// What one or more edges have said of a session.
struct picture_report {
  segment_ranges shown;     // with what was due in them
  segment_ranges missed;    // with something else in place of an ad
  segment_ranges claimed;   // they may have been sent since
  segment_ranges lapsed;    // claimed by edges that have not been heard from for a lease
  segment_ranges tracked;   // an edge has taken on their beacons
  segment_ranges presumed;  // nobody could say, so they are taken as shown unless they prove to be missed
  segment_ranges slated;    // those of the missed that had a slate, and not the match
  bool from_join = false;   // it goes back to the session's join, so even an empty one is its whole past

  static picture_report from(const wire::picture_report& told);
  void write(wire::picture_report& out) const;
  /// Beyond a few dozen ranges, the shortest gaps are filled.
  void add(const picture_report& more);
};

class pictures_sent {
 public:
  /// `knows_past` says that the viewer cannot have come here in mid-ad unknown to its replicas.
  pictures_sent(millis now_ms, bool knows_past) : since_ms_(now_ms), knows_past_(knows_past) {}

  /// The session's URL has yet to be given out. The replicas are told only once, so one that has since
  /// forgotten the session does not take what it hears next for the whole.
  void note_join() { join_untold_ = true; }
  /// Each request for a picture begins and ends once, whatever its answer. The last decides about the claim.
  void request_began(segment_number number, bool gets_ads);
  void request_ended(segment_number number);
  void note_sent(segment_number number, bool as_due, bool slate);
  /// False if an edge is known to have taken on that segment's beacons already.
  bool take_beacons(segment_number number);
  /// The replicas have answered. If nothing is known of the viewer's past even so, it is taken to have had
  /// those segments.
  void settle_past(segment_number first, segment_number end);

  /// It has been sent, is on its way from this edge, or is claimed by another.
  [[nodiscard]] bool has_had(segment_number number) const;
  [[nodiscard]] bool has_missed(segment_number number) const;
  /// It was sent the match in place of an ad in one of them, and has not had that ad's segment since.
  [[nodiscard]] bool had_match_in(segment_number first, segment_number end) const;
  /// One of them is had only by the claim of an edge that can still say what it sent.
  [[nodiscard]] bool awaits_word_of(segment_number first, segment_number end) const;
  /// The replicas hold this edge's claim for it, and no round has left to withdraw that.
  [[nodiscard]] bool is_claimed_here(segment_number number) const;
  /// The replicas would not take it that this edge has sent that segment's ad.
  [[nodiscard]] bool is_unexpected(segment_number number) const;
  /// It is the last that was asked for here, or the next.
  [[nodiscard]] bool goes_on_at(segment_number number) const;

  /// For a round that is leaving.
  void report(wire::picture_report& out, bool still_asking);
  /// A read quorum has answered that round. `others` is nothing if they know of no other edge.
  void confirm(const wire::picture_report& told, const std::optional<picture_report>& others);

 private:
  void presume_shown(segment_number first, segment_number end);
  /// The other edges' claims that still stand.
  [[nodiscard]] segment_ranges standing_claims() const;

  millis since_ms_;
  picture_report known_;           // its claims are the other edges'
  segment_ranges tracked_untold_;  // an ad has five of these, so they are not repeated in every round
  segment_number new_since_lapse_ =
      0;  // pictures that it had not had, sent since the lapsed claims last changed
  absl::InlinedVector<segment_number, 2> under_way_;
  std::optional<segment_number> last_asked_;
  segment_ranges reported_claim_;
  segment_ranges confirmed_claim_;
  bool gets_ads_ = false;
  bool join_untold_ = false;
  bool knows_past_;
};

}  // namespace touchline::sessions
