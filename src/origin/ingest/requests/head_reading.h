// A request that only describes something in a match's head. A replay bill is described by its match's,
// for as long as that has not been deleted.
#pragma once

#include "model/replay.h"
#include "origin/ingest/queue/publish_queue.h"
#include "util/json.h"

namespace touchline::origin {

class head_reading final : public operation {
 public:
  using description = std::function<util::json(const video_head&)>;

  head_reading(const publishing_context& context, std::string match, description describe)
      : operation(context, std::move(match)), describe_(std::move(describe)) {}

 private:
  void step(const match_metadata& match) override {
    const auto watched = context().feed.matches().find(model::watched_match(match.video().info()));
    const bool remains =
        watched != context().feed.matches().end() && !watched->second.video().info().deleted();
    answer_if_fresh({200, util::dump(describe_(remains ? watched->second.video() : match.video()))});
  }

  description describe_;
};

inline submission read_head(const publish_queue& at, std::string match, head_reading::description describe) {
  return {std::make_shared<head_reading>(at.context(), std::move(match), std::move(describe)), lane::lookup};
}

}  // namespace touchline::origin
