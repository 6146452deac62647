#include "origin/ingest/closing.h"

#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

prometheus::Counter& closed_short() {
  return util::counter("touchline_segments_closed_short_total",
                       "Segments whose last parts never came, and that were closed without them");
}

class abandonment final : public closing {
 public:
  abandonment(const publishing_context& context, std::string name, segment_number number, int parts)
      : closing(context, std::move(name)), number_(number), parts_(parts) {}

 private:
  void step(const match_metadata& match) override {
    const model::seal& open = match.video().open();
    if (open.number() == number_ && open.parts_size() == parts_) {
      close_short(match);
    } else {
      answer({});
    }
  }

  segment_number number_;
  int parts_;
};

}  // namespace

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
  const segment_facts segment{.hash = base.hash,
                              .bytes = base.bytes->size(),
                              .place = place_published(match.video(), *base.bytes, open.time_ms()),
                              .parts = {open.parts().begin(), open.parts().end()},
                              .planned_parts = open.planned_parts()};
  commit_and_go_on(match.id(), close_segment(match, {segment, cluster_time_ms()}),
                   [this, number = open.number(), parts = open.parts_size()] {
                     closed_short().Increment();
                     log::warn("a segment closed short",
                               {{"match", match_name()}, {"segment", number}, {"parts", parts}});
                   });
}

submission close_abandoned(const publish_queue& at, std::string name, segment_number number, int parts) {
  return {std::make_shared<abandonment>(at.context(), std::move(name), number, parts), lane::staged};
}

}  // namespace touchline::origin
