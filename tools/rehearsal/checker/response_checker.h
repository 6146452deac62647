// Checks every answer against the promises, in two steps, so that checking never delays reading. take() does
// the least that needs the answer's bytes. check_some() does the rest later, when the burst is over and the
// coordinator has said what was published. It has no socket and no clock.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "model/types.h"
#include "player/viewer_observer.h"
#include "rehearsal/checker/acknowledged_ads.h"
#include "rehearsal/checker/latency_checker.h"
#include "rehearsal/checker/track_checker.h"

namespace touchline::rehearsal {

class response_checker {
 public:
  /// A peer is another server, whose answers have no viewer box and whose overlays need show no events.
  response_checker(const name_table& names, const match_facts& facts, counters& results, std::string match,
                   bool peer, ladder_settings ladder = {}, bool pixels = false);

  /// `who` must outlive the checker. The delivery's times are by the coordinator's clock. The views in its
  /// `box` do not outlast the call.
  void take(viewer_record& who, const player::delivery& got);
  void take_join(const viewer_record& who) { latency_.note_join(who); }
  void take_stall(millis until_ms, millis length_ms) { latency_.note_stall(until_ms, length_ms); }
  /// The viewer has acknowledged that segment, which named ads.
  void take_ad_receipt(const viewer_record& who, segment_number number) {
    ad_receipts_.emplace_back(&who, number);
  }
  void take_departure(viewer_record& who, millis left_ms);

  /// Checks a few of the answers received by this time. Says whether more are ready.
  /// `publishing_ended`: no more segments will be confirmed.
  bool check_some(millis received_by_ms, bool publishing_ended);
  [[nodiscard]] bool idle() const { return waiting_.empty() && ad_receipts_.empty() && tracks_.idle(); }
  track_checker& tracks() { return tracks_; }
  /// For an encrypted match. The key must outlive the checker.
  void decrypt_with(const match_key& key) { cache_.decrypt_with(key); }

  /// Overlays that it has seen at a site for the first time since the last call.
  std::vector<wire::overlay_seen> take_overlays_seen() { return std::exchange(overlays_seen_, {}); }
  [[nodiscard]] const overlay_cache& cache() const { return cache_; }
  [[nodiscard]] const latency_checker& watch() const { return latency_; }

 private:
  /// Sets `shown` to the preferences that the box names.
  [[nodiscard]] std::optional<violation> read_box(const std::optional<player::viewer_box>& box,
                                                  const response_record& response,
                                                  std::optional<preference_state>& shown) const;
  [[nodiscard]] std::optional<violation> read_parts(std::span<const player::segment_parts> streamed,
                                                    response_record& response) const;
  void check_response(const response_record& response);
  const descriptor_verdict& verdict_on(cached_overlay& overlay, const response_record& response,
                                       const wire::segment& published);
  std::optional<violation> check_overlays(const response_record& response, const wire::segment& published);
  /// For the whole segment, or for some of its parts, the last of which was published at that time.
  std::optional<violation> check_overlay(cached_overlay& overlay, std::optional<preference_state> named,
                                         millis published_ms, const response_record& response,
                                         const wire::segment& published);
  std::optional<violation> check_picture(const response_record& response, const wire::segment& published);
  std::optional<violation> check_in_break(const response_record& response, const ad_window& due,
                                          const wire::segment& published);
  void count_ad_events();
  void check_rendition(const response_record& response, const wire::segment& published);
  void report_overlay(const response_record& response);
  void report_violation(const response_record& response, const violation& wrong);

  const name_table& names_;
  const match_facts& facts_;
  counters& results_;
  std::string match_;
  bool peer_;
  overlay_cache cache_;
  track_checker tracks_;
  latency_checker latency_;
  std::deque<response_record> waiting_;
  std::vector<std::pair<const viewer_record*, segment_number>> ad_receipts_;
  absl::flat_hash_map<const viewer_record*, acknowledged_ads> acknowledged_ads_;
  absl::flat_hash_map<segment_number, std::uint64_t> feed_seqs_;
  std::vector<wire::overlay_seen> overlays_seen_;
};

}  // namespace touchline::rehearsal
