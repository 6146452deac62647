#include "peer_feed.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/numbers.h"
#include "io/loop.h"
#include "overlay/input/catalogue.h"
#include "overlay/match/match_tracker.h"

namespace touchline::bench {
namespace {

absl::InlinedVector<std::string_view, 8> names_in(std::string_view path) {
  absl::InlinedVector<std::string_view, 8> names;
  for (const auto name :
       absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty())) {
    names.emplace_back(name.data(), name.size());
  }
  return names;
}

std::optional<std::uint16_t> index_in(const google::protobuf::RepeatedPtrField<std::string>& list,
                                      std::string_view entry) {
  const auto found = std::find(list.begin(), list.end(), entry);
  return found == list.end() ? std::nullopt : std::optional<std::uint16_t>(found - list.begin());
}

}  // namespace

std::optional<peer_request> parse_peer_path(std::string_view path, const model::match_info& match) {
  const auto names = names_in(path);
  if (names.size() != 7) {
    return std::nullopt;
  }
  const auto language = index_in(match.choices().languages(), names[3]);
  const auto stats = index_in(match.choices().stats(), names[4]);
  const auto sponsor = index_in(match.choices().sponsors(), names[5]);
  const auto number = admin::parse_number(names[6].substr(0, names[6].find('.')));
  if (!language || !stats || !sponsor || !number) {
    return std::nullopt;
  }
  return peer_request{{*language, *stats, *sponsor}, *number};
}

peer_feed::peer_feed(io::loop& loop, std::vector<std::string> forward_to,
                     std::function<void(peer_segment)> on_segment)
    : loop_(loop), forward_to_(std::move(forward_to)), on_segment_(std::move(on_segment)), others_(loop) {}

void peer_feed::take(const http::request& request, http::response_handle reply) {
  if (request.verb != http::method::put) {
    reply.json(200, "{}");  // a peer's overlays need show no events
    return;
  }
  if (const auto names = names_in(request.path); names.size() == 3) {
    match_.set_name(std::string(names[2]));
    *match_.mutable_choices() = overlay::parse_catalogue(request.body).choices;
    forward(request, "");
  } else {
    put_segment(admin::parse_number(names.at(4)).value(), request);
  }
  reply.json(201, "{}");
}

void peer_feed::put_segment(std::uint64_t number, const http::request& request) {
  const auto time_ms = admin::parse_number(request.header("Touchline-Time")).value();
  const auto arrived_ms = admin::parse_number(request.header("Touchline-Arrived")).value_or(loop_.wall_ms());
  forward(request, fmt::format("Touchline-Arrived: {}\r\nTouchline-Time: {}\r\n", arrived_ms, time_ms));

  peer_segment made{.first_arrived_ms = static_cast<millis>(arrived_ms)};
  made.sealed.set_number(number);
  made.sealed.set_time_ms(static_cast<millis>(time_ms));
  made.sealed.set_figures(overlay::match_tracker().figures(0));
  made.sealed.set_duration_ms(segment_period_ms);
  made.sealed.set_timescale(1000);
  made.sealed.set_media_time(time_ms);
  made.composer =
      std::make_unique<overlay::compositor>(match_, made.sealed, share(std::string(request.body)));
  on_segment_(std::move(made));
}

void peer_feed::forward(const http::request& request, std::string_view headers) {
  for (const std::string& origin : forward_to_) {
    others_.send(origin, {.verb = "PUT", .target = request.path, .headers = headers, .body = request.body},
                 [](const http::client_response&) {});
  }
}

}  // namespace touchline::bench
