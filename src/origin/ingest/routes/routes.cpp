#include "origin/ingest/routes/routes.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "admin/numbers.h"
#include "ads/plan.h"
#include "model/territories.h"
#include "origin/ingest/requests/ad_requests.h"
#include "origin/ingest/requests/looks_requests.h"
#include "origin/ingest/requests/mark_requests.h"
#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/ingest/requests/requests.h"
#include "origin/ingest/requests/rights_requests.h"
#include "origin/ingest/requests/sales_readings.h"
#include "origin/ingest/requests/sponsor_requests.h"
#include "origin/ingest/routes/encoder_routes.h"
#include "origin/ingest/routes/segment_upload.h"
#include "origin/write_order.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/event_time.h"
#include "util/json.h"
#include "util/log.h"
#include "util/match_counter.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

using admin::path_parts;
using http::method;

constexpr std::size_t max_name_bytes = 64;
constexpr std::size_t max_logged_path_bytes = 160;

std::string match_of(const path_parts& path) {
  return std::string(path[2]);
}

bool valid_name(std::string_view name) {
  return !name.empty() && name.size() <= max_name_bytes && name.front() != '.' &&
         std::ranges::all_of(name, [](unsigned char letter) {
           return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
         });
}

parsed_request read_match(const publish_queue& at, const http::request& request, const path_parts& path) {
  if (!valid_name(path[2])) {
    return publish_result{400,
                          "A match's name is up to 64 letters, digits, '-', '_' and '.', with no '.' first."};
  }
  auto parsed = overlay::parse_catalogue(request.body);
  if (!parsed.error.empty()) {
    return publish_result{400, parsed.error};
  }
  return create_match(at, match_of(path), std::move(parsed.choices));
}

parsed_request read_encoder(const publish_queue& at, const http::request& request, const path_parts& path) {
  util::json body = util::parse_json(request.body.empty() ? "{}" : request.body).value_or(nullptr);
  if (body.is_object()) {
    body.emplace("name", "encoder");
  }
  if (!body.is_object() || body.size() != 1 || !body["name"].is_string() ||
      !valid_name(body["name"].get<std::string>())) {
    return publish_result{
        400, R"(Send no body, or {"name": "backup"}. A name is up to 64 letters, digits, '-', '_' )"
             "and '.', with no '.' first."};
  }
  return add_encoder(at, match_of(path), body["name"].get<std::string>());
}

parsed_request read_init(const publish_queue& at, const http::request& request, const path_parts& path) {
  const std::string_view header = request.header("Touchline-Segment");
  const auto for_segment = admin::parse_number(header);
  if (!header.empty() && !for_segment) {
    return publish_result{400, "Touchline-Segment is the number of the first segment that this init is for."};
  }
  if (request.body.empty()) {
    return publish_result{400, "The body is empty. Send the initialisation segment's bytes."};
  }
  if (auto refusal = refuse_container(media::identify(request.body))) {
    return *refusal;
  }
  return put_init(at, match_of(path), std::string(request.body), for_segment);
}

parsed_request read_events(const publish_queue& at, const http::request& request, const path_parts& path) {
  return post_events(at, match_of(path), std::string(request.body), overlay::min_unix_ms);
}

parsed_request read_event_listing(const publish_queue& at, const http::request& request,
                                  const path_parts& path) {
  const auto from = admin::parse_number(request.parameter("from").value_or("1"));
  if (!from) {
    return publish_result{400, "`from` is the seq of the first event to list."};
  }
  return list_events(at, match_of(path), *from, request.parameter("id"));
}

parsed_request read_looks(const publish_queue& at, const http::request& request, const path_parts& path) {
  return (path[3] == "players" ? change_players : change_theme)(at, match_of(path),
                                                                std::string(request.body));
}

parsed_request read_crest(const publish_queue& at, const http::request& request, const path_parts& path) {
  if (path[4] != "home" && path[4] != "away") {
    return publish_result{404, "A team is `home` or `away`."};
  }
  return change_crest(at, match_of(path), path[4] == "home",
                      request.verb == method::put ? std::optional<std::string>(request.body) : std::nullopt);
}

parsed_request read_end(const publish_queue& at, const http::request& /*request*/, const path_parts& path) {
  return end_match(at, match_of(path));
}

parsed_request read_sponsor(const publish_queue& at, const http::request& request, const path_parts& path) {
  const auto change = path.size() == 5 ? change_sponsor : change_logo;
  return change(at, match_of(path), http::percent_decoded(path[4]),
                request.verb == method::put ? std::optional<std::string>(request.body) : std::nullopt);
}

parsed_request read_territories(const publish_queue& at, const http::request& request,
                                const path_parts& path) {
  if (request.verb == method::get) {
    return read_rights(at, match_of(path));
  }
  auto parsed = model::parse_territories(request.body);
  if (const auto* error = std::get_if<std::string>(&parsed)) {
    return publish_result{400, *error};
  }
  return change_rights(at, match_of(path), std::get<model::territories>(std::move(parsed)));
}

parsed_request read_creative(const publish_queue& at, const http::request& request, const path_parts& path) {
  if (!valid_name(path[4])) {
    return publish_result{
        400, "A creative's id is up to 64 letters, digits, '-', '_' and '.', with no '.' first."};
  }
  return request.verb == method::put
             ? put_creative(at, match_of(path), std::string(path[4]), share(std::string(request.body)))
             : withdraw_creative(at, match_of(path), std::string(path[4]));
}

parsed_request read_ad_plan(const publish_queue& at, const http::request& request, const path_parts& path) {
  return put_ad_plan(at, match_of(path), std::string(request.body));
}

template <bool WithSecrets>
parsed_request read_advertising(const publish_queue& at, const http::request& /*request*/,
                                const path_parts& path) {
  return read_ads(at, match_of(path), WithSecrets);
}

parsed_request read_break(const publish_queue& at, const http::request& request, const path_parts& path) {
  if (request.verb == method::del) {
    return stop_break(at, match_of(path));
  }
  const auto parsed = ads::parse_break(request.body);
  if (const auto* error = std::get_if<std::string>(&parsed)) {
    return publish_result{400, *error};
  }
  return start_break(at, match_of(path), std::get<millis>(parsed));
}

parsed_request read_mark(const publish_queue& at, const http::request& request, const path_parts& path) {
  return change_mark(at, match_of(path), request.body);
}

template <bool WithSecrets>
parsed_request read_mark_list(const publish_queue& at, const http::request& /*request*/,
                              const path_parts& path) {
  return read_marks(at, match_of(path), WithSecrets);
}

parsed_request read_package(const publish_queue& at, const http::request& request, const path_parts& path) {
  return change_package(
      at, match_of(path), http::percent_decoded(path[4]),
      request.verb == method::put ? std::optional<std::string>(request.body) : std::nullopt);
}

parsed_request read_sales(const publish_queue& at, const http::request& /*request*/, const path_parts& path) {
  return path[3] == "packages" ? read_packages(at, match_of(path)) : read_periods(at, match_of(path));
}

parsed_request read_listing(const publish_queue& at, const http::request& /*request*/,
                            const path_parts& /*path*/) {
  return list_matches(at);
}

parsed_request read_deletion(const publish_queue& at, const http::request& request, const path_parts& path) {
  const std::string force = request.parameter("force").value_or("false");
  if (force != "true" && force != "false") {
    return publish_result{400, "`force` is true or false."};
  }
  return delete_match(at, match_of(path), force == "true");
}

enum class role : std::uint8_t { publisher, operator_only, operator_or_monitor, publisher_or_reader };

struct route {
  const char* name;  // labels the metrics
  role sender;
  parsed_request (*read)(const publish_queue&, const http::request&, const path_parts&);
  method verb = method::put;
  std::string_view pattern;                   // what follows /v1/matches/{match}, with * for any one part
  decltype(read) read_for_monitor = nullptr;  // if the operator's answer holds secrets
};

constexpr route encoder_route{"encoder", role::publisher, read_encoder_request};
constexpr route listing_route{"matches", role::operator_or_monitor, read_listing};
constexpr auto routes = std::to_array<route>({
    {"delete", role::operator_only, read_deletion, method::del, ""},
    {"match", role::operator_only, read_match, method::put, ""},
    {"segment", role::publisher, read_segment, method::put, "segments/*"},
    {"init", role::publisher, read_init, method::put, "init"},
    {"encoder_id", role::publisher, read_encoder, method::post, "encoders"},
    {"events", role::publisher, read_events, method::post, "events"},
    {"event_listing", role::publisher_or_reader, read_event_listing, method::get, "events"},
    {"looks", role::operator_only, read_looks, method::put, "players"},
    {"looks", role::operator_only, read_looks, method::put, "theme"},
    {"looks", role::operator_only, read_crest, method::put, "teams/*/crest"},
    {"looks", role::operator_only, read_crest, method::del, "teams/*/crest"},
    {"end", role::publisher, read_end, method::post, "end"},
    {"creative", role::operator_only, read_creative, method::put, "creatives/*"},
    {"creative", role::operator_only, read_creative, method::del, "creatives/*"},
    {"ads", role::operator_only, read_ad_plan, method::put, "ads"},
    {"ads", role::operator_or_monitor, read_advertising<true>, method::get, "ads", read_advertising<false>},
    {"break", role::operator_only, read_break, method::post, "breaks"},
    {"break", role::operator_only, read_break, method::del, "breaks"},
    {"delay", role::operator_only, read_delay_request, method::put, "delay"},
    {"rights", role::operator_only, read_territories, method::put, "rights"},
    {"rights", role::operator_or_monitor, read_territories, method::get, "rights"},
    {"mark", role::operator_only, read_mark, method::put, "mark"},
    {"mark", role::operator_or_monitor, read_mark_list<true>, method::get, "mark", read_mark_list<false>},
    {"package", role::operator_only, read_package, method::put, "packages/*"},
    {"package", role::operator_only, read_package, method::del, "packages/*"},
    {"package", role::operator_or_monitor, read_sales, method::get, "packages"},
    {"periods", role::operator_or_monitor, read_sales, method::get, "periods"},
    {"sponsor", role::operator_only, read_sponsor, method::put, "sponsors/*"},
    {"sponsor", role::operator_only, read_sponsor, method::del, "sponsors/*"},
    {"sponsor", role::operator_only, read_sponsor, method::put, "sponsors/*/logo"},
    {"sponsor", role::operator_only, read_sponsor, method::del, "sponsors/*/logo"},
});

bool names_a_match(const path_parts& path) {
  return path.size() >= 3 && path[0] == "v1" && path[1] == "matches";
}

/// Null if the request is not one of publishing.
const route* route_of(const http::request& request, const path_parts& path) {
  const auto part_matches = [](std::string_view pattern, std::string_view part) {
    return pattern == "*" || pattern == part;
  };
  if (request.verb == method::get && path == path_parts{"v1", "matches"}) {
    return &listing_route;
  }
  if (names_a_match(path)) {
    for (const route& each : routes) {
      if (each.verb == request.verb &&
          std::ranges::equal(admin::split_path(each.pattern), std::span(path).subspan(3), part_matches)) {
        return &each;
      }
    }
  }
  return is_encoder_request(request, path) ? &encoder_route : nullptr;
}

prometheus::Counter& requests_answered(const route& by, int status) {
  return util::counter("touchline_publish_requests_total", "Publishing requests, by how they were answered",
                       {{"route", by.name}, {"status", std::to_string(status)}});
}

prometheus::Histogram& confirmation_times(const route& by) {
  return util::latency_histogram("touchline_publish_seconds",
                                 "From a whole publishing request to its confirmation", {{"route", by.name}});
}

void register_metrics(const route& of) {
  for (const int status : {200, 201, 400, 401, 404, 409, 413, 422, 503}) {
    requests_answered(of, status);
  }
  confirmation_times(of);
}

/// A session's URL is a secret, and may be sent here by mistake.
std::string_view loggable(std::string_view path) {
  constexpr std::string_view session_prefix = "/v1/s/";
  const std::size_t session = path.find(session_prefix);
  return path.substr(0, max_logged_path_bytes)
      .substr(0, session == std::string_view::npos ? session : session + session_prefix.size());
}

void count_refusal(const path_parts& path) {
  static util::match_counter refusals("touchline_match_publishing_refused_total",
                                      "Publishing requests that got 4xx, by the match that they named.");
  if (names_a_match(path) && valid_name(path[2])) {
    refusals.increment(path[2]);
  }
}

void record_answer(const route& by, std::string_view path, int status, std::string_view text) {
  requests_answered(by, status).Increment();
  if (status >= 400) {
    log::warn("publishing refused", {{"path", loggable(path)}, {"status", status}, {"cause", text}});
  }
  if (status >= 400 && status < 500) {
    count_refusal(admin::split_path(path));
  }
}

operation::callback responder(const route& by, const http::request& request,
                              const http::response_handle& reply, const util::scheduler& clock) {
  return [&by, reply, &clock, began_ms = clock.now_ms(), target = std::string(request.path),
          order = write_order(request)](const publish_result& result) {
    record_answer(by, target, result.status, result.text);
    if (result.status == 307) {
      order.redirect(reply, result.expected.value_or(0));
    } else if (result.status < 400) {
      // A streamed body ends long after its request began.
      const millis whole_ms = std::max(began_ms, reply.open() ? reply.completed_ms() : 0);
      confirmation_times(by).Observe(static_cast<double>(clock.now_ms() - whole_ms) / 1000);
      reply.json(result.status, result.text, http::no_store);
    } else if (result.parts_kept > 0 && result.expected) {
      reply.problem_with(result.status, result.text,
                         {{"expected", *result.expected}, {"parts_kept", result.parts_kept}});
    } else if (result.parts_kept > 0) {
      reply.problem_with(result.status, result.text, {{"parts_kept", result.parts_kept}});
    } else {
      reply.problem(
          result.status, result.text,
          result.status == 503 ? fmt::format("Retry-After: {}\r\n", result.retry_after_ms / 1000) : "",
          result.expected);
    }
  };
}

request_source source_of(const http::request& request, const http::response_handle& reply,
                         millis arrived_ms) {
  return {.arrived_ms = arrived_ms,
          .client_gone = [reply] { return reply.client_gone(); },
          .probe_client = [reply] { return reply.probe_client(); },
          .began_ms = reply.open() ? std::optional(reply.arrived_ms()) : std::nullopt,
          .after = write_order(request).after()};
}

bool is_publisher(const cluster::keys& secrets, const http::request& request) {
  return secrets.publisher_token.accepts(request.bearer()) ||
         secrets.publisher_token.accepts(admin::basic_password(request));
}

/// ffmpeg sends a URL's password only once it has been asked for it.
bool authorise_publisher(const cluster::keys& secrets, const http::request& request,
                         const http::response_handle& reply) {
  if (is_publisher(secrets, request)) {
    return true;
  }
  reply.problem(
      401,
      "The publisher token is missing or wrong. Send it as 'Authorization: Bearer TOKEN', or as the "
      "password of any user.",
      "WWW-Authenticate: Bearer\r\nWWW-Authenticate: Basic realm=\"publishing\"\r\n");
  return false;
}

/// It has sent no body, and will make the request again.
bool awaits_challenge(const http::request& request) {
  return request.header("Authorization").empty() && !request.header("Expect").empty();
}

bool authorise(const cluster::keys& secrets, const route& wanted, const http::request& request,
               const http::response_handle& reply) {
  if (wanted.sender == role::operator_or_monitor ||
      (wanted.sender == role::publisher_or_reader && !is_publisher(secrets, request))) {
    return admin::authorise_read(request, reply, secrets);
  }
  const bool allowed = wanted.sender == role::operator_only
                           ? admin::authorise(request, reply, secrets.operator_token, "operator")
                           : authorise_publisher(secrets, request, reply);
  if (!allowed && !awaits_challenge(request)) {
    record_answer(wanted, request.path, 401, "The bearer token is missing or wrong.");
  }
  return allowed;
}

}  // namespace

publishing_routes::publishing_routes(const cluster::keys& secrets, publish_queue& queue)
    : secrets_(secrets), queue_(queue) {
  std::ranges::for_each(routes, register_metrics);
  register_metrics(encoder_route);
  register_metrics(listing_route);
}

void publishing_routes::attach(http::http_server& server, const admin::required_keys& keys) {
  server.on_head([this, &keys](const http::request& request, const http::response_handle& reply) {
    return admin::refuse_doubtful_token(request, reply, keys) ? nullptr : check_head(request, reply);
  });
  server.limit_bodies([](const http::request& request) {
    const route* wanted = route_of(request, admin::split_path(request.path));
    return wanted != nullptr && wanted->read == read_creative ? std::optional(max_creative_bytes)
                                                              : std::nullopt;
  });
  server.on_refusal([](const http::request& request, int status, std::string_view detail) {
    if (const route* wanted = route_of(request, admin::split_path(request.path))) {
      record_answer(*wanted, request.path, status, detail);
    }
  });
}

/// Every other request with a body is the operator's, or a publisher's mistake that is owed a 404.
std::shared_ptr<http::body_sink> publishing_routes::check_head(const http::request& request,
                                                               const http::response_handle& reply) const {
  const path_parts path = admin::split_path(request.path);
  if (const route* wanted = route_of(request, path)) {
    if (authorise(secrets_, *wanted, request, reply) &&
        (wanted == &encoder_route || (wanted->read == read_segment && write_order(request).check(reply)))) {
      const auto stream = wanted == &encoder_route ? stream_encoder_file : stream_segment;
      return stream(queue_, request, path, source_of(request, reply, reply.arrived_ms()),
                    responder(*wanted, request, reply, queue_.context().clock));
    }
  } else if (!is_publisher(secrets_, request)) {
    admin::authorise(request, reply, secrets_.operator_token, "operator");
  }
  return nullptr;
}

bool publishing_routes::handle(const http::request& request, const http::response_handle& reply) {
  const path_parts path = admin::split_path(request.path);
  const route* wanted = route_of(request, path);
  if (wanted == nullptr || !authorise(secrets_, *wanted, request, reply)) {
    return wanted != nullptr;
  }
  if (wanted != &encoder_route && !write_order(request).check(reply)) {
    return true;
  }
  const util::scheduler& clock = queue_.context().clock;
  const operation::callback respond = responder(*wanted, request, reply, clock);
  const bool withholds =
      wanted->read_for_monitor != nullptr && !secrets_.operator_token.accepts(request.bearer());
  parsed_request parsed = (withholds ? wanted->read_for_monitor : wanted->read)(queue_, request, path);
  if (auto* job = std::get_if<submission>(&parsed)) {
    // A segment's own time is reckoned from its last byte.
    const millis arrived_ms = wanted == &encoder_route ? reply.completed_ms() : reply.arrived_ms();
    job->source = source_of(request, reply, reply.open() ? arrived_ms : clock.now_ms());
    queue_.submit(std::move(*job), respond);
  } else {
    respond(std::get<publish_result>(parsed));
  }
  return true;
}

}  // namespace touchline::origin
