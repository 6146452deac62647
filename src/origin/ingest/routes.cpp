#include "origin/ingest/routes.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "admin/numbers.h"
#include "origin/ingest/requests.h"
#include "origin/ingest/sponsor_requests.h"
#include "overlay/catalogue.h"
#include "overlay/event_time.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

constexpr std::size_t max_name_bytes = 64;
constexpr std::size_t max_logged_path_bytes = 160;
constexpr millis max_encoder_delay_ms = 600'000;
constexpr std::string_view digits = "0123456789";
/// In the order of `route`.
constexpr std::array<const char*, 8> route_names{"none",   "match", "segment", "init",
                                                 "events", "end",   "encoder", "sponsor"};

std::optional<millis> parse_millis(std::string_view text) {
  const auto number = admin::parse_number(text);
  return number && std::in_range<millis>(*number) ? std::optional(static_cast<millis>(*number))
                                                  : std::nullopt;
}

bool valid_name(std::string_view name) {
  return !name.empty() && name.size() <= max_name_bytes && name.front() != '.' &&
         std::ranges::all_of(name, [](unsigned char letter) {
           return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
         });
}

/// Answers a request, and keeps the record of it.
struct responder {
  http::response_handle reply;
  const char* route;
  std::string path;
  const util::scheduler& clock;
  millis began_ms = clock.now_ms();

  void record(const verdict& result) const {
    util::counter("touchline_publish_requests_total", "Publishing requests, by how they were answered",
                  {{"route", route}, {"status", std::to_string(result.status)}})
        .Increment();
    if (result.status < 400) {
      util::latency_histogram("touchline_publish_seconds",
                              "From a whole publishing request to its confirmation", {{"route", route}})
          .Observe(static_cast<double>(clock.now_ms() - began_ms) / 1000);
    } else {
      log::warn("publishing refused", {{"path", path}, {"status", result.status}, {"cause", result.text}});
    }
  }

  void operator()(const verdict& result) const {
    record(result);
    if (result.status < 400) {
      reply.json(result.status, result.text);
    } else {
      reply.problem(result.status, result.text, result.status == 503 ? "Retry-After: 1\r\n" : "",
                    result.expected);
    }
  }
};

}  // namespace

publishing_routes::route publishing_routes::route_of(const http::request& request,
                                                     const admin::path_parts& path) {
  if (path.size() < 3 || path[0] != "v1" || path[1] != "matches" || request.verb == http::method::get) {
    return route::none;
  }
  const auto is = [&](http::method verb, std::size_t parts, std::string_view fourth) {
    return request.verb == verb && path.size() == parts && path[3] == fourth;
  };
  if (path.size() == 3) {
    return request.verb == http::method::put ? route::match : route::none;
  }
  if (is(http::method::put, 5, "segments")) {
    return route::segment;
  }
  if (is(http::method::put, 4, "init")) {
    return route::init;
  }
  if (is(http::method::post, 4, "events")) {
    return route::events;
  }
  if (is(http::method::post, 4, "end")) {
    return route::end;
  }
  if ((request.verb == http::method::put || request.verb == http::method::del) && path[3] == "sponsors" &&
      (path.size() == 5 || (path.size() == 6 && path[5] == "logo"))) {
    return route::sponsor;
  }
  return is(request.verb, 5, "hls") ? route::encoder : route::none;
}

bool publishing_routes::handle(const http::request& request, const http::response_handle& reply) {
  const auto path = admin::split_path(request.path);
  const route wanted = route_of(request, path);
  if (wanted == route::none) {
    return false;
  }
  const responder respond{reply, route_names.at(static_cast<std::size_t>(wanted)),
                          std::string(request.path.substr(0, max_logged_path_bytes)), desk_.parts().clock};
  const bool allowed = wanted == route::match || wanted == route::sponsor
                           ? admin::authorise(request, reply, secrets_.operator_token, "operator")
                           : admin::authorise(request, reply, secrets_.publisher_token, "publisher");
  if (!allowed) {
    respond.record({401, "The bearer token is missing or wrong."});
    return true;
  }
  reading asked = read(wanted, request, std::string(path[2]), path.back());
  if (auto* job = std::get_if<submission>(&asked)) {
    desk_.submit(std::move(*job), respond);
  } else {
    respond(std::get<verdict>(asked));
  }
  return true;
}

publishing_routes::reading publishing_routes::read(route wanted, const http::request& request,
                                                   const std::string& match, std::string_view last) {
  switch (wanted) {
    case route::match: {
      auto parsed = overlay::parse_catalogue(request.body);
      if (!valid_name(match)) {
        return verdict{400,
                       "A match's name is up to 64 letters, digits, '-', '_' and '.', with no '.' first."};
      }
      return parsed.error.empty() ? reading(create_match(desk_, match, std::move(parsed.choices)))
                                  : verdict{400, parsed.error};
    }
    case route::segment:
      return read_segment(request, match, last);
    case route::init:
      return request.body.empty()
                 ? verdict{400, "The body is empty. Send the initialisation segment's bytes."}
                 : reading(put_init(desk_, match, std::string(request.body)));
    case route::events:
      return post_events(desk_, match, std::string(request.body), overlay::min_unix_ms);
    case route::sponsor:
      return read_sponsor(request, match);
    case route::end:
      return end_match(desk_, match);
    default:
      return read_encoder_file(request, match, last);
  }
}

publishing_routes::reading publishing_routes::read_sponsor(const http::request& request,
                                                           const std::string& match) {
  const auto path = admin::split_path(request.path);
  const auto change = path.size() == 5 ? change_sponsor : change_logo;
  return change(desk_, match, http::percent_decoded(path[4]),
                request.verb == http::method::put ? std::optional<std::string>(request.body) : std::nullopt);
}

publishing_routes::reading publishing_routes::read_segment(const http::request& request,
                                                           const std::string& match,
                                                           std::string_view number) {
  const auto parsed_number = admin::parse_number(number);
  const auto time_ms = parse_millis(request.header("Touchline-Time"));
  if (!parsed_number) {
    return verdict{400, "A segment's number is a whole number, counted from 0."};
  }
  if (!time_ms) {
    return verdict{400,
                   "Give the time of the segment's first frame, in Unix milliseconds, as Touchline-Time."};
  }
  if (request.body.empty()) {
    return verdict{400, "The body is empty. Send the segment's bytes."};
  }
  return put_segment(desk_, match, *parsed_number, *time_ms, std::string(request.body));
}

/// A playlist says nothing that the segments do not. Its end does not end the match: a stopped encoder writes
/// one too, and may be started again.
publishing_routes::reading publishing_routes::read_encoder_file(const http::request& request,
                                                                const std::string& match,
                                                                std::string_view file) {
  if (request.verb == http::method::del || file.ends_with(".m3u8")) {
    return look_up_match(desk_, match);
  }
  const std::string_view stem = file.substr(0, file.rfind('.'));
  const auto number = admin::parse_number(stem.substr(stem.find_last_not_of(digits) + 1));
  const std::string_view delay = request.header("Touchline-Delay");
  const auto delay_ms = parse_millis(delay.empty() ? "0" : delay);
  if (!delay_ms || *delay_ms > max_encoder_delay_ms) {
    return verdict{400, "Touchline-Delay is a number of milliseconds, up to 600000."};
  }
  if (request.body.size() >= 8 && request.body.substr(4, 4) == "ftyp") {
    return ingest_init(desk_, match, std::string(request.body));
  }
  if (file.ends_with(".ts")) {
    return verdict{422, "Segments must be fMP4. Give ffmpeg -hls_segment_type fmp4."};
  }
  if (!number) {
    return verdict{400, "A segment's file name must end in its number, as in live17.m4s."};
  }
  return ingest_segment(desk_, match, *number, *delay_ms, std::string(request.body));
}

}  // namespace touchline::origin
