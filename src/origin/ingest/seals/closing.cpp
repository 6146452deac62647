#include "origin/ingest/seals/closing.h"

#include "media/parts.h"
#include "origin/encoder/parts.h"
#include "origin/encoder/staging.h"
#include "origin/ingest/seals/uploaded_bases.h"
#include "util/bytes.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

prometheus::Counter& closed_short() {
  return util::counter("touchline_segments_closed_short_total",
                       "Segments whose last parts never came, and that were closed without them");
}

/// A timing is under an hour.
std::uint32_t microseconds_of(const media::segment_timing& timing, std::uint32_t timescale) {
  return static_cast<std::uint32_t>(media::to_millis(timing.duration * 1000, timescale));
}

class abandonment final : public closing {
 public:
  abandonment(const publishing_context& context, const model::match_info& match, open_progress seen)
      : closing(context, match), seen_(seen) {}

 private:
  void step(const match_metadata& match) override {
    if (open_progress::of(match.video()) == seen_) {
      close_short(match);
    } else {
      answer({});
    }
  }

  open_progress seen_;
};

class renewal final : public operation {
 public:
  renewal(const publishing_context& context, const model::match_info& match, open_progress seen)
      : operation(context, match), seen_(seen) {}

 private:
  void step(const match_metadata& match) override {
    if (open_progress::of(match.video()) == seen_) {
      video_head head = match.video();
      head.set_open_renewals(seen_.renewals + 1);
      commit(match.id(), replace_head(match, head), {});
    } else {
      answer({});
    }
  }

  open_progress seen_;
};

}  // namespace

model::part describe_part(const video_head& head, std::string_view bytes, std::uint32_t index,
                          std::uint32_t planned) {
  const auto timing = place_published(head, bytes, 0).timing;
  model::part part;
  part.set_hash(util::sha256(bytes));
  part.set_size(static_cast<std::uint32_t>(bytes.size()));
  part.set_duration_ms(timing ? static_cast<std::uint32_t>(timing->duration_ms)
                              : media::part_share(segment_period_ms, index, planned));
  if (timing) {
    (*part.mutable_durations_us())[0] = microseconds_of(*timing, head.init().timescale());
  }
  if (const encoder_run* run = encoder::find_run(head.encoders(), head.encoders().sealed_run())) {
    const staged_segment samples = encoder::describe_segment({}, bytes);
    for (const encoder_init& member : run->init().members()) {
      if (const auto own = encoder::timing_of(samples, member)) {
        (*part.mutable_durations_us())[member.track_id()] = microseconds_of(*own, member.timescale());
      }
    }
  }
  return part;
}

std::vector<model::part> describe_parts(const video_head& head, std::string_view bytes,
                                        std::uint32_t planned) {
  std::vector<model::part> parts;
  for (const std::string_view part : media::split_parts(bytes, planned)) {
    parts.push_back(describe_part(head, part, parts.size(), planned));
  }
  return parts;
}

void closing::register_metrics() {
  closed_short();
}

void closing::close_short(const match_metadata& match) {
  const model::seal& open = match.video().open();
  std::string joined;
  for (const model::part& part : open.parts()) {
    if (const auto read = parts_.find(part.hash()); read != parts_.end()) {
      joined += *read->second;
      continue;
    }
    context().blobs.read(part.hash(), then([this, hash = part.hash()](const shared_bytes& bytes) {
                           if (bytes) {
                             parts_[hash] = bytes;
                           } else {
                             answer({503,
                                     "The last segment cannot be closed, as no origin that has its parts "
                                     "answers. Repeat the request."});
                           }
                         }));
    return;
  }
  const blob base = blob::of(std::move(joined));
  if (!secure(base)) {
    return;
  }
  commit_and_go_on(match.id(),
                   close_as(match, base, describe_parts(match.video(), *base.bytes, open.planned_parts()),
                            ended_by::origins),
                   [this, number = open.number(), parts = open.parts_size()] {
                     closed_short().Increment();
                     log::warn("a segment closed short",
                               {{"match", match_name()}, {"segment", number}, {"parts", parts}});
                   });
}

transaction closing::close_as(const match_metadata& match, const blob& base, std::vector<model::part> parts,
                              ended_by ender) const {
  video_head head = match.video();
  segment_facts segment{.hash = base.hash,
                        .bytes = usual_size(*base.bytes),
                        .place = place_published(head, *base.bytes, head.open().time_ms()),
                        .parts = std::move(parts),
                        .planned_parts = head.open().planned_parts(),
                        .closed_short = ender == ended_by::origins};
  if (head.encoders().open_run() != 0) {
    segment.tracks = encoder::close_open_segment(*head.mutable_encoders(),
                                                 encoder::describe_segment(base.hash, *base.bytes),
                                                 segment.parts, cluster_time_ms());
    divide_among(segment.place, segment.tracks);
  }
  return close_segment(match, std::move(head), {std::move(segment), cluster_time_ms(), signature()});
}

submission close_abandoned(const publish_queue& at, const model::match_info& match, open_progress seen) {
  return {std::make_shared<abandonment>(at.context(), match, seen), lane::staged};
}

submission renew_open(const publish_queue& at, const model::match_info& match, open_progress seen) {
  return {std::make_shared<renewal>(at.context(), match, seen), lane::staged};
}

}  // namespace touchline::origin
