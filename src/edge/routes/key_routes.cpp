#include "edge/routes/key_routes.h"

#include "edge/rewind/recall.h"
#include "edge/routes/join_handler.h"
#include "edge/routes/match_lookup.h"
#include "model/key_schedule.h"
#include "util/bytes.h"
#include "util/json.h"
#include "util/metrics.h"

namespace touchline::edge {
namespace {

const model::content_key* find_or_refuse(const edge_context& edge, const session_request& request,
                                         const std::string& id) {
  const model::content_key* key = find_key(request.match, id);
  if (key == nullptr) {
    refuse_once_confirmed(
        edge, request.reply, 404,
        "The match has no such key. Use those that its playlists name, once it has a segment.",
        [&match = request.match, id, next = request.match.next()] {
          return find_key(match, id) == nullptr && match.next() == next;
        });
  }
  return key;
}

/// Nothing if the request has been refused.
std::optional<std::string> key_or_refusal(const edge_context& edge, const session_request& request,
                                          const std::string& id) {
  static prometheus::Counter& given =
      util::counter("touchline_content_keys_given_total", "Content keys that sessions have fetched.");
  if (!model::makes_own_keys(request.match.info.choices())) {
    request.reply.problem(
        404, "This cluster gives out no keys for this match. Use those that its playlists name.");
    return std::nullopt;
  }
  if (is_revoked(edge, request.session)) {  // the request may have waited for the archive
    refuse_ended(request.reply);
    return std::nullopt;
  }
  if (may_have_missed_rule(edge)) {
    refuse_not_current(request.reply);
    return std::nullopt;
  }
  const model::content_key* wrapped = find_or_refuse(edge, request, id);
  if (wrapped == nullptr) {
    return std::nullopt;
  }
  std::optional<std::string> key = edge.feed.unwrap(*wrapped);
  if (key) {
    given.Increment();
  } else {
    request.reply.problem(503, "This machine cannot unwrap that key. Ask the next URL.");
  }
  return key;
}

const model::content_key* key_in(const model::seal& sealed, std::string_view id) {
  for (const model::content_key* key : {&sealed.keys().current(), &sealed.keys().next()}) {
    if (!id.empty() && key->id() == id) {
      return key;
    }
  }
  return nullptr;
}

}  // namespace

std::vector<std::string> key_ids_in(std::string_view body) {
  const util::json asked = util::parse_json(body).value_or(nullptr);
  if (!asked.contains("kids") || !asked["kids"].is_array() ||
      asked["kids"].size() > model::max_keys_in_licence) {
    return {};
  }
  std::vector<std::string> ids;
  for (const util::json& each : asked["kids"]) {
    auto id = each.is_string() ? util::from_base64url(each.get_ref<const std::string&>()) : std::nullopt;
    if (!id) {
      return {};
    }
    ids.push_back(*std::move(id));
  }
  return ids;
}

const model::content_key* find_key(const feed::match& match, std::string_view id) {
  const model::seal* sealed =
      find_seal(match, [id](const model::seal& each) { return key_in(each, id) != nullptr; });
  return sealed != nullptr ? key_in(*sealed, id) : nullptr;
}

bool find_key_of_init(const edge_context& edge, const session_request& request,
                      std::optional<model::content_key>& key) {
  if (!request.match.info.choices().has_protection()) {
    return true;
  }
  const auto named = request.http.parameter("key");
  const model::content_key* found = find_or_refuse(
      edge, request,
      named ? util::from_hex(*named).value_or("") : request.match.newest_seal().keys().current().id());
  if (found != nullptr) {
    key = *found;
    if (const auto iv = util::from_hex(request.http.parameter("iv").value_or(""));
        iv && iv->size() == key->iv().size()) {
      key->set_iv(*iv);
    }
  }
  return found != nullptr;
}

void serve_key(const edge_context& edge, const session_request& request, std::string_view hex_id) {
  if (const auto key = key_or_refusal(edge, request, util::from_hex(hex_id).value_or(""))) {
    request.reply.respond(
        {.content_type = "application/octet-stream", .headers = http::no_store, .body = *key});
  }
}

void serve_licence(const edge_context& edge, const session_request& request) {
  const std::vector<std::string> ids = key_ids_in(request.http.body);
  if (ids.empty()) {
    request.reply.problem(
        400, R"(Send a Clear Key licence request: {"kids": [...]}, with 1 to 128 ids in base64url.)");
    return;
  }
  util::json keys = util::json::array();
  for (const std::string& id : ids) {
    const auto key = key_or_refusal(edge, request, id);
    if (!key) {
      return;
    }
    keys.push_back({{"kty", "oct"}, {"kid", util::to_base64url(id)}, {"k", util::to_base64url(*key)}});
  }
  request.reply.json(200, util::dump({{"keys", std::move(keys)}, {"type", "temporary"}}), http::no_store);
}

}  // namespace touchline::edge
