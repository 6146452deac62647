// What a worker has been told happened: the segments and incidents that were published, and the faults.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"
#include "rehearsal/name_table.h"
#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

/// Second 0 comes this long after the first segment, so even seconds fall midway between two bursts.
constexpr millis lead_in_ms = 1000;

/// A goal, a card or a retraction, with the score once it has happened.
struct known_incident {
  std::uint64_t seq = 0;
  std::vector<std::pair<std::string, std::string>> fields;  // each value as compact JSON
  std::uint64_t home = 0;
  std::uint64_t away = 0;
  std::string counts_for;  // the team, while it is a goal that stands
};

class match_facts {
 public:
  /// Ignores updates about other things.
  void apply(const wire::update& update);

  [[nodiscard]] millis start_ms() const { return start_ms_; }
  /// Whole steps from the start to this moment.
  [[nodiscard]] std::uint32_t steps(millis at_ms, millis step_ms) const;
  [[nodiscard]] std::uint32_t second(millis at_ms) const { return steps(at_ms, 1000); }

  /// Null until its PUT has been confirmed.
  [[nodiscard]] const wire::segment* segment(segment_number number) const;
  [[nodiscard]] segment_number segment_count() const { return static_cast<segment_number>(segments_.size()); }
  /// How many of those had been published by this moment.
  [[nodiscard]] segment_number published_by(millis at_ms) const;
  [[nodiscard]] bool feed_ended() const { return feed_ended_; }
  /// The first segment that may show a goal, or 0.
  [[nodiscard]] segment_number first_goal() const;
  [[nodiscard]] const std::vector<known_incident>& incidents() const { return incidents_; }
  [[nodiscard]] const model::advertising& advertising() const { return advertising_; }
  /// Null if the segment is in none.
  [[nodiscard]] const model::ad_break* break_of(segment_number number) const;
  /// A break has been asked for, and its first segment is not known yet.
  [[nodiscard]] bool awaits_break() const { return awaits_break_; }

  /// Whether a fault held this node at any time in the span, or had only just let it go.
  [[nodiscard]] bool under_fault(node_index node, millis from_ms, millis to_ms) const;
  [[nodiscard]] bool any_under_fault(const std::vector<node_index>& nodes, millis from_ms,
                                     millis to_ms) const;
  /// Whether a fault in the span was for whichever origin led etcd, which only those who applied it know.
  [[nodiscard]] bool unnamed_origin_under_fault(millis from_ms, millis to_ms) const;
  /// Whether some fault began in the 30 s before this moment.
  [[nodiscard]] bool soon_after_fault(millis at_ms) const;
  /// Whether, at any time in the span, most origins were down or had only just come back. Video may then be
  /// late.
  [[nodiscard]] bool origins_lost(millis from_ms, millis to_ms) const;
  /// How long a wait was, leaving out the times for which origins_lost() holds.
  [[nodiscard]] millis judged_ms(millis from_ms, millis to_ms) const;

 private:
  struct outage {
    millis from_ms = 0;
    millis until_ms = 0;
  };

  void apply(const wire::incident& incident);
  void apply(const wire::ad_break& pause);
  void find_outages();

  millis start_ms_ = 0;
  bool feed_ended_ = false;
  bool awaits_break_ = false;
  model::advertising advertising_;
  std::vector<model::ad_break> breaks_;
  std::vector<wire::segment> segments_;
  std::vector<known_incident> incidents_;
  std::map<std::uint32_t, wire::fault> faults_;
  std::vector<outage> outages_;  // in order and apart, each with its time to recover
};

/// For how long the publisher sent no part after the last that a segment kept.
millis stall_ms(const std::vector<millis>& parts_sent_ms, std::size_t parts_kept, millis now_ms);

/// How much of such a stall is not the cluster's delay. Origins wait that much longer for a connected upload.
millis excused_wait_ms(millis stalled_ms);

/// Whether the origins had cause to close a segment with only `parts_kept`: a fault held one of them, or the
/// publisher stalled for longer than they wait.
bool closing_short_is_explained(const match_facts& facts, const std::vector<node_index>& origins,
                                const std::vector<millis>& parts_sent_ms, std::size_t parts_kept,
                                millis now_ms);

}  // namespace touchline::rehearsal
