#include "edge/routes/join_handler.h"

#include <fmt/format.h>

#include "auth/sign_in.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/delivery/response_builder.h"
#include "edge/rewind/long_timelines.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/sponsor_gate.h"
#include "manifest/targets.h"
#include "model/replay.h"
#include "model/session_text.h"
#include "overlay/input/catalogue.h"
#include "packages/met_goals.h"
#include "util/bytes.h"
#include "util/json.h"
#include "util/match_counter.h"

namespace touchline::edge {
namespace {

constexpr millis heartbeat_allowance_ms = 400;
constexpr millis review_every_ms = 50;

prometheus::Counter& join_counter(const char* outcome) {
  return util::counter("touchline_join_requests_total", "Valid joins that this machine was asked for.",
                       {{"outcome", outcome}});
}

segment_number first_receipt_of(const feed::match& match) {
  return model::has_archive(match.info) ? 0
                                        : newest(match) - std::min(newest(match), max_receipts_before_join);
}

void count_unplaced(const feed::match* match) {
  static util::match_counter unplaced("touchline_match_joins_refused_total",
                                      "Joins for which this machine found no place, by match.");
  if (match != nullptr) {
    unplaced.increment(match->info.name());
  }
}

}  // namespace

void refuse_ended(const http::response_handle& reply) {
  reply.problem(403,
                "This session has ended: its member has joined on too many other devices, or the operator "
                "has revoked it. Join again to watch here.");
}

join_handler::join_handler(const edge_context& edge, std::uint32_t max_sessions, long_timelines* timelines)
    : edge_(edge),
      max_sessions_(max_sessions),
      timelines_(timelines),
      unanswered_(edge.clock, [this](util::wait_id which) { review(which); }),
      joined_(join_counter("joined")),
      refused_(join_counter("refused")),
      over_limit_(join_counter("over_member_limit")),
      ended_(util::counter("touchline_sessions_ended_total",
                           "Sessions that joins here ended, to keep their members within the limit.")) {}

void join_handler::join(const feed::match& match, const auth::member& member, std::string_view body,
                        http::response_handle reply) {
  unanswered_.park(reply, edge_.clock.now_ms());
  // Only a current node knows the newest segment. One that has missed a heartbeat is given time for the next.
  edge_.feed_waiters.wait([this] { return edge_.feed.current() || edge_.outage.cut_off(); },
                          heartbeat_allowance_ms,
                          [this, asked = join_request{match.info.name(), member, std::string(body), reply}] {
                            choose(asked, false);
                          });
}

void join_handler::choose(const join_request& asked, bool confirmed) {
  const feed::match* match = edge_.feed.find(asked.match);
  const overlay::parsed_choice parsed =
      match == nullptr ? overlay::parsed_choice{} : overlay::parse_choice(match->info.choices(), asked.body);
  const auto refer = [this, reply = asked.reply] {
    refer_elsewhere(reply, "This machine has lost the feed or is catching up.");
  };
  if (!edge_.feed.current()) {
    refer();
  } else if (!confirmed && (match == nullptr || match->as_ended().ended_ms() != 0 || parsed.status == 422)) {
    // The name may by now be another match's, or the sponsor may be new.
    await_confirmation(edge_.clock, edge_.feed,
                       [this, asked, refer](bool came) { came ? choose(asked, true) : refer(); });
  } else if (match == nullptr) {
    refuse_unknown_match(asked.reply);
  } else if (const feed::match* billed = match_to_join(edge_, *match, asked.reply)) {
    join_with(*billed, asked.member, parsed, asked.reply);
  }
}

void join_handler::join_with(const feed::match& match, const auth::member& member,
                             const overlay::parsed_choice& parsed, http::response_handle reply) {
  // The map may have come while the join waited for the feed.
  if (auth::answered_if_shut_out(edge_.view, member.id, reply)) {
    return;
  }
  if (!parsed.error.empty()) {
    reply.problem(parsed.status, parsed.error);
    return;
  }
  pending_join join{{.match = match.info.id(),
                     .first_choice = parsed.choice,
                     .member = member.id,
                     .country = member.country,
                     .located = member.located},
                    reply,
                    member.screens.value_or(max_sessions_)};
  join.claims.sponsors = auth::filter_of(member.sponsors);
  if (authorise_sponsor(join.claims.sponsors, match, parsed.choice, reply)) {
    place(join);
  }
}

void join_handler::refer_elsewhere(const http::response_handle& reply, std::string_view cause,
                                   int retry_after_s) {
  refused_.Increment(reply.open() ? 1 : 0);
  reply.problem_with(503, fmt::format("{} Join at one of `edges`, or try again.", cause),
                     {{"edges", edge_.urls.other_edges(util::random_u64())}},
                     fmt::format("Retry-After: {}\r\n", retry_after_s));
}

void join_handler::review(util::wait_id which) {
  if (!unanswered_.find(which)->open()) {
    unanswered_.release(which);
  } else if (edge_.health.just_cut_off()) {
    refer_elsewhere(unanswered_.release(which), "This site cannot hear the others.");
  } else {
    unanswered_.set_deadline(which, edge_.clock.now_ms() + review_every_ms);
  }
}

void join_handler::place(const pending_join& join) {
  if (std::uint32_t& in_flight = in_flight_[join.claims.member]; in_flight < join.max_sessions) {
    ++in_flight;
  } else {
    refuse_too_many(join);
    return;
  }
  edge_.placement.join(
      join.claims.match, join.claims.first_choice,
      [this, join = join](std::optional<placement::placed> place) mutable {
        if (place && edge_.view.knows(place->machine)) {
          join.claims.session = place->session.session;
          join.claims.nearest_site = place->session.nearest_site;
          join.machine = place->machine;
          join.standby_after_ms = place->standby_after_ms;
          admit(join);
          return;
        }
        count_out(join.claims.member);
        count_unplaced(edge_.feed.find(join.claims.match));
        if (edge_.placement.refused_with_room()) {
          refer_elsewhere(join.reply, "This machine is too busy to place another viewer.",
                          edge_.placement.retry_after_s());
          return;
        }
        refused_.Increment();
        join.reply.problem(
            503, "No site has room for another viewer. Try again after the time in Retry-After.",
            fmt::format("Retry-After: {}\r\nTouchline-Load: full\r\n", edge_.placement.retry_after_s()));
      });
}

void join_handler::admit(const pending_join& join) {
  const feed::match* match = edge_.feed.find(join.claims.match);
  const std::optional<millis> now_ms = edge_.time.now_ms();
  const int shard_count = edge_.view.map().shards_size();
  // Nobody would learn the URL of an abandoned join, so it must not end another session.
  if (match == nullptr || !now_ms || shard_count == 0 || !join.reply.open()) {
    conclude(join, {});
    return;
  }
  edge_.sessions.admit({.match = join.claims.match,
                        .member = join.claims.member,
                        .session = join.claims.session,
                        .max_sessions = join.max_sessions,
                        .layout = sessions::member_layout::of(match->info).or_present(shard_count),
                        .newest = newest(*match),
                        .first_receipt = first_receipt_of(*match),
                        .now_ms = *now_ms,
                        .segment_ms = manifest::usual_segment_ms(*match),
                        .rewinds = model::has_archive(match->info)},
                       std::bind_front(&join_handler::conclude, this, join));
}

void join_handler::conclude(pending_join join, const sessions::admission_result& result) {
  count_out(join.claims.member);
  for (const session_id& ended : result.ended) {
    ended_.Increment();
    edge_.placement.leave(ended);
  }
  const feed::match* match = edge_.feed.find(join.claims.match);
  if (result.status == sessions::admission_status::admitted && match != nullptr && join.reply.open()) {
    join.claims.first_receipt = result.first_receipt;
    join.claims.claimed = result.claimed;
    if (model::has_archive(match->info)) {
      join.claims.joined =
          model::is_replay(match->info) ? packages::joined_replay(match->info.choices()) : newest(*match);
    }
    if (model::is_replay(match->info) && !match->seals.empty()) {
      timelines_->read(*match, {.to_the_edge = true}, [this, join, match](const feed::match* oldest) {
        welcome(join, *match, oldest != nullptr ? newest(*oldest) : match->newest_seal().first_archived());
      });
    } else {
      welcome(join, *match, newest(*match));
    }
    return;
  }
  edge_.placement.leave(join.claims.session);
  if (result.status == sessions::admission_status::too_many) {
    refuse_too_many(join);
  } else {
    refer_elsewhere(join.reply, "Too few of the replicas that count this member's sessions answered.");
  }
}

void join_handler::count_out(member_id member) {
  if (--in_flight_.at(member) == 0) {
    in_flight_.erase(member);
  }
}

void join_handler::refuse_too_many(const pending_join& join) {
  over_limit_.Increment();
  join.reply.problem(429,
                     fmt::format("This member is joining more than {} times at once. Try again in a moment.",
                                 join.max_sessions),
                     "Retry-After: 1\r\n");
}

void join_handler::welcome(const pending_join& join, const feed::match& match, segment_number start) {
  joined_.Increment();
  const std::vector<node_id> route = edge_.placement.route(join.claims, join.machine);
  const auto urls = edge_.urls.on(join.claims, route);
  const std::string entry = edge_.urls.entry(join.claims, join.machine);
  join.reply.json(
      201,
      fmt::format(R"({{"session":"{}","next_segment":{},"urls":{},"sites":{},"playlist":{},"manifest":{},)"
                  R"("preferences":{},"standby_after_ms":{}{}{}}})",
                  session_text(join.claims.session), start, util::dump(urls),
                  util::dump(edge_.urls.sites_of(route)), util::dump(entry + "/master.m3u8"),
                  util::dump(entry + "/manifest.mpd"), preferences_json(match, {0, join.claims.first_choice}),
                  join.standby_after_ms, edge_.cdn.configured() ? R"(,"cdn":true)" : "",
                  model::is_replay(match.info) ? R"(,"replay":true)" : ""),
      http::no_store);
}

}  // namespace touchline::edge
