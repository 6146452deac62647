#include "edge/routes/counting_players.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/delivery/availability.h"
#include "edge/routes/stock_players.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_refusal_bytes = std::size_t{4} << 20;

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

/// Tracks that play are read in step, so one that is further behind has only just been turned on.
std::optional<std::uint64_t> place_of(const session_request& request) {
  const auto latest = cookie(request.http, "latest");
  const auto own = cookie(request.http, std::to_string(request.track));
  return own && latest && *own + 1 >= *latest ? own : latest;
}

}  // namespace

std::string cookies_for(const first_offer& offer) {
  return set_cookie("tracks", offer.tracks) + set_cookie("language", offer.language);
}

std::optional<first_offer> first_offer_in(const http::request& request) {
  const auto tracks = cookie(request, "tracks");
  return tracks ? std::optional(first_offer{*tracks, cookie(request, "language").value_or(0)}) : std::nullopt;
}

counting_players::counting_players(const edge_context& edge)
    : edge_(edge), refused_(edge.clock, max_refusal_bytes) {}

bool counting_players::answered_segment(const session_request& request, std::uint64_t count) {
  if (!request.http.parameter("counted")) {
    if (count < request.match.next() && cookie(request.http, "latest")) {
      note_if_refused(request, count);
    }
    return false;
  }
  const std::optional<std::uint64_t> place = place_of(request);
  if (!place && availability_of(request.match, count, true) == availability::too_far_ahead) {
    return false;  // its next manifest brings the count back
  }
  const std::uint64_t wanted = place.value_or(count);
  const auto* refused = refused_.find({request.session.session, request.track});
  const std::uint64_t number =
      refused != nullptr && (*refused)->first <= wanted ? std::max(wanted, (*refused)->end) : wanted;
  // A segment's deadlines run from its request's arrival, so one that was waited for needs a new request.
  std::string headers = fmt::format("Location: {}.m4s\r\n{}", number, http::no_store);
  // An edge of 0.6.0 would serve the player and leave its cookies behind.
  if (edge_.all_nodes_have(cluster::feature::archive_folders)) {
    headers += set_cookie(std::to_string(request.track), number + 1) + set_cookie("latest", wanted);
  }
  const auto answer = [number, headers, &match = request.match, reply = request.reply] {
    number < match.next() ? reply.respond({.status = 307, .headers = headers})
                          : reply.respond({.status = 204, .headers = http::no_store});
  };
  hold_until(edge_, request, number, std::nullopt, answer, feed::retention_ms);
  return true;
}

void counting_players::note_if_refused(const session_request& request, std::uint64_t number) {
  request.reply.observe(
      [this, number, player = key(request.session.session, request.track)](const http::response& answer) {
        if (answer.status != 403 && answer.status != 404 && answer.status != 410) {
          return;
        }
        refused_.put(player, std::make_shared<run>(), sizeof(run));
        run& refused = **refused_.find(player);
        refused = {number == refused.end ? refused.first : number, number + 1};
      });
}

}  // namespace touchline::edge
