#include "edge/routes/session_routes.h"

#include <fmt/format.h>

#include <set>

#include "edge/delivery/response_builder.h"
#include "edge/routes/preference_routes.h"
#include "overlay/input/catalogue.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_posted_receipts = 1000;

}  // namespace

void session_routes::put_preferences(const session_request& request) {
  edge::put_preferences(edge_, request);
}

void session_routes::get_preferences(const session_request& request) {
  edge::get_preferences(edge_, request);
}

void session_routes::post_acks(const session_request& request) {
  const auto body = util::parse_json(request.http.body);
  const util::json receipts =
      body && body->is_object() ? body->value("receipts", util::json()) : util::json();
  if (!receipts.is_array() || !std::ranges::all_of(receipts, &util::json::is_string)) {
    request.reply.problem(400, R"(The body is not a list of receipts. Send {"receipts": ["…"]}.)");
    return;
  }
  if (receipts.size() > max_posted_receipts) {
    request.reply.problem(
        413, fmt::format("There are too many receipts. Send at most {} at a time.", max_posted_receipts));
    return;
  }
  std::vector<impression> seen;
  for (const util::json& receipt : receipts) {
    const auto read =
        edge_.signer.read_receipt(request.session.session, receipt.get_ref<const std::string&>());
    if (!read) {
      request.reply.problem(
          403, fmt::format("Receipt {} of the list was not issued to this session, so none was counted. "
                           "Send the others without it.",
                           seen.size() + 1));
      return;
    }
    seen.push_back(*read);
  }
  const auto answer = [reply = request.reply](const sessions::receipts_result& result) {
    if (result.status != sessions::outcome::confirmed) {
      refuse_unconfirmed(reply, result.status);
      return;
    }
    std::set<segment_number> numbers;
    for (const impression& each : result.confirmed) {
      numbers.insert(each.segment);
    }
    reply.json(200, util::dump({{"acked", numbers}}));
  };
  if (seen.empty()) {
    edge_.sessions.read(request.session,
                        [answer](const sessions::preferences_result& result) { answer({result.status}); });
  } else {
    edge_.sessions.record(request.session, std::move(seen), answer);
  }
}

void session_routes::leave(const session_request& request) {
  const bool in_time = request.reply.age_ms() <= sessions::unnumbered_write_deadline_ms;
  const millis wait_ms = std::max<millis>(request.reply.probe_client() - edge_.clock.now_ms(), 0);
  edge_.clock.after(wait_ms, [this, in_time, reply = request.reply, session = request.session] {
    // The viewer may have come back since a late one was sent.
    if (!in_time || reply.client_gone()) {
      refuse_unconfirmed(reply, sessions::outcome::too_late);
      return;
    }
    edge_.placement.leave(session.session);
    edge_.sessions.depart(session);
    reply.respond({.status = 204});
  });
}

}  // namespace touchline::edge
