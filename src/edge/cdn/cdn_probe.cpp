#include "edge/cdn/cdn_probe.h"

#include "edge/cdn/shared_object.h"
#include "io/tls.h"
#include "model/tracks.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis ask_every_ms = 200;
/// While no match is live, only replays' viewers rely on the answer.
constexpr millis ask_when_idle_every_ms = 2000;
constexpr millis idle_after_ms = 60'000;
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

cdn_probe::cdn_probe(io::loop& loop, feed::follower& feed, const cluster::cluster_clock& time, cdn_signer cdn,
                     const std::string& ca_file, std::function<void(bool)> on_change)
    : loop_(loop),
      feed_(feed),
      time_(time),
      cdn_(std::move(cdn)),
      on_change_(std::move(on_change)),
      connection_(loop, cdn_.settings().url, options_for(ca_file)),
      timer_(loop),
      failing_(util::gauge("touchline_cdn_failing",
                           "1 while that CDN does not give this edge the segments that it asks for.",
                           {{"cdn", cdn_.settings().url}})) {
  feed_.watch([this](const feed::match& match) {
    if (!match.seals.empty() && match.info.replay_of() == 0 &&
        sealed_ms_.insert_or_assign(match.info.id(), match.newest_seal().sealed_ms()).second) {
      ask();
    }
  });
  timer_.every(look_every_ms, [this] {
    const bool in_doubt = working_ && (failures_ > 0 || (left_open_ && !connection_.is_open()));
    if (in_doubt || loop_.now_ms() >= next_ask_ms_) {
      ask();
    }
  });
}

const feed::match* cdn_probe::match_to_ask_for() {
  std::erase_if(sealed_ms_, [this](const auto& each) {
    const feed::match* match = feed_.find(each.first);
    return match == nullptr || match->seals.empty() || match->info.deleted();
  });
  const auto newest = std::ranges::max_element(sealed_ms_, {}, [](const auto& each) { return each.second; });
  return newest == sealed_ms_.end() ? nullptr : feed_.find(newest->first);
}

void cdn_probe::ask() {
  const std::optional<millis> now_ms = time_.now_ms();
  const feed::match* match = now_ms && !connection_.busy() ? match_to_ask_for() : nullptr;
  if (match == nullptr) {
    return;
  }
  // The last track is the smallest, as a rule.
  const model::seal& newest = match->newest_seal();
  auto track = static_cast<track_id>(std::max(newest.tracks_size() - 1, 0));
  for (; track > 0 && model::is_gap(newest, track); --track) {
  }
  next_ask_ms_ =
      loop_.now_ms() + (*now_ms - newest.sealed_ms() > idle_after_ms ? ask_when_idle_every_ms : ask_every_ms);
  if (!model::is_gap(newest, track)) {
    const std::string path = shared_object::of(newest, {match->info.id(), newest.number(), track}).path();
    connection_.send({.verb = "HEAD",
                      .target = http::split_url(cdn_.url_of(path, *now_ms)).target,
                      .timeout_ms = timeout_ms},
                     std::bind_front(&cdn_probe::take, this));
  }
}

void cdn_probe::take(const http::client_response& response) {
  // An edge says 410 of a match that has closed, so that too has passed the CDN's check and the edge's.
  const bool worked = response.status == 200 || response.status == 410;
  const std::string& url = cdn_.settings().url;
  left_open_ = connection_.is_open();
  failures_ = worked ? 0 : failures_ + 1;
  if (failures_ == failures_to_believe) {
    log::warn("the CDN is failing, so nobody more is sent there",
              {{"cdn", url}, {"status", response.status}, {"cause", response.error}});
  } else if (worked && !working_) {
    log::info("the CDN works", {{"cdn", url}});
  }
  failing_.Set(failures_ >= failures_to_believe ? 1 : 0);
  if (const bool working = worked || (working_ && failures_ < failures_to_believe);
      std::exchange(working_, working) != working) {
    on_change_(working);
  }
}

}  // namespace touchline::edge
