#include "edge/routes/preference_routes.h"

#include <fmt/format.h>

#include <limits>

#include "edge/delivery/response_builder.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/sponsor_gate.h"
#include "overlay/input/catalogue.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_sender_bytes = 64;
constexpr std::string_view retry_soon = "Retry-After: 1\r\n";

/// Leaves `out` empty if the attempt is not numbered. False if the fields are malformed.
bool read_attempt(const util::json& body, std::optional<sessions::attempt_id>& out) {
  const util::json sender = body.value("sender", util::json());
  const util::json number = body.value("attempt", util::json());
  if (sender.is_null() && number.is_null()) {
    return true;
  }
  const std::string name = sender.is_string() ? sender.get<std::string>() : "";
  if (name.empty() || name.size() > max_sender_bytes || !number.is_number_unsigned() ||
      number.get<std::uint64_t>() > std::numeric_limits<std::uint32_t>::max()) {
    return false;
  }
  out = {util::stable_hash(name), number.get<std::uint32_t>()};
  return true;
}

sessions::preferences_callback answer_with_preferences(const edge_context& edge,
                                                       const session_request& request) {
  return [&signer = edge.signer, session = request.session.session, reply = request.reply,
          match = &request.match](const sessions::preferences_result& result) {
    if (result.status == sessions::outcome::reserved) {
      reply.problem(307, "Nothing has changed yet. Send the same request to Location.",
                    fmt::format("Location: preferences?reserved={}\r\n{}",
                                signer.reservation_for(session, result.chosen.choice, result.chosen.version),
                                http::no_store));
    } else if (result.status != sessions::outcome::confirmed) {
      refuse_unconfirmed(reply, result.status);
    } else if (!overlay::in_catalogue(match->info.choices(), result.chosen.choice)) {
      refuse_not_current(reply);
    } else {
      reply.json(200, preferences_json(*match, result.chosen), http::no_store);
    }
  };
}

void put_choice(const edge_context& edge, const session_request& request,
                const overlay::parsed_choice& parsed) {
  if (!parsed.error.empty() && !parsed.withdrawn) {
    request.reply.problem(parsed.status, parsed.error);
    return;
  }
  if (!authorise_sponsor(request.session.sponsors, request.match, parsed.choice, request.reply)) {
    return;
  }
  sessions::change_request change{.choice = parsed.choice,
                                  .arrived_ms = request.reply.arrived_ms(),
                                  .client_gone = [reply = request.reply] { return reply.client_gone(); }};
  if (!read_attempt(util::parse_json(request.http.body).value_or(util::json::object()), change.attempt)) {
    request.reply.problem(
        400, R"(To number an attempt, give both "sender", text of 1 to 64 bytes, and "attempt", )"
             "a whole number below 2^32.");
    return;
  }
  if (!change.attempt) {
    change.client_known_ms = request.reply.probe_client();
  }
  change.may_be_old = true;
  change.reserved_version = edge.signer.read_reservation(request.session.session, parsed.choice,
                                                         request.http.parameter("reserved").value_or(""));
  if (!parsed.withdrawn) {
    edge.sessions.change(request.session, std::move(change), answer_with_preferences(edge, request));
    return;
  }
  const auto is_unchanged = [&match = request.match, revision = request.match.info.choices().revision()] {
    return match.info.choices().revision() == revision;
  };
  // Nobody may choose a withdrawn sponsor, but those who had it may keep it and change the rest.
  edge.sessions.read(request.session, [&edge, session = request.session, reply = request.reply, change,
                                       parsed, is_unchanged, answer = answer_with_preferences(edge, request)](
                                          const sessions::preferences_result& now) {
    if (now.status != sessions::outcome::confirmed) {
      refuse_unconfirmed(reply, now.status);
    } else if (now.chosen.choice.sponsor != parsed.choice.sponsor) {
      refuse_once_confirmed(edge, reply, parsed.status, parsed.error, is_unchanged);
    } else {
      edge.sessions.change(session, change, answer);
    }
  });
}

}  // namespace

void get_preferences(const edge_context& edge, const session_request& request) {
  edge.sessions.read(request.session, answer_with_preferences(edge, request));
}

void put_preferences(const edge_context& edge, const session_request& request) {
  const overlay::parsed_choice parsed =
      overlay::parse_choice(request.match.info.choices(), request.http.body);
  if (parsed.status != 422 || parsed.withdrawn) {
    put_choice(edge, request, parsed);
    return;
  }
  // The sponsor may be newer than this edge's catalogue.
  await_confirmation(edge.clock, edge.feed,
                     [&edge, body = std::string(request.http.body), reply = request.reply,
                      session = request.session, &match = request.match](bool confirmed) {
                       if (confirmed) {
                         put_choice(edge, {{.body = body}, reply, session, match},
                                    overlay::parse_choice(match.info.choices(), body));
                       } else {
                         refuse_not_current(reply);
                       }
                     });
}

void refuse_unconfirmed(const http::response_handle& reply, sessions::outcome status) {
  switch (status) {
    case sessions::outcome::too_late:
      reply.problem(503,
                    "The request waited so long at this machine that it might undo a later one, so it was "
                    "dropped. Repeat it at the next URL.",
                    retry_soon);
      break;
    case sessions::outcome::superseded:
      reply.problem(409,
                    "This sender has already used that attempt number or a higher one. If the choice still "
                    "stands, send it under a new number.");
      break;
    case sessions::outcome::session_ended:
      reply.problem(403, "This session has ended, so nothing is confirmed. Join again.");
      break;
    default:
      reply.problem(
          503,
          "Too few of this session's replicas answered, so nothing is confirmed. Repeat it at the next URL.",
          retry_soon);
  }
}

}  // namespace touchline::edge
