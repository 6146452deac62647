#include "edge/session_routes.h"

#include <fmt/format.h>

#include <set>

#include "edge/availability.h"
#include "edge/preference_routes.h"
#include "edge/response_builder.h"
#include "overlay/catalogue.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_posted_receipts = 1000;
constexpr millis heartbeat_allowance_ms = 400;

prometheus::Counter& join_counter(const char* outcome) {
  return util::counter("touchline_join_requests_total", "Valid joins that this machine was asked for.",
                       {{"outcome", outcome}});
}

}  // namespace

session_routes::session_routes(const edge_context& edge)
    : edge_(edge), joined_(join_counter("joined")), refused_(join_counter("refused")) {}

void session_routes::join(const feed::match& match, std::string_view body, http::response_handle reply) {
  const overlay::parsed_choice parsed = overlay::parse_choice(match.info.choices(), body);
  if (!parsed.error.empty()) {
    reply.problem(parsed.status, parsed.error);
    return;
  }
  if (edge_.feed.current()) {
    place(match, parsed.choice, reply);
    return;
  }
  // Only a current node knows the newest segment. One that has missed a heartbeat is given time for the next.
  edge_.clock.after(heartbeat_allowance_ms, [this, &match, choice = parsed.choice, reply] {
    if (edge_.feed.current()) {
      place(match, choice, reply);
    } else {
      refuse_not_current(reply);
    }
  });
}

void session_routes::place(const feed::match& match, combination choice, http::response_handle reply) {
  edge_.director.join(match.info.id(), choice, [this, &match, reply](std::optional<placement::placed> place) {
    if (place && edge_.view.knows(place->machine)) {
      joined_.Increment();
      welcome(match, *place, reply);
    } else {
      refused_.Increment();
      reply.problem(503, "No site has room for another viewer. Try again after the time in Retry-After.",
                    fmt::format("Retry-After: {}\r\n", edge_.director.retry_after_s()));
    }
  });
}

void session_routes::welcome(const feed::match& match, const placement::placed& place,
                             const http::response_handle& reply) const {
  const auto urls = edge_.where.urls(place.session, edge_.director.route(place.session, place.machine));
  reply.json(201,
             fmt::format(R"({{"session":"{}","next_segment":{},"urls":{},"playlist":{},"preferences":{}}})",
                         util::to_text(place.session.session), newest(match), util::dump(urls),
                         util::dump(urls.at(0) + "/master.m3u8"),
                         preferences_json(match, {0, place.session.first_choice})),
             http::no_store);
}

void session_routes::put_preferences(const session_request& asked) {
  edge::put_preferences(edge_, asked);
}

void session_routes::get_preferences(const session_request& asked) {
  edge::get_preferences(edge_, asked);
}

void session_routes::post_acks(const session_request& asked) {
  const auto body = util::parse_json(asked.http.body);
  const util::json receipts =
      body && body->is_object() ? body->value("receipts", util::json()) : util::json();
  if (!receipts.is_array() || !std::ranges::all_of(receipts, &util::json::is_string)) {
    asked.reply.problem(400, R"(The body is not a list of receipts. Send {"receipts": ["…"]}.)");
    return;
  }
  if (receipts.size() > max_posted_receipts) {
    asked.reply.problem(
        413, fmt::format("There are too many receipts. Send at most {} at a time.", max_posted_receipts));
    return;
  }
  std::vector<sessions::impression> seen;
  std::set<segment_number> numbers;
  for (const util::json& receipt : receipts) {
    const auto read = edge_.signer.read_receipt(asked.session.session, receipt.get_ref<const std::string&>());
    if (!read) {
      asked.reply.problem(
          403, fmt::format("Receipt {} of the list was not issued to this session, so none was counted. "
                           "Send the others without it.",
                           seen.size() + 1));
      return;
    }
    seen.push_back(*read);
    numbers.insert(read->segment);
  }
  const std::string confirmation = util::dump({{"acked", numbers}});
  if (seen.empty()) {
    asked.reply.json(200, confirmation);
    return;
  }
  edge_.sessions.record(asked.session, std::move(seen),
                        [reply = asked.reply, confirmation](sessions::outcome status) {
                          if (status == sessions::outcome::confirmed) {
                            reply.json(200, confirmation);
                          } else {
                            refuse_unconfirmed(reply, status);
                          }
                        });
}

void session_routes::leave(const session_request& asked) {
  // The viewer may have come back since a late one was sent.
  if (asked.reply.age_ms() > sessions::unnumbered_write_deadline_ms) {
    refuse_unconfirmed(asked.reply, sessions::outcome::too_late);
    return;
  }
  edge_.director.leave(asked.session.session);
  asked.reply.respond({.status = 204});
}

}  // namespace touchline::edge
