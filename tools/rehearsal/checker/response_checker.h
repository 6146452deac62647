// Checks every answer against the promises, in two steps, so that judging never delays reading. take() does
// the least that needs the answer's bytes. judge_some() does the rest later, when the burst is over and the
// coordinator has said what was published. It has no socket and no clock.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "model/types.h"
#include "player/viewer_observer.h"
#include "rehearsal/checker/latency_checker.h"

namespace touchline::rehearsal {

class response_checker {
 public:
  /// A peer is another server, whose answers have no viewer box and whose overlays need show no events.
  response_checker(const name_table& names, const match_facts& facts, counters& results, std::string match,
                   bool peer);

  /// `who` must outlive the judge. The delivery's times are by the coordinator's clock.
  void take(viewer_record& who, const player::delivery& got);
  void take_join(const viewer_record& who) { watch_.note_join(who); }
  void take_departure(viewer_record& who, millis left_ms);

  /// Judges a few of the answers received by this time. Says whether more are ready.
  /// `all_told`: no more segments will be confirmed.
  bool judge_some(millis received_by_ms, bool all_told);
  [[nodiscard]] bool idle() const { return waiting_.empty(); }

  /// Overlays that it has seen at a site for the first time since the last call.
  std::vector<wire::sighting> take_sightings() { return std::exchange(sightings_, {}); }
  [[nodiscard]] const overlay_cache& shelf() const { return shelf_; }
  [[nodiscard]] const latency_checker& watch() const { return watch_; }

 private:
  [[nodiscard]] std::optional<flaw> read_box(const player::delivery& got, answer_record& answer) const;
  void judge_answer(const answer_record& answer);
  const descriptor_verdict& verdict_on(cached_overlay& overlay, const wire::segment& published);
  [[nodiscard]] std::optional<flaw> check_personal(const answer_record& answer,
                                                   const wire::segment& published) const;
  void report_sighting(const answer_record& answer);
  void convict(const answer_record& answer, const flaw& wrong);

  const name_table& names_;
  const match_facts& facts_;
  counters& results_;
  std::string match_;
  bool peer_;
  overlay_cache shelf_;
  latency_checker watch_;
  std::deque<answer_record> waiting_;
  absl::flat_hash_map<segment_number, std::uint64_t> feed_seqs_;
  std::vector<wire::sighting> sightings_;
};

}  // namespace touchline::rehearsal
