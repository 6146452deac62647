#include <algorithm>

#include "edge/delivery/availability.h"
#include "edge/delivery/segment_handler.h"

namespace touchline::edge {
namespace {

/// How often a stream that waits for its reader is checked for having been stopped.
constexpr millis reader_check_ms = 1000;

/// Past its `wait`, a stream is silent for only as long as a player that polled would ask to be held.
millis longest_silence_ms(millis overdue_ms) {
  constexpr millis least_ms = 200;
  constexpr millis most_ms = 1000;
  return std::clamp(overdue_ms, least_ms, most_ms);
}

}  // namespace

void segment_handler::pass_absent_part(id which) {
  const segment_request& request = *held_.find(which);
  if (!request.stream->begun()) {  // it has come whole after all, or must be judged whole
    segment_request whole = request;
    whole.stream = nullptr;
    whole.part = 0;
    park(std::move(whole));
  } else if (request.match->lacks_part(request.number, request.part)) {
    sender_.end_stream(request);
  } else {
    ++request.stream->sent.next_part;
    request.stream->write({});
  }
  finish(which);
}

/// The request goes on counting against its slot, which therefore lasts.
void segment_handler::await_reader(segment_request sent) {
  segment_stream& stream = *sent.stream;
  stream.resume_with(draining_.park(std::move(sent), edge_.clock.now_ms() + reader_check_ms));
}

void segment_handler::check_reader(id which) {
  if (draining_.find(which)->stream->under_way()) {
    draining_.set_deadline(which, edge_.clock.now_ms() + reader_check_ms);
  } else {
    edge_.viewers.request_ended(*draining_.release(which).viewer);
  }
}

void segment_handler::stream_drained(id which) {
  segment_request next = draining_.release(which);
  segment_stream& stream = *next.stream;
  viewer_slot& viewer = *next.viewer;
  const millis now_ms = edge_.clock.now_ms();
  viewer.heard_ms = now_ms;
  viewer.visit.note_request(now_ms);
  edge_.sessions.note_fetch(viewer.lease);
  next.reply = stream.reply();
  next.arrived_ms = now_ms;
  next.wait_ends_ms = next.has_wait ? std::max(stream.wait_ends_ms(),
                                               now_ms + longest_silence_ms(now_ms - stream.wait_ends_ms()))
                                    : now_ms + default_hold_ms(*next.match);
  next.part = stream.sent.next_part;
  next.redraws = false;
  // These came about while the stream was draining, and so did not find it among the held requests.
  if (next.match->info.ended_ms() != 0 && next.number >= next.match->info.segment_count()) {
    refuse(next.reply, availability::after_the_end, *next.match);
  } else if (!next.segment_exists() && edge_.outage.cut_off()) {
    refuse_not_current(next.reply);
  } else {
    park(std::move(next));
  }
  edge_.viewers.request_ended(viewer);
}

}  // namespace touchline::edge
