#include "edge/routes/dash_handler.h"

#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/balancing.h"
#include "edge/routes/kept_request.h"
#include "edge/routes/stock_players.h"
#include "media/key_frame.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

constexpr millis longest_hold_ms = feed::retention_ms;
constexpr std::size_t max_forms = 1024;

/// Whether any rendition's segments can be played with another's init.
bool renditions_share_inits(const feed::follower& feed, const model::seal& sealed) {
  const auto keeps_time = [&sealed](const model::track& each) {
    return !model::is_video(each) || each.media().timescale() == sealed.timescale();
  };
  const shared_bytes base = sealed.tracks().empty() ? nullptr : feed.held(sealed.base_hash());
  return base && std::ranges::all_of(sealed.tracks(), keeps_time) && media::repeats_parameter_sets(*base);
}

}  // namespace

dash_handler::dash_handler(const edge_context& edge) : edge_(edge), sweep_(edge.clock) {
  sweep_.every(longest_hold_ms, [this] {
    bodies_.clear();
    absl::erase_if(counting_, [now_ms = edge_.clock.now_ms()](const auto& each) {
      return now_ms - each.second.heard_ms > 2 * longest_hold_ms;
    });
  });
}

bool dash_handler::answered_segment(const session_request& request, std::uint64_t number) {
  const model::match_info& info = request.match.info;
  if (info.ended_ms() != 0 && number >= info.segment_count() && quirks_of(request.http).counts_segments) {
    counting_.erase(request.session.session);
    request.reply.respond({.status = 204, .headers = http::no_store});
    return true;
  }
  if (const auto found = counting_.empty() ? counting_.end() : counting_.find(request.session.session);
      found != counting_.end()) {
    found->second.next = number + 1;
  }
  return false;
}

void dash_handler::manifest(const session_request& request) {
  mark_stock_player(edge_, request);
  if (edge_.outage.cut_off()) {  // its manifest could be behind one that the player has seen elsewhere
    refuse_not_current(request.reply);
    return;
  }
  const auto number = [&request](std::string_view name) {
    return admin::parse_number(request.http.parameter(name).value_or(""));
  };
  const player_quirks player = quirks_of(request.http);
  const bool is_live = request.match.info.ended_ms() == 0 || counting_.contains(request.session.session);
  form wanted{.language = number("language").value_or(0),
              .keeps_init = player.keeps_init,
              .marks_alternatives = player.reads_default_from_init,
              .counts_segments = player.counts_segments && is_live};
  if (const auto tracks = number("tracks")) {
    wanted.tracks = {*tracks, number("subtitles").value_or(0)};
  }
  auto answer = [this, wanted, kept = std::make_shared<kept_request>(request)]() mutable {
    if (const session_request asked = kept->get(); wanted.tracks) {
      send(asked, wanted);
    } else {
      find_choice(edge_, asked.session, asked.match, [this, wanted, kept](combination choice) mutable {
        wanted.language = choice.language;
        send(kept->get(), wanted);
      });
    }
  };
  if (wanted.counts_segments) {
    hold_for_next(request, std::move(answer));
  } else {
    hold_until(edge_, request.match, 0, std::nullopt, request.reply, std::move(answer));
  }
}

void dash_handler::hold_for_next(const session_request& request, std::function<void()> answer) {
  // One that is new here may have had the newest segment from another edge.
  counting_player& player =
      counting_.try_emplace(request.session.session, counting_player{request.match.next()}).first->second;
  player.heard_ms = edge_.clock.now_ms();
  hold_until(edge_, request.match, std::min<std::uint64_t>(player.next, request.match.next()), std::nullopt,
             request.reply, std::move(answer), longest_hold_ms);
}

std::optional<dash_handler::shared_body> dash_handler::write(const feed::match& match,
                                                             const form& wanted) const {
  // FFmpeg ignores a Location, stops if a reload has other tracks, and cannot read subtitles in MP4.
  const auto only = wanted.keeps_init ? manifest::track_selection{UINT64_MAX, 0} : wanted.tracks;
  std::optional<manifest::dash_body> body = manifest::dash_periods(
      match,
      {.viewer = {.language = language_tag(match, wanted.language), .only = only},
       .takes_stand_ins = !wanted.keeps_init && renditions_share_inits(edge_.feed, match.newest_seal()),
       .marks_alternatives = wanted.marks_alternatives,
       .counts_segments = wanted.counts_segments,
       .starts_at_zero = !wanted.tracks});
  if (!body) {
    return std::nullopt;
  }
  const std::vector<std::string> pieces = std::move(body->pieces);
  return shared_body{*std::move(body), std::vector<http::shared_text>(pieces.begin(), pieces.end())};
}

void dash_handler::send(const session_request& request, const form& wanted) {
  const feed::match& match = request.match;
  bodies& known = bodies_[match.info.id()];
  if (const std::pair as_of(match.next(), match.info.ended_ms() != 0);
      known.as_of != as_of || known.by_form.size() >= max_forms) {
    known = {as_of};
  }
  std::optional<shared_body>& body = known.by_form[wanted];
  if (!body) {
    body = write(match, wanted);
  }
  const player_quirks player = quirks_of(request.http);
  const std::string_view shared_url = edge_.urls.shared_url_of(request.http);
  std::vector<std::string> urls = urls_for(edge_, request.session, player, shared_url);
  if (!body || urls.empty()) {
    request.reply.problem(
        404,
        "DASH needs a segment that an origin of release 0.6.0 or later has sealed, and this "
        "match's newest is not one. Use master.m3u8.");
    return;
  }
  const manifest::dash_session session{
      .urls = std::move(urls),
      .query = fmt::format("tracks={}&subtitles={}&language={}", body->facts.offered.tracks,
                           body->facts.offered.subtitles, wanted.language),
      .waited_ms = waited_ms(match)};
  http::shared_text head(manifest::dash_head(body->facts, session));
  http::shared_text licence(manifest::dash_licence(session));
  http::shared_text tail(manifest::dash_tail(match.newest_seal(), session));
  std::vector<http::shared_text*> pieces;
  for (http::shared_text& piece : body->pieces) {
    pieces.insert(pieces.end(), {pieces.empty() ? &head : &licence, &piece});
  }
  pieces.push_back(&tail);
  const bool move_on = !shared_url.empty() && should_move_on(edge_, request.session);
  http::shared_text::send(pieces, request.reply,
                          {.content_type = "application/dash+xml",
                           .headers = reload_headers(edge_, move_on),
                           .read_next_promptly = true},
                          player.accepts_gzip);
}

void dash_handler::clock(const session_request& request) const {
  hold_until(edge_, request.match, 0, std::nullopt, request.reply,
             [this, &match = request.match, reply = request.reply] {
               reply.respond({.content_type = "text/plain",
                              .headers = http::no_store,
                              .body = manifest::dash_clock(match.newest_seal(), waited_ms(match))});
             });
}

millis dash_handler::waited_ms(const feed::match& match) const {
  return match.seals.empty() ? 0 : edge_.clock.now_ms() - match.seals.back()->arrived_local_ms;
}

}  // namespace touchline::edge
