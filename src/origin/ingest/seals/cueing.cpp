#include "origin/ingest/seals/cueing.h"

#include "ads/cues.h"
#include "media/scte35.h"
#include "origin/encoder/listings.h"
#include "origin/ingest/seals/showing.h"

namespace touchline::origin {

void follow_cues(const match_metadata& match, const seal_facts& facts, video_head& head) {
  const segment_position& place = facts.segment.place;
  if (place.cue_boxes.empty() && !head.encoders().has_cues()) {
    return;
  }
  ads::cue_schedule& schedule = *head.mutable_encoders()->mutable_cues();
  ads::advance(schedule, head.has_open() ? 0 : head.previous().duration_ms());
  const millis start_ms =
      place.timing ? media::to_millis(place.timing->presentation_time, head.init().timescale()) : 0;
  std::set<std::string> left_out;
  ads::add_splices(schedule, media::read_cue_boxes(place.cue_boxes, start_ms, left_out));
  if (!head.has_open()) {
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    const ads::cue_outcome outcome =
        ads::apply_cues(schedule, choices, {head.next(), coming_segment_ms(match, facts), facts.now_ms});
    choices.set_revision(choices.revision() + (outcome.changed ? 1 : 0));
    if (outcome.unfilled) {
      left_out.insert(ads::unfilled_cues);
    }
  }
  encoder::add_left_out(*head.mutable_encoders(), left_out);
}

}  // namespace touchline::origin
