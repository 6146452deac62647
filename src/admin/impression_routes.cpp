#include "admin/impression_routes.h"

#include <fmt/format.h>

#include <limits>

#include "admin/audience_routes.h"
#include "admin/numbers.h"
#include "admin/totals_json.h"
#include "model/deliveries.h"
#include "model/session_text.h"
#include "sessions/model/receipt_window.h"

namespace touchline::admin {
namespace {

using subject = impression_query::subject;

/// Answers with the JSON, or says that this node cannot tell.
void answer(const http::response_handle& reply, std::optional<util::json> body,
            std::optional<std::uint64_t> lost = std::nullopt) {
  if (!body) {
    reply.problem(
        503,
        "This node cannot vouch for those impressions just now. Ask another, or try again in a few seconds.",
        "Retry-After: 1\r\n");
    return;
  }
  if (lost) {
    (*body)["lost_at_least"] = *lost;
  }
  reply.json(200, util::dump(*body), http::no_store);
}

/// While a settled match's bill is being written its totals are held back, so that none is shown which the
/// final ones then undercut. A bill that takes longer than this does not keep them from being read.
constexpr millis max_held_back_ms = 15'000;

std::optional<sessions::totals> showable_totals(const sessions::accounts& accounts,
                                                const model::match_info& match, millis unproven_ms) {
  std::optional<sessions::totals> counted = accounts.totals_of(match.id());
  const millis as_of_ms = counted ? counted->complete_as_of_ms - unproven_ms : 0;
  const bool being_stored = counted && !counted->is_final && sessions::totals_settled(match, as_of_ms) &&
                            !sessions::totals_settled(match, as_of_ms - max_held_back_ms);
  return being_stored ? std::nullopt : counted;
}

void serve_totals(sessions::accounts& accounts, const model::match_info& match,
                  const sessions::totals& counted, bool with_deliveries, const http::response_handle& reply) {
  std::optional<util::json> shown = totals_json(match, counted);
  if (!shown || !with_deliveries || !model::counts_deliveries(match.choices())) {
    answer(reply, shown);
  } else if (counted.bill.number != 0) {
    shown->update(deliveries_json(match, counted.delivered));
    answer(reply, shown);
  } else {
    accounts.deliveries_of(match.id(), {}, [reply, match, totals = *shown](const auto& delivered) {
      util::json both = totals;
      both.update(deliveries_json(match, delivered));
      answer(reply, std::move(both));
    });
  }
}

/// Asks the replicas for `counted`'s bill, or if it has none, for what they hold now.
void read_details(sessions::accounts& accounts, const model::match_info& match, const impression_query& query,
                  const sessions::totals& counted,
                  const std::function<void(std::optional<util::json>)>& done) {
  sessions::bill_id bill = counted.bill;
  bill.with_deliveries = match.choices().bills_deliveries();
  if (query.wants == subject::one_session) {
    accounts.runs_of(match.id(), bill, query.session, [match, done](const auto& runs) {
      done(runs ? runs_json(match, *runs) : std::nullopt);
    });
  } else if (query.wants == subject::all_sessions) {
    accounts.export_page(match.id(), bill, query.cursor, [match, counted, done](const auto& page) {
      done(page ? export_json(match, counted, *page) : std::nullopt);
    });
  } else if (query.wants == subject::audience) {
    read_audience(accounts, match, query, counted, done);
  } else {
    accounts.stretches_of(match.id(), bill, [=, &accounts](const auto& table) {
      const std::optional<util::json> shown = table ? survey_json(match, counted, *table) : std::nullopt;
      if (!shown || !bill.with_deliveries) {
        done(shown);
        return;
      }
      accounts.deliveries_of(match.id(), bill, [=](const auto& delivered) {
        util::json all = *shown;
        all.update(deliveries_json(match, delivered, true));
        done(delivered ? std::optional(all) : std::nullopt);
      });
    });
  }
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
  } else if (by != "sponsor" && by != "stretch" && by != "session" && by != "viewer") {
    reply.problem(400, "'by' can be 'sponsor', 'stretch', 'session' or 'viewer'.");
  } else if (!cursor || *cursor > std::numeric_limits<std::uint32_t>::max()) {
    reply.problem(400, "'cursor' must be the 'next' of an earlier page.");
  } else if (by == "viewer") {
    query.cursor = *cursor;
    return as_audience_query(query, request, reply);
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

void serve_impressions(sessions::accounts& accounts, const model::match_info& match, millis named_as_of_ms,
                       millis unproven_ms, const impression_query& query,
                       const http::response_handle& reply) {
  std::optional<sessions::totals> counted = showable_totals(accounts, match, unproven_ms);
  if (counted) {
    counted->complete_as_of_ms = std::min(counted->complete_as_of_ms, named_as_of_ms);
  }
  if (query.wants == subject::by_sponsor && counted) {
    serve_totals(accounts, match, *counted, query.with_deliveries, reply);
    return;
  }
  const std::optional<std::uint64_t> lost = accounts.lost(
      match.id(), query.wants == subject::one_session ? std::optional(query.session.shard) : std::nullopt);
  // Without the totals, this node cannot tell whether a settled match has a bill.
  const bool may_have_bill = !query.partial && !accounts.lost(match.id(), std::nullopt) &&
                             sessions::totals_settled(match, named_as_of_ms - unproven_ms);
  if (lost == 0 && !query.partial) {
    reply.problem(503,
                  "Most copies of a shard were lost during this match, so the answer may be too low. Add "
                  "partial=true for what is left.");
  } else if (lost && !query.partial) {
    reply.problem(503,
                  fmt::format("At least {} of this match's impressions were lost with every copy of their "
                              "shard, so the answer would be too low. Add partial=true for what is left.",
                              *lost));
  } else if (!counted && !lost && (query.wants != subject::one_session || may_have_bill)) {
    answer(reply, std::nullopt);
  } else {
    const sessions::totals known = !lost ? counted.value_or(sessions::totals{}) : sessions::totals{};
    const auto send = [reply, lost](std::optional<util::json> body) { answer(reply, std::move(body), lost); };
    read_details(accounts, match, query, known, [=, &accounts](std::optional<util::json> body) {
      if (body || known.bill.number == 0) {
        send(std::move(body));
      } else if (query.partial) {
        read_details(accounts, match, query, {}, send);
      } else {
        reply.problem(503,
                      "Too few replicas answered with all of the final bill. Try again in a few seconds. If "
                      "their disks have been lost, add partial=true for what is left.",
                      "Retry-After: 1\r\n");
      }
    });
  }
}

}  // namespace touchline::admin
