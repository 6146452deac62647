#include "edge/routes/dash_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/balancing.h"
#include "edge/delivery/availability.h"
#include "edge/rewind/long_playlists.h"
#include "edge/routes/counting_players.h"
#include "edge/routes/kept_request.h"
#include "edge/routes/stock_players.h"
#include "manifest/segment_list.h"
#include "media/key_frame.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_dash_body_bytes = std::size_t{8} << 20;

/// Whether any rendition's segments can be played with another's init.
bool renditions_share_inits(const feed::follower& feed, const model::seal& sealed) {
  const auto keeps_time = [&sealed](const model::track& each) {
    return !model::is_video(each) || each.media().timescale() == sealed.timescale();
  };
  const shared_bytes base = sealed.tracks().empty() ? nullptr : feed.held(sealed.base_hash());
  return base && std::ranges::all_of(sealed.tracks(), keeps_time) && media::repeats_parameter_sets(*base);
}

std::optional<std::uint64_t> number_in(const session_request& request, std::string_view name) {
  return admin::parse_number(request.http.parameter(name).value_or(""));
}

}  // namespace

dash_handler::dash_handler(const edge_context& edge, long_timelines& timelines)
    : edge_(edge), timelines_(timelines), bodies_(edge.clock, max_dash_body_bytes), sweep_(edge.clock) {
  sweep_.every(feed::retention_ms, [this] { bodies_.drop_unused_for(segment_period_ms); });
}

void dash_handler::manifest(const session_request& request) {
  mark_stock_player(edge_, request);
  if (edge_.outage.cut_off()) {  // its manifest could be behind one that the player has seen elsewhere
    refuse_not_current(request.reply);
    return;
  }
  const player_quirks player = quirks_of(request.http);
  form wanted{.language = number_in(request, "language").value_or(0),
              .keeps_init = player.keeps_init,
              .marks_alternatives = player.reads_default_from_init,
              .in_browser = player.in_browser,
              .counts_segments = player.counts_segments};
  if (const auto offer = player.counts_segments ? first_offer_in(request.http) : std::nullopt) {
    wanted.tracks = {offer->tracks, 0};
    wanted.language = offer->language;
  } else if (const auto tracks = player.counts_segments ? std::nullopt : number_in(request, "tracks")) {
    wanted.tracks = {*tracks, number_in(request, "subtitles").value_or(0)};
  }
  if (!read_start(request, wanted.start)) {
    return;
  }
  auto with_choice = [this, wanted, kept = std::make_shared<kept_request>(request)]() mutable {
    if (const session_request asked = kept->get(); wanted.tracks) {
      answer(kept, wanted);
    } else {
      find_choice(edge_, asked.session, asked.match, [this, wanted, kept](combination choice) mutable {
        wanted.language = choice.language;
        answer(kept, wanted);
      });
    }
  };
  hold_until(edge_, request, 0, std::nullopt, std::move(with_choice));
}

void dash_handler::answer(const std::shared_ptr<kept_request>& kept, form wanted) {
  const session_request request = kept->get();
  const feed::match& match = request.match;
  if (!match.newest_seal().has_period()) {
    request.reply.problem(
        404,
        "DASH needs a segment that an origin of release 0.6.0 or later has sealed, and this "
        "match's newest is not one. Use master.m3u8.");
    return;
  }
  wanted.start = start_of(match, wanted.start);
  with_body(match, wanted, [this, kept, wanted](shared_body* body) {
    if (const session_request asked = kept->get(); body != nullptr) {
      send(asked, wanted, *body);
    } else {
      refuse(asked.reply, availability::archived, asked.match);
    }
  });
}

void dash_handler::with_body(const feed::match& match, const form& wanted, body_callback done) {
  const key now{match.info.id(), match.next(), match.info.ended_ms() != 0, wanted};
  if (const auto* kept = bodies_.find(now)) {
    done(kept->get());
    return;
  }
  std::vector<body_callback>& waiting = awaited_[now];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) {
    return;
  }
  const auto write = [this, now, wanted](const feed::match* listed) {
    std::shared_ptr<shared_body> body;
    if (auto facts = listed != nullptr ? manifest::dash_periods(*listed, options_for(*listed, wanted))
                                       : std::nullopt) {
      body = std::make_shared<shared_body>();
      std::size_t bytes = 0;
      for (std::string& piece : std::exchange(facts->pieces, {})) {
        bytes += piece.size();
        body->pieces.emplace_back(std::move(piece));
      }
      body->facts = *std::move(facts);
      bodies_.put(now, body, bytes);
    }
    const auto answered = awaited_.extract(now);
    for (const body_callback& each : answered.mapped()) {
      each(body.get());
    }
  };
  if (wanted.start) {
    timelines_.read(match, {*wanted.start, UINT32_MAX, match.info.ended_ms() != 0 && !wanted.tracks}, write);
  } else {
    write(&match);
  }
}

manifest::dash_options dash_handler::options_for(const feed::match& match, const form& wanted) const {
  // FFmpeg cannot read subtitles in MP4. If it keeps no cookies, it must be offered tracks that have gone.
  const auto only =
      wanted.keeps_init && !wanted.tracks ? manifest::track_selection{UINT64_MAX, 0} : wanted.tracks;
  const bool counts_on = wanted.counts_segments && wanted.tracks;
  return {.viewer = {.language = language_tag(match, wanted.language), .only = only},
          .lists_all = wanted.start.has_value(),
          .shares_inits = renditions_share_inits(edge_.feed, match.newest_seal()),
          .follows_periods = !wanted.keeps_init,
          .marks_alternatives = wanted.marks_alternatives,
          .states_one_level = wanted.in_browser,
          .counts_segments = counts_on || (wanted.counts_segments && match.info.ended_ms() == 0),
          .keeps_empty_tracks = counts_on,
          .starts_at_zero = !wanted.tracks};
}

void dash_handler::send(const session_request& request, const form& wanted, shared_body& body) const {
  const feed::match& match = request.match;
  const player_quirks player = quirks_of(request.http);
  const std::string_view shared_url = edge_.urls.shared_url_of(request.http);
  manifest::dash_session session{
      .urls = urls_for(edge_, request.session, player, shared_url),
      .query = fmt::format("tracks={}&subtitles={}&language={}", body.facts.offered.tracks,
                           body.facts.offered.subtitles, wanted.language),
      .waited_ms = waited_ms(match)};
  if (session.urls.empty()) {
    refuse_not_current(request.reply);
    return;
  }
  if (wanted.start) {
    const millis listed =
        (body.facts.end_ms - body.facts.start_ms + (body.facts.segment_ms / 2)) / body.facts.segment_ms;
    session.behind = std::min<std::uint64_t>(number_in(request, "behind").value_or(listed), listed);
    // The long delay only says where to start.
    const viewer_slot* viewer = edge_.viewers.find(request.session.session);
    if (const auto last = viewer != nullptr ? viewer->draws.last() : std::nullopt;
        wanted.tracks && last &&
        std::cmp_less_equal(*last + listed, newest(match) + manifest::usual_listed_segments)) {
      session.behind = 1;
    }
    session.query += fmt::format("&start={}&behind={}", *wanted.start, session.behind);
  }
  http::shared_text head(manifest::dash_head(body.facts, session));
  http::shared_text licence(manifest::dash_licence(session));
  http::shared_text tail(manifest::dash_tail(match.newest_seal(), session));
  std::vector<http::shared_text*> pieces;
  for (http::shared_text& piece : body.pieces) {
    pieces.insert(pieces.end(), {pieces.empty() ? &head : &licence, &piece});
  }
  pieces.push_back(&tail);
  const bool move_on = !shared_url.empty() && should_move_on(edge_, request.session);
  std::string headers = reload_headers(edge_, move_on);
  if (wanted.counts_segments && !wanted.tracks) {
    headers += cookies_for({body.facts.written_tracks, wanted.language});
  }
  http::shared_text::send(
      pieces, request.reply,
      {.content_type = "application/dash+xml", .headers = headers, .read_next_promptly = true},
      player.accepts_gzip);
}

void dash_handler::clock(const session_request& request) const {
  hold_until(edge_, request, 0, std::nullopt, [this, &match = request.match, reply = request.reply] {
    reply.respond({.content_type = "text/plain",
                   .headers = http::no_store,
                   .body = manifest::dash_clock(match.newest_seal(), waited_ms(match))});
  });
}

millis dash_handler::waited_ms(const feed::match& match) const {
  return match.seals.empty() ? 0 : edge_.clock.now_ms() - match.seals.back()->arrived_local_ms;
}

}  // namespace touchline::edge
