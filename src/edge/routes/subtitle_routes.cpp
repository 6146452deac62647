#include "edge/routes/subtitle_routes.h"

#include "edge/access.h"
#include "edge/delivery/availability.h"
#include "edge/rewind/recall.h"
#include "edge/routes/stock_players.h"
#include "manifest/periods.h"
#include "manifest/subtitles.h"
#include "media/subtitles/files.h"
#include "media/subtitles/webvtt.h"

namespace touchline::edge {
namespace {

/// A cue can reach into other segments, so it is cut at the ads before and after this one.
std::vector<model::cue> cues_between_ads(const segment_handler& video, const session_claims& session,
                                         const feed::match& match, const model::seal& sealed,
                                         std::size_t track) {
  if (video.shows_ads(session, match, sealed.number())) {
    return {};
  }
  std::vector<model::cue> cues = manifest::cues_of(match, sealed, track);
  for (model::cue& cue : cues) {
    for (auto at = match.find(sealed.number()); at && cue.end_ms() > manifest::media_end_ms(at->sealed);
         at = match.find(at->sealed.number() + 1)) {
      if (video.shows_ads(session, match, at->sealed.number() + 1)) {
        cue.set_end_ms(manifest::media_end_ms(at->sealed));
      }
    }
    for (auto at = match.find(sealed.number()); at && cue.start_ms() < manifest::media_start_ms(at->sealed);
         at = match.find(at->sealed.number() - 1)) {
      if (video.shows_ads(session, match, at->sealed.number() - 1)) {
        cue.set_start_ms(manifest::media_start_ms(at->sealed));
      }
    }
  }
  return cues;
}

void send_cues(const edge_context& edge, segment_handler& video, const session_request& request,
               std::size_t track, std::uint64_t number, subtitle_format format) {
  const auto refused = [&edge, &match = request.match, reply = request.reply,
                        number](availability acceptable) {
    const availability state = availability_of(match, number, edge.feed.current());
    if (state != availability::present && state != acceptable) {
      refuse(reply, state, match);
    }
    return state != availability::present && state != acceptable;
  };
  if (refused(availability::coming)) {
    return;
  }
  const auto send = [=, &video, &match = request.match, session = request.session, reply = request.reply,
                     country = request.country] {
    if (refused(availability::present)) {
      return;
    }
    const model::seal& sealed = match.find(number)->sealed;
    const std::vector<model::cue> cues = is_blacked_out(match, country)
                                             ? std::vector<model::cue>()
                                             : cues_between_ads(video, session, match, sealed, track);
    const bool is_text = format == subtitle_format::text;
    reply.respond({.content_type = is_text ? "text/vtt; charset=utf-8" : "application/mp4",
                   .headers = http::no_store,
                   .body = is_text
                               ? media::write_webvtt(cues)
                               : media::webvtt_fragment(
                                     cues, {manifest::media_start_ms(sealed), manifest::media_end_ms(sealed)},
                                     sealed.number() + 1)});
  };
  hold_until(edge, request, manifest::seal_completing_subtitles(request.match, number), std::nullopt,
             [=, &video, &match = request.match, session = request.session] {
               video.when_ads_known(session, match, static_cast<segment_number>(number), send);
             });
}

}  // namespace

void serve_subtitles(const edge_context& edge, segment_handler& video, const session_request& request,
                     std::size_t track, std::uint64_t number, subtitle_format format) {
  const auto with_next_seal = [=, &edge, &video](const session_request& again) {
    with_segment(
        edge, again, number + 1,
        [=, &edge, &video](const session_request& now) {
          send_cues(edge, video, now, track, number, format);
        },
        false);
  };
  with_segment(edge, request, number, with_next_seal, false);
}

void serve_subtitle_init(const session_request& request) {
  static const shared_bytes init = share(media::webvtt_init());
  request.reply.respond({.content_type = "application/mp4", .headers = http::no_store, .tail = init});
}

}  // namespace touchline::edge
