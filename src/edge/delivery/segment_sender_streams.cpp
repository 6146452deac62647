// The pieces of a streamed response. Each part of a picture follows a viewer box that gives its length, and
// one more box ends the body. Sound has no boxes.
#include "edge/delivery/segment_sender.h"

namespace touchline::edge {

void segment_sender::begin_stream(const segment_request& request, http::response& start) {
  responses_.add_header(start, "Touchline-Stream", 1);
  ++request.stream->sent.next_part;
  segment_stream::begin(request.stream, start);
}

void segment_sender::stream_video(const segment_request& request, const render::delivery& ready,
                                  const feed::held_seal& seal,
                                  const std::optional<sessions::preferences>& chosen,
                                  const std::optional<impression>& shown, millis now_ms) {
  segment_stream::progress& sent = request.stream->sent;
  const shown_part part{request.number, request.part, ready.variant, ready.ads, request.shows.clean};
  sent.parts.add(*request.match, part);
  sent.chosen = chosen;
  sent.earned = ready.ads || sent.parts.had_sponsor_throughout(part) ? shown : std::nullopt;
  sent.had_plain |= !ready.variant && !ready.ads;

  const viewer_box_content box{
      .chosen = chosen, .part = request.part, .part_bytes = http::size_of(ready.body), .ads = ready.ads};
  if (request.stream->begun()) {
    part_box_.clear();
    responses_.append_box(part_box_, *request.viewer, *request.match, seal, box);
    continue_stream(
        request, seal,
        {.body = part_box_, .chain = ready.body, .expires_ms = expiry_of(request, seal, chosen, now_ms)},
        now_ms);
  } else {
    http::response start = responses_.segment(*request.viewer, *request.match, seal, box);
    describe_video(start, request, ready, seal, chosen, now_ms);
    respond(request, seal, start, now_ms);
    count_parts(request, 1);
  }
  request.viewer->told_to_retry = false;
}

void segment_sender::end_stream(const segment_request& request) {
  continue_stream(request, *request.seal(), {}, edge_.clock.now_ms());
}

void segment_sender::continue_stream(const segment_request& request, const feed::held_seal& seal,
                                     http::body_piece piece, millis now_ms) {
  segment_stream::progress& sent = request.stream->sent;
  ++sent.next_part;
  piece.last = request.completes(seal);
  if (piece.last && !request.is_audio() && request.stream->under_way()) {
    last_box_.clear();
    responses_.append_box(last_box_, *request.viewer, *request.match, seal,
                          {.chosen = sent.chosen,
                           .receipts = {.own = sent.earned},
                           .ends_stream = true,
                           .ads = sent.parts.ads_in(request.number).value_or(ad_window{})});
    piece.after = last_box_;
    piece.on_delivered = sent.earned ? deliveries_.callback_for(request, *sent.earned) : nullptr;
    count_segment(request, seal, sent.had_plain, now_ms);
  } else if (!piece.last && !request.is_audio()) {
    count_parts(request, 1);
  }
  request.stream->write(piece);
}

}  // namespace touchline::edge
