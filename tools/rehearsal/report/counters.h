// Everything that a rehearsal counts and times. Workers send theirs in pieces and the coordinator adds them
// up, so nothing that travels grows with the number of answers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "rehearsal/report/histogram.h"

namespace touchline::rehearsal {

namespace wire {
class counters_delta;
}

/// The seven kinds of violation, and then what is worth telling but breaks no promise.
enum class topic : std::uint8_t {
  bytes,
  events,
  preferences,
  impressions,
  delay,
  sequence,
  error,
  bystander,
  displaced,
  plain,
  rendition
};
constexpr std::array<std::string_view, 11> topic_names = {
    "bytes", "events",    "preferences", "impressions", "delay",    "sequence",
    "error", "bystander", "displaced",   "plain",       "rendition"};
constexpr std::size_t violation_kinds = 7;

/// The step in which acknowledgements and confirmations are dated.
constexpr millis tick_ms = 100;

/// Each has an index, which is 0 unless it says otherwise.
enum class count : std::uint8_t {
  findings,             // by topic
  answers,              // by second
  plain,                // by second
  without_preferences,  // plain answers without preferences
  due,                  // by segment
  on_time,              // by segment
  joins,                // by second
  joins_refused,        // by second
  undelivered,          // by HTTP status, 0 for none
  failures,             // by second: requests that got neither a segment nor a 204
  moves,                // by second
  displaced,            // viewers
  changes,              // of preferences, confirmed
  acknowledged,         // by sponsor
  acknowledged_at,      // by tick
  confirmed_at,         // by tick
  connections,          // that viewers opened for segments and joins
  hedges,               // by second: requests to a fallback while the first was still open
  false_alarms,         // by second: hedged requests that the viewer's own machine answered after all
  proofs_checked,
  closed_short,     // segments
  renditions,       // answers, by the rendition that they held
  other_rendition,  // answers that held another than was asked for
  commentary_answers,
  decoded,               // answers
  answer_bytes,          // by second: as on the wire
  on_time_answers,       // by second: due segments that came within 300 ms
  late,                  // by second: segments that came after their promised time, or were given up for
  late_at_viewer,        // by second: those of them whose viewer's own process was stalled
  lowered_by_edges,      // answers
  filled_in_by_origins,  // answers
  decoded_whole,         // answers, where others of those decoded had only their key frame
  wanted,                // by segment
  good,                  // by segment
  shortfalls,            // by shortfall
  from_cdn,              // by second: answers whose video came from the CDN
  cdn_failures,          // requests that it did not answer with a segment
  stranded,  // segments that were late, or never came, for a viewer whom a failed CDN was carrying
  ad_answers,
  ads_missed,         // answers that had the match where an ad was due
  ad_events,          // acknowledged, by the ledger's counter
  with_cards,         // answers, by the picture that the viewer had chosen
  clean_pictures,     // likewise
  picture_fallbacks,  // answers that had the cards because the clean base was late
  kinds,
};

enum class timing : std::uint8_t {
  headline,  // by segment; displaced viewers apart
  site,      // by site
  video,     // as `site`, but a plain segment has arrived
  promised,  // by segment: of every viewer, as the fourth promise counts it
  from_publish,
  displaced,      // by segment
  first_segment,  // by the second of the join
  stock,
  slow,
  rewound,
  rewind_start,  // from a jump back to its first segment
  backlog,
  join,
  change,
  totals_lag,  // by second
  publish,     // by segment: until an origin confirmed it
  loop_lag,    // by the segment whose burst it falls in
  kinds,
};

class counters {
 public:
  using counts = absl::flat_hash_map<std::uint32_t, std::uint64_t>;
  using timings = absl::flat_hash_map<std::uint32_t, histogram>;

  void add(count what, std::uint32_t index = 0, std::uint64_t amount = 1) {
    counts_.at(static_cast<std::size_t>(what))[index] += amount;
  }
  void time(timing what, millis wait_ms, std::uint32_t index = 0) {
    timings_.at(static_cast<std::size_t>(what))[index].add(wait_ms);
  }
  /// Counts a finding. `describe` runs only for the first few of a topic.
  template <class Describe>
  void find(topic about, const Describe& describe) {
    add(count::findings, static_cast<std::uint32_t>(about));
    if (wants_note(about)) {
      notes_.push_back({about, describe()});
    }
  }

  /// Moves everything into `out`.
  void drain(wire::counters_delta& out);
  void merge(const wire::counters_delta& more);

  [[nodiscard]] const counts& of(count what) const { return counts_.at(static_cast<std::size_t>(what)); }
  [[nodiscard]] const timings& of(timing what) const { return timings_.at(static_cast<std::size_t>(what)); }
  [[nodiscard]] std::uint64_t at(count what, std::uint32_t index) const;
  [[nodiscard]] std::uint64_t total(count what) const;
  [[nodiscard]] histogram total(timing what) const;
  /// The indexes from `first` up to but not including `end`, together.
  [[nodiscard]] histogram span(timing what, std::uint32_t first, std::uint32_t end) const;
  [[nodiscard]] std::uint64_t found(topic about) const;
  [[nodiscard]] std::uint64_t violations() const;

  struct note {
    topic about;
    std::string text;
  };
  [[nodiscard]] const std::vector<note>& notes() const { return notes_; }
  /// Makes room for a few more notes of each topic, so that one fault's do not hide the next's.
  void allow_more_notes() { noted_.fill(0); }

 private:
  bool wants_note(topic about);

  std::array<counts, static_cast<std::size_t>(count::kinds)> counts_;
  std::array<timings, static_cast<std::size_t>(timing::kinds)> timings_;
  std::vector<note> notes_;
  std::array<unsigned, topic_names.size()> noted_{};
};

}  // namespace touchline::rehearsal
