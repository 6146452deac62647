#include "edge/cdn/cdn_probe.h"

#include "io/tls.h"
#include "model/tracks.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis ask_every_ms = 200;
/// A stock player that is sent to a dead CDN may lose that segment. One that dies closes its connections.
constexpr millis look_every_ms = 10;
constexpr millis timeout_ms = 1500;
constexpr int failures_to_believe = 2;

http::http_client_options options_for(const std::string& ca_file) {
  if (!std::filesystem::exists(ca_file)) {
    return {};
  }
  const auto tls = http::make_tls_client(ca_file);
  tls->trust_system_authorities();
  return {tls};
}

}  // namespace

cdn_probe::cdn_probe(io::loop& loop, const edge_context& edge, const std::string& url,
                     const std::string& ca_file)
    : edge_(edge), connection_(loop, url, options_for(ca_file)), timer_(loop) {
  edge_.feed.watch([this](const feed::match& match) {
    if (!match.seals.empty() && edge_.cdn.can_point_to(match.newest_seal())) {
      if (!std::exchange(match_, match.info.id())) {
        ask();
      }
    }
  });
  timer_.every(look_every_ms, [this] {
    const bool in_doubt = working_ && (failures_ > 0 || (left_open_ && !connection_.is_open()));
    if (in_doubt || edge_.clock.now_ms() - asked_ms_ >= ask_every_ms) {
      ask();
    }
  });
}

void cdn_probe::ask() {
  const feed::match* match = match_ ? edge_.feed.find(*match_) : nullptr;
  if (connection_.busy() || match == nullptr || match->seals.empty() || match->info.ended_ms() != 0 ||
      !edge_.cdn.can_point_to(match->newest_seal())) {
    return;
  }
  // The last track is the smallest, as a rule.
  const model::seal& newest = match->newest_seal();
  auto track = static_cast<track_id>(std::max(newest.tracks_size() - 1, 0));
  for (; track > 0 && model::is_gap(newest, track); --track) {
  }
  if (!model::is_gap(newest, track)) {
    asked_ms_ = edge_.clock.now_ms();
    connection_.send({.verb = "HEAD",
                      .target = http::split_url(edge_.cdn.url_of(newest, track)).target,
                      .timeout_ms = timeout_ms},
                     std::bind_front(&cdn_probe::take, this));
  }
}

void cdn_probe::take(const http::client_response& response) {
  const bool worked = response.status == 200;
  left_open_ = connection_.is_open();
  failures_ = worked ? 0 : failures_ + 1;
  if (failures_ == failures_to_believe) {
    log::warn("the CDN is failing, so joins go by the link alone",
              {{"status", response.status}, {"cause", response.error}});
  } else if (worked && !working_) {
    log::info("the CDN works", {});
  }
  working_ = worked || (working_ && failures_ < failures_to_believe);
  failing_.Set(failures_ >= failures_to_believe ? 1 : 0);
  edge_.cdn.set_working(working_);
}

}  // namespace touchline::edge
