#include "edge/routes/router.h"

#include "admin/numbers.h"
#include "cluster/revocations.h"
#include "edge/delivery/availability.h"
#include "edge/rewind/recall.h"
#include "edge/rewind/timeline_route.h"
#include "edge/routes/counting_players.h"
#include "edge/routes/key_routes.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/subtitle_routes.h"
#include "io/processor_time.h"
#include "manifest/track_source.h"
#include "media/subtitles/cues.h"
#include "model/tracks.h"
#include "overlay/descriptors.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

constexpr std::string_view session_prefix = "/v1/s/";
constexpr std::string_view track_prefix = "tracks/";
constexpr std::string_view subtitles_prefix = "subtitles/";
constexpr std::string_view key_prefix = "keys/";
constexpr std::string_view segment_suffix = ".m4s";
constexpr std::string_view challenge = "WWW-Authenticate: Bearer\r\n";

std::optional<std::uint64_t> number_between(std::string_view prefix, std::string_view name,
                                            std::string_view suffix) {
  return name.starts_with(prefix) && name.substr(prefix.size()).ends_with(suffix)
             ? admin::parse_number(name.substr(prefix.size(), name.size() - prefix.size() - suffix.size()))
             : std::nullopt;
}

/// The track to send. Nothing if the request names one that the match lacks.
std::optional<track_id> rendition_for(const session_request& request, std::uint64_t number,
                                      rendition_cap& cap) {
  const auto named = request.http.parameter("rendition");
  if (!named) {
    return request.track;
  }
  if (*named == "any") {
    const auto known = static_cast<segment_number>(std::min<std::uint64_t>(number, request.match.next()));
    return request.http.parameter("cdn") == "failed" ? lowest_rendition(request.match, known, request.track)
                                                     : cap.track_for(request.match, known, request.track);
  }
  const auto track = admin::parse_number(*named);
  return track && std::cmp_less(*track, request.match.newest_seal().tracks_size())
             ? std::optional(static_cast<track_id>(*track))
             : std::nullopt;
}

/// With `gap=empty`, a gap is what DASH calls a missing content segment: a brand, and no media.
/// A player that counts segments passes over a gap too, and over what is too old.
bool answered_as_missing(const session_request& request, std::uint64_t number, bool current) {
  using namespace std::string_view_literals;
  if (number >= request.match.next() ||
      (!request.http.parameter("gap") && request.http.header("Cookie").empty())) {
    return false;
  }
  const auto held = request.match.find(static_cast<segment_number>(number));
  const bool is_gap =
      held && manifest::source_of(held->sealed, request.track, request.match.newest_seal()).of ==
                  manifest::track_source::type::gap;
  if (!is_gap || request.http.parameter("gap") != "empty") {
    return (is_gap || availability_of(request.match, number, current) == availability::too_old) &&
           passed_over(request, number);
  }
  request.reply.respond(
      {.content_type = "video/mp4", .headers = http::no_store, .body = "\0\0\0\x14stypmiss\0\0\0\0miss"sv});
  return true;
}

/// Whether the request is spared a round of its own at the replicas. Preferences are read from them anyway. A
/// segment that can be served is sent only under its viewer's lease, and a second round would slow every
/// failover. A standby gives away nothing of the match, and every viewer has one.
bool spares_replicas(const session_request& request, std::string_view resource, bool current) {
  if (!resource.ends_with(segment_suffix)) {
    return resource == "preferences" || resource == "standby";
  }
  resource.remove_suffix(segment_suffix.size());
  const auto number = admin::parse_number(resource.substr(resource.rfind('/') + 1));
  if (!number) {
    return false;
  }
  const availability state = availability_of(request.match, *number, current);
  return state == availability::present || state == availability::archived ||
         state == availability::unknown ||
         (state == availability::coming && request.http.parameter("wait") != "0");
}

std::function<bool()> gains_no_track(const feed::match& match) {
  return [&match, tracks = match.newest_seal().tracks_size()] {
    return match.newest_seal().tracks_size() <= tracks;
  };
}

/// An edge that has only its disk to go by cannot tell whether the match still takes changes and receipts.
bool writes_blindly(const http::request& request, const feed::follower& feed) {
  return !feed.confirmed_ms() && (request.verb != http::method::get || request.parameter("ack"));
}

void serve_result(const session_request& request, const feed::follower& feed) {
  if (request.match.info.ended_ms() != 0 || feed.current()) {
    request.reply.json(200, overlay::result_json(request.match.info), http::no_store);
  } else {
    refuse_not_current(request.reply);
  }
}

std::string named(const std::optional<std::string>& hex) {
  return util::from_hex(hex.value_or("")).value_or("");
}

void refuse_unknown_resource(const http::response_handle& reply) {
  reply.problem(404,
                "A session has GET {n}.m4s, master.m3u8, live.m3u8, iframes.m3u8, init.mp4, keys/{id}, "
                "manifest.mpd, standby, timeline and result, GET and PUT preferences, POST acks and licence, "
                "and DELETE on "
                "its own URL.");
}

}  // namespace

void router::handle(const http::request& request, http::response_handle reply) {
  if (request.verb == http::method::get && reply.drop_if_abandoned()) {
    return;
  }
  if (edge_.urls.is_misdirected(request)) {
    reply.problem(421, "This connection leads to another edge. Ask again on a new one.");
    return;
  }
  if (request.path.starts_with(session_prefix)) {
    of_session(request, request.path.substr(session_prefix.size()), reply);
    return;
  }
  const admin::path_parts path = admin::split_path(request.path);
  if (request.verb == http::method::post && path.size() == 4 && path[0] == "v1" && path[1] == "matches" &&
      path[3] == "sessions") {
    join(request, path[2], reply);
  } else if (request.verb == http::method::get && request.path == "/v1/standby") {
    reply.problem(401, "A standby needs a session. Ask for 'standby' under the session's URL.", challenge);
  } else {
    to_.other(request, reply);
  }
}

void router::join(const http::request& request, std::string_view match, http::response_handle reply) {
  io::charged_class() = util::priority::upkeep;  // a displaced viewer needs a handshake, but none of this
  if (reply.drop_if_abandoned()) {
    return;
  }
  members_.authorise(request.bearer(), match, reply,
                     [this, name = std::string(match), body = std::string(request.body),
                      located = to_.territories.country_of(request), reply](const auth::member& member) {
                       with_match(edge_.clock, edge_.feed, name, freshness::any, reply,
                                  [this, member, body, located, reply](const feed::match& found) {
                                    to_.territories.pass(
                                        found, member, located, reply,
                                        [this, &found, body, reply](const auth::member& passed) {
                                          to_.joins.join(found, passed, body, reply);
                                        });
                                  });
                     });
}

void router::of_session(const http::request& request, std::string_view rest, http::response_handle reply) {
  const std::string_view token = rest.substr(0, rest.find('/'));
  const auto session = edge_.signer.read_token(token);
  // Tokens are signed for one store. With an empty or old disk, only the feed shows that this node is in it.
  if (!session && !edge_.feed.current()) {
    refuse_not_current(reply);
    return;
  }
  if (!session) {
    reply.problem(401, "This cluster did not issue that session URL. Join again.", challenge);
    return;
  }
  if (cluster::is_revoked(edge_.view, session->member)) {
    edge_.placement.leave(session->session);
    auth::refuse_revoked(reply);
    return;
  }
  // The token proves that the match and the shard exist, so if they are not known here this node is behind.
  const feed::match* match = edge_.feed.find(session->match);
  if (match == nullptr || std::cmp_greater_equal(session->session.shard, edge_.view.map().shards_size()) ||
      writes_blindly(request, edge_.feed) || may_have_missed_revocation(edge_)) {
    refuse_not_current(reply);
    return;
  }
  const session_request checked{.http = request,
                                .reply = reply,
                                .session = *session,
                                .match = *match,
                                .country = to_.territories.country_of(request, session->country)};
  if (!answered_if_closed(edge_, *match, reply)) {
    check_and_dispatch(checked, rest.substr(std::min(rest.size(), token.size() + 1)));
  }
}

void router::check_and_dispatch(const session_request& request, std::string_view resource) {
  // The replicas judge each receipt: those from well before the end are still taken.
  const bool posts_acks = request.http.verb == http::method::post && resource == "acks";
  if (!posts_acks && cluster::is_revoked(edge_.view, cluster::revocation_of(request.session.match,
                                                                            request.session.session))) {
    refuse_ended(request.reply);
  } else if (posts_acks || (spares_replicas(request, resource, edge_.feed.current()) &&
                            gate_.has_ended(request.session.session) != true)) {
    dispatch(request, resource);
  } else {
    gate_.pass(request, [this, resource = std::string(resource)](const session_request& passed) {
      is_revoked(edge_, passed.session) ? refuse_ended(passed.reply) : dispatch(passed, resource);
    });
  }
}

void router::segment(session_request request, std::string_view name) {
  const auto number = admin::parse_number(name);
  if (!number) {
    request.reply.problem(400, "A segment's name is its number, such as 17.m4s.");
  } else if (answered_count(edge_, request, *number)) {
    return;
  } else if (const auto served = rendition_for(request, *number, edge_.renditions)) {
    // One whom the CDN has failed reserves only what it gets.
    const track_id wanted = request.http.parameter("cdn") == "failed" ? *served : request.track;
    edge_.renditions.requested(request.match, wanted, *served, request.http.parameter("part").has_value());
    if (const model::seal& newest = request.match.newest_seal();
        !newest.tracks().empty() && !model::is_separate_audio(newest, wanted)) {
      if (viewer_slot* viewer = edge_.viewers.find(request.session.session)) {
        edge_.viewers.set_rendition(*viewer, wanted);
      }
    }
    request.track = *served;
    with_segment(edge_, request, *number, [this, number](const session_request& again) {
      if (!answered_as_missing(again, *number, edge_.feed.current())) {
        throttle_.segment(again, *number);
      }
    });
  } else {
    refuse_once_confirmed(edge_, request.reply, 400,
                          "'rendition' is 'any', or the number of a track. Use the names in the playlist.",
                          gains_no_track(request.match));
  }
}

void router::playlist(const session_request& request, manifest::list_content content) {
  throttle_.reload(request,
                   [this, content](const session_request& now) { to_.playlists.live(now, content); });
}

void router::of_track(session_request request, std::string_view rest) {
  const std::string_view name = rest.substr(0, rest.find('/'));
  const std::uint64_t track = admin::parse_number(name).value_or(0);
  if (track > 0 && std::cmp_less(track, request.match.newest_seal().tracks_size())) {
    request.track = static_cast<track_id>(track);
    dispatch(request, rest.substr(std::min(rest.size(), name.size() + 1)));
  } else {
    refuse_once_confirmed(edge_, request.reply, 404,
                          "The match has no such track. Use the URLs in master.m3u8.",
                          gains_no_track(request.match));
  }
}

void router::of_subtitles(const session_request& request, std::string_view rest) {
  const std::string_view index = rest.substr(0, rest.find('/'));
  const std::uint64_t track = admin::parse_number(index).value_or(media::max_subtitle_tracks);
  const std::string_view name = track < media::max_subtitle_tracks ? rest.substr(index.size()) : "";
  if (name == "/live.m3u8") {
    playlist(request, {manifest::list_content::type::subtitles});
  } else if (name == "/init.mp4") {
    serve_subtitle_init(request);
  } else if (const auto text = number_between("/", name, ".vtt")) {
    serve_subtitles(edge_, to_.segments, request, track, *text, subtitle_format::text);
  } else if (const auto boxed = number_between("/", name, ".mp4")) {
    serve_subtitles(edge_, to_.segments, request, track, *boxed, subtitle_format::fmp4);
  } else {
    request.reply.problem(404,
                          "The match has no such subtitles. Use the URLs in master.m3u8 or manifest.mpd.");
  }
}

void router::dispatch(const session_request& request, std::string_view resource) {
  using enum http::method;
  const http::method verb = request.http.verb;
  lingering_.note(request, resource);
  if (verb == get) {
    dispatch_get(request, resource);
  } else if (verb == post && resource == "licence") {
    with_names(edge_, request, key_ids_in(request.http.body),
               std::bind_front(serve_licence, std::cref(edge_)));
  } else if (verb == put && resource == "preferences") {
    to_.sessions.put_preferences(request);
  } else if (verb == post && resource == "acks") {
    throttle_.reload(request, std::bind_front(&session_routes::post_acks, &to_.sessions));
  } else if (verb == del && resource.empty()) {
    to_.sessions.leave(request);
  } else {
    refuse_unknown_resource(request.reply);
  }
}

void router::dispatch_get(const session_request& request, std::string_view resource) {
  if (request.track == 0 && resource.starts_with(track_prefix)) {
    of_track(request, resource.substr(track_prefix.size()));
  } else if (request.track == 0 && resource.starts_with(subtitles_prefix)) {
    of_subtitles(request, resource.substr(subtitles_prefix.size()));
  } else if (resource.ends_with(segment_suffix)) {
    segment(request, resource.substr(0, resource.size() - segment_suffix.size()));
  } else if (resource == "live.m3u8") {
    playlist(request, {});
  } else if (resource == "iframes.m3u8") {
    playlist(request, {manifest::list_content::type::key_frames});
  } else if (const auto frame = number_between("iframes/", resource, ".mp4")) {
    with_segment(edge_, request, *frame, [this, number = *frame](const session_request& again) {
      throttle_.reload(again, [this, number](const session_request& now) { key_frames_.get(now, number); });
    });
  } else if (resource == "master.m3u8") {
    to_.playlists.master(request);
  } else if (resource == "manifest.mpd") {
    throttle_.reload(request, std::bind_front(&dash_handler::manifest, &dash_));
  } else if (resource == "clock") {
    dash_.clock(request);
  } else if (resource == "init.mp4") {
    with_names(edge_, request, {named(request.http.parameter("v")), named(request.http.parameter("key"))},
               std::bind_front(&playlist_handler::init, &to_.playlists));
  } else if (resource.starts_with(key_prefix)) {
    const std::string id(resource.substr(key_prefix.size()));
    with_names(edge_, request, {named(id)},
               [this, id](const session_request& again) { serve_key(edge_, again, id); });
  } else if (resource == "standby") {
    to_.standbys.get(request.http, request.session.session, request.reply);
  } else if (resource == "timeline") {
    serve_timeline(to_.playlists.timelines(), request);
  } else if (resource == "result") {
    serve_result(request, edge_.feed);
  } else if (resource == "preferences") {
    to_.sessions.get_preferences(request);
  } else {
    refuse_unknown_resource(request.reply);
  }
}

}  // namespace touchline::edge
