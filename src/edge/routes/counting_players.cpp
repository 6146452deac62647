#include "edge/routes/counting_players.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/access.h"
#include "edge/delivery/availability.h"
#include "edge/routes/stock_players.h"

namespace touchline::edge {
namespace {

/// More than a track that plays is ever behind another, even with very short segments.
constexpr std::uint64_t max_lag_segments = 8;
/// It asks again without a pause, for as long as a blackout has no slate.
constexpr millis blacked_out_pause_ms = 200;

std::string set_cookie(std::string_view name, std::uint64_t value) {
  // The path keeps it from a CDN.
  return fmt::format("Set-Cookie: touchline-{}={}; Path=/v1/s/\r\n", name, value);
}

std::optional<std::uint64_t> cookie(const http::request& request, std::string_view name) {
  const std::string_view all = request.header("Cookie");
  if (all.empty()) {
    return std::nullopt;
  }
  const std::string start = fmt::format("touchline-{}=", name);
  for (const absl::string_view each : absl::StrSplit(absl::string_view(all.data(), all.size()), "; ")) {
    if (const std::string_view pair(each.data(), each.size()); pair.starts_with(start)) {
      return admin::parse_number(pair.substr(start.size()));
    }
  }
  return std::nullopt;
}

/// Tracks that play are read in step, so one that is far behind has only just been turned on.
std::optional<std::uint64_t> place_of(const session_request& request) {
  const auto latest = cookie(request.http, "latest");
  const auto own = cookie(request.http, std::to_string(request.track));
  return own && latest ? std::max(*own, *latest - std::min(*latest, max_lag_segments)) : latest;
}

std::string after_gap(track_id track) {
  return fmt::format("after-gap-{}", track);
}

}  // namespace

std::string cookies_for(const first_offer& offer) {
  return set_cookie("tracks", offer.tracks) + set_cookie("language", offer.language);
}

std::optional<first_offer> first_offer_in(const http::request& request) {
  const auto tracks = cookie(request, "tracks");
  return tracks ? std::optional(first_offer{*tracks, cookie(request, "language").value_or(0)}) : std::nullopt;
}

bool answered_count(const edge_context& edge, const session_request& request, std::uint64_t count) {
  if (!request.http.parameter("counted")) {
    return false;
  }
  const std::optional<std::uint64_t> place = place_of(request);
  if (!place && availability_of(request.match, count, true) == availability::too_far_ahead) {
    return false;  // its next manifest brings the count back
  }
  const std::uint64_t number = place.value_or(count);
  // A segment's deadlines run from its request's arrival, so one that was waited for needs a new request.
  std::string headers = fmt::format("Location: {}.m4s\r\n{}", number, http::no_store);

  headers += set_cookie(std::to_string(request.track), number + 1);
  // A track is read through a gap while the others wait, and one that is turned on catches up.
  if (cookie(request.http, after_gap(request.track)) != number) {
    headers += set_cookie("latest", std::max(number, cookie(request.http, "latest").value_or(0)));
  }
  const auto answer = [number, headers, &match = request.match, reply = request.reply] {
    number < match.next() ? reply.respond({.status = 307, .headers = headers})
                          : reply.respond({.status = 204, .headers = http::no_store});
  };
  if (number < request.match.next() && is_blacked_out(request.match, request.country)) {
    edge.feed_waiters.wait([reply = request.reply] { return !reply.open(); }, blacked_out_pause_ms, answer);
  } else {
    hold_until(edge, request, number, std::nullopt, answer, feed::retention_ms);
  }
  return true;
}

bool passed_over(const session_request& request, std::uint64_t number) {
  using namespace std::string_view_literals;
  if (cookie(request.http, std::to_string(request.track)) != number + 1) {
    return false;
  }
  // FFmpeg takes a segment with no `mdat`, or an empty one, for the end of the stream.
  request.reply.respond({.content_type = "video/mp4",
                         .headers = set_cookie(after_gap(request.track), number + 1).append(http::no_store),
                         .body = "\0\0\0\x10mdat\0\0\0\0\0\0\0\0"sv});
  return true;
}

}  // namespace touchline::edge
