#include "edge/rewind/timeline_route.h"

#include "edge/delivery/availability.h"
#include "manifest/targets.h"
#include "model/replay.h"
#include "overlay/match/goal_marks.h"

namespace touchline::edge {

void serve_timeline(long_timelines& timelines, const session_request& request) {
  if (request.match.seals.empty()) {
    request.reply.problem(503, "This machine has no segment of the match yet. Ask again.",
                          "Retry-After: 1\r\n");
    return;
  }
  timelines.read(request.match, {.to_the_edge = model::is_replay(request.match.info)},
                 [reply = request.reply, &match = request.match](const feed::match* oldest) {
                   if (oldest == nullptr) {
                     refuse(reply, availability::archived, match);
                     return;
                   }
                   reply.json(200,
                              util::dump({{"first", oldest->newest_seal().number()},
                                          {"newest", newest(match)},
                                          {"segment_ms", manifest::usual_segment_ms(match)},
                                          {"rewind_s", match.info.choices().rewind_s()},
                                          {"ended", match.info.ended_ms() != 0},
                                          {"goals", overlay::goal_marks_json(match.newest_seal())}}),
                              http::no_store);
                 });
}

}  // namespace touchline::edge
