#include "origin/ingest/seals/cueing.h"

#include "ads/cues.h"
#include "media/scte35.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/twins.h"
#include "origin/ingest/seals/showing.h"

namespace touchline::origin {
namespace {

/// How much of the source has been left out, as at an encoder's restart. Own times cannot show a short loss.
millis lost_before_ms(const video_head& head, const segment_position& place) {
  const millis gap_ms = place.time_ms - head.previous().time_ms() - head.previous().duration_ms();
  return !place.break_cause.empty() && place.break_cause != encoder::twin_took_over &&
                 gap_ms > segment_period_ms
             ? gap_ms
             : 0;
}

}  // namespace

void follow_cues(const match_metadata& match, const seal_facts& facts, video_head& head) {
  const segment_position& place = facts.segment.place;
  if (place.cue_boxes.empty() && !head.encoders().has_cues()) {
    return;
  }
  ads::cue_schedule& schedule = *head.mutable_encoders()->mutable_cues();
  const millis lost_ms = lost_before_ms(head, place);
  ads::advance(schedule, head.has_open() ? 0 : head.previous().duration_ms() + lost_ms);
  const millis start_ms =
      place.timing ? media::to_millis(place.timing->presentation_time, head.init().timescale()) : 0;
  std::set<std::string> left_out;
  std::vector<media::splice> splices = media::read_cue_boxes(place.cue_boxes, start_ms, left_out);
  std::ranges::for_each(splices, [](media::splice& each) { each.set_notice_ms(each.time_ms()); });
  ads::add_splices(schedule, splices);
  if (std::cmp_equal(schedule.pending_size(), media::max_pending_splices)) {
    left_out.insert(media::excess_cues);
  }
  if (!head.has_open()) {
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    const ads::cue_outcome outcome = ads::apply_cues(
        schedule, choices, {head.next(), coming_segment_ms(match, facts), facts.now_ms, lost_ms > 0});
    choices.set_revision(choices.revision() + (outcome.changed ? 1 : 0));
    if (outcome.unfilled) {
      left_out.insert(ads::unfilled_cues);
    }
  }
  encoder::add_left_out(*head.mutable_encoders(), left_out);
}

}  // namespace touchline::origin
