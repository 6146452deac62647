#include "admin/impression_routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "admin/numbers.h"
#include "admin/totals_json.h"
#include "model/session_text.h"
#include "sessions/model/receipt_window.h"

namespace touchline::admin {
namespace {

using subject = impression_query::subject;

/// Answers with the JSON, or says that this node cannot tell.
void answer(const http::response_handle& reply, std::optional<util::json> body, std::uint64_t lost) {
  if (!body) {
    reply.problem(
        503,
        "This node cannot vouch for those impressions just now. Ask another, or try again in a few seconds.",
        "Retry-After: 1\r\n");
    return;
  }
  if (lost > 0) {
    (*body)["lost_at_least"] = lost;
  }
  reply.json(200, util::dump(*body), http::no_store);
}

/// Once a match has settled, only its stored totals are shown, so that they are the same at every node.
std::optional<sessions::totals> showable_totals(const sessions::accounts& accounts,
                                                const model::match_info& match) {
  std::optional<sessions::totals> counted = accounts.totals_of(match.id());
  const bool being_stored =
      counted && !counted->is_final && sessions::totals_settled(match, counted->complete_as_of_ms);
  return being_stored ? std::nullopt : counted;
}

/// Unless they are final, the totals are the sums of the stretches, which were read later and hold no less.
std::optional<util::json> survey_json(const model::match_info& match, sessions::totals counted,
                                      const sessions::stretch_table& table) {
  if (!counted.is_final) {
    counted.by_sponsor = sum_of(table);
  }
  std::optional<util::json> shown = totals_json(match, counted);
  if (shown) {
    (*shown)["stretches"] = stretches_json(match, table);
  }
  return shown;
}

void serve_totals(sessions::accounts& accounts, const model::match_info& match,
                  const std::optional<util::json>& shown, bool with_deliveries,
                  const http::response_handle& reply) {
  if (!shown || !with_deliveries || !match.choices().pixels()) {
    answer(reply, shown, 0);
    return;
  }
  accounts.deliveries_of(match.id(), [reply, match, totals = *shown](const auto& table) {
    util::json both = totals;
    both["delivered"] = deliveries_json(match, table);
    answer(reply, std::move(both), 0);
  });
}

}  // namespace

std::optional<impression_query> read_impression_query(const http::request& request, std::string_view resource,
                                                      const http::response_handle& reply) {
  impression_query query{.partial = request.parameter("partial") == "true",
                         .with_deliveries = request.parameter("delivered") != "false"};
  const std::string by = request.parameter("by").value_or("sponsor");
  const auto cursor = parse_number(request.parameter("cursor").value_or("0"));
  const auto session = parse_session(resource);
  if (!resource.empty() && !session) {
    reply.problem(400, "That is not a session. Use the 32 hex digits that the join gave as 'session'.");
  } else if (session) {
    query.wants = subject::one_session;
    query.session = *session;
    return query;
  } else if (by != "sponsor" && by != "stretch" && by != "session") {
    reply.problem(400, "'by' can be 'sponsor', 'stretch' or 'session'.");
  } else if (!cursor || *cursor > std::numeric_limits<std::uint32_t>::max()) {
    reply.problem(400, "'cursor' must be the 'next' of an earlier page.");
  } else if (by == "session") {
    query.wants = subject::all_sessions;
    query.cursor = *cursor;
    return query;
  } else {
    query.wants = by == "stretch" ? subject::by_stretch : subject::by_sponsor;
    return query;
  }
  return std::nullopt;
}

void serve_impressions(sessions::accounts& accounts, const model::match_info& match,
                       const impression_query& query, const http::response_handle& reply) {
  const std::optional<sessions::totals> counted = showable_totals(accounts, match);
  if (query.wants == subject::by_sponsor && counted) {
    serve_totals(accounts, match, totals_json(match, *counted), query.with_deliveries, reply);
    return;
  }
  const std::uint64_t lost = accounts.lost(
      match.id(), query.wants == subject::one_session ? std::optional(query.session.shard) : std::nullopt);
  if (lost > 0 && !query.partial) {
    reply.problem(503,
                  fmt::format("At least {} of this match's impressions were lost with every copy of their "
                              "shard, so the answer would be too low. Add partial=true for what is left.",
                              lost));
  } else if (query.wants == subject::one_session) {
    accounts.runs_of(match.id(), query.session, [reply, match, lost](const auto& runs) {
      answer(reply, runs ? runs_json(match, *runs) : std::nullopt, lost);
    });
  } else if (!counted && lost == 0) {
    answer(reply, std::nullopt, 0);
  } else if (query.wants == subject::all_sessions) {
    accounts.export_page(match.id(), query.cursor, [reply, match, counted, lost](const auto& page) {
      answer(reply, page ? export_json(match, counted.value_or(sessions::totals{}), *page) : std::nullopt,
             lost);
    });
  } else {
    accounts.stretches_of(match.id(), [reply, match, counted, lost](const auto& table) {
      answer(reply, table ? survey_json(match, counted.value_or(sessions::totals{}), *table) : std::nullopt,
             lost);
    });
  }
}

}  // namespace touchline::admin
