#include "edge/join_handler.h"

#include <fmt/format.h>

#include "edge/availability.h"
#include "edge/response_builder.h"
#include "overlay/catalogue.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

constexpr millis heartbeat_allowance_ms = 400;
/// A stock player starts three segments behind the newest. Anything much older was never on this screen.
constexpr segment_number max_receipts_before_join = 5;

prometheus::Counter& join_counter(const char* outcome) {
  return util::counter("touchline_join_requests_total", "Valid joins that this machine was asked for.",
                       {{"outcome", outcome}});
}

void refuse_sponsor(const http::response_handle& reply) {
  reply.problem(403, "The member token does not allow that sponsor. Choose one that its 'sponsors' lists.");
}

}  // namespace

bool authorise_sponsor(const sponsor_filter& sponsors, const feed::match& match, combination choice,
                       const http::response_handle& reply) {
  const bool allowed = sponsors.allows(match.info.choices().sponsors(choice.sponsor));
  if (!allowed) {
    refuse_sponsor(reply);
  }
  return allowed;
}

join_handler::join_handler(const edge_context& edge)
    : edge_(edge), joined_(join_counter("joined")), refused_(join_counter("refused")) {}

void join_handler::join(const feed::match& match, const auth::member& member, std::string_view body,
                        http::response_handle reply) {
  const overlay::parsed_choice parsed = overlay::parse_choice(match.info.choices(), body);
  if (!parsed.error.empty()) {
    reply.problem(parsed.status, parsed.error);
    return;
  }
  if (!auth::allows(member.sponsors, match.info.choices().sponsors(parsed.choice.sponsor))) {
    refuse_sponsor(reply);
    return;
  }
  pending_join join{{.match = match.info.id(), .first_choice = parsed.choice, .member = member.id}, reply};
  for (const std::string& name : member.sponsors.value_or(std::vector<std::string>())) {
    join.claims.sponsors.add(name);
  }
  if (edge_.feed.current()) {
    place(join);
    return;
  }
  // Only a current node knows the newest segment. One that has missed a heartbeat is given time for the next.
  edge_.clock.after(heartbeat_allowance_ms, [this, join] {
    if (edge_.feed.current()) {
      place(join);
    } else {
      refuse_not_current(join.reply);
    }
  });
}

void join_handler::place(const pending_join& join) {
  edge_.director.join(
      join.claims.match, join.claims.first_choice,
      [this, join = join](std::optional<placement::placed> place) mutable {
        if (!place || !edge_.view.knows(place->machine)) {
          refused_.Increment();
          join.reply.problem(503,
                             "No site has room for another viewer. Try again after the time in Retry-After.",
                             fmt::format("Retry-After: {}\r\n", edge_.director.retry_after_s()));
          return;
        }
        join.claims.session = place->session.session;
        join.claims.nearest_site = place->session.nearest_site;
        if (const feed::match* match = edge_.feed.find(join.claims.match)) {
          join.claims.first_receipt = newest(*match) - std::min(newest(*match), max_receipts_before_join);
        }
        welcome(join, place->machine);
      });
}

void join_handler::welcome(const pending_join& join, node_id machine) {
  const feed::match* match = edge_.feed.find(join.claims.match);
  if (match == nullptr) {
    refuse_not_current(join.reply);
    return;
  }
  joined_.Increment();
  const auto urls = edge_.where.urls(join.claims, edge_.director.route(join.claims, machine));
  join.reply.json(
      201,
      fmt::format(R"({{"session":"{}","next_segment":{},"urls":{},"playlist":{},"preferences":{}}})",
                  util::to_text(join.claims.session), newest(*match), util::dump(urls),
                  util::dump(urls.at(0) + "/master.m3u8"),
                  preferences_json(*match, {0, join.claims.first_choice})),
      http::no_store);
}

}  // namespace touchline::edge
