// One viewer in a match with ad breaks, on simulated edges with the real replicas.
#pragma once

#include <gtest/gtest.h>

#include "ads/breaks.h"
#include "ads/plan.h"
#include "edge/routes/subtitle_routes.h"
#include "edge/simulated_cluster.h"
#include "edge/simulated_network.h"
#include "media/segment_template.h"
#include "sessions/client/batches.h"
#include "support/ffmpeg.h"
#include "support/recorded_reply.h"

namespace touchline::testing {

constexpr node_id ad_edges = 6;
constexpr int ad_segments = 8;
/// By then a delivery has been stored, and its beacons sent.
constexpr millis storing_ms = 11'000;

/// Its second segment is one frame, in the middle of a second.
inline const hls_output& ad_video() {
  static const hls_output encoded =
      encode_hls_every(2.5, "-f lavfi -i color=s=64x64:r=2:d=3 -c:v libx264 -bf 0");
  return encoded;
}

/// Each of its three creatives fills a break. The ad server names "a" and "b" in turn.
class match_with_ads {
 public:
  explicit match_with_ads(std::uint64_t seed, std::optional<node_id> without_creatives = std::nullopt,
                          bool has_cdn = false)
      : cluster({.sites = ad_edges, .seed = seed, .video_by_cdn = has_cdn}) {
    all_.set_slots_per_segment(2);
    all_.set_slot_s(1);
    for (const char* name : {"a", "b", "house"}) {
      model::creative& added = *all_.add_creatives();
      added.set_name(name);
      added.set_slots(2 * ad_segments);
      added.add_init_hashes("init");
      added.add_page_hashes("page");
    }
    all_.set_planned(true);
    all_.add_plan()->set_name("house");
    all_.mutable_plan(0)->set_weight(1);
    all_.mutable_server()->set_url("http://ads/vast");
    all_.mutable_server()->add_hosts("ads");
    all_.mutable_server()->set_requests_per_s(100);
    for (simulated_edge& edge : cluster.edges) {
      equip(edge, edge.view.self() != without_creatives);
    }
    announce();
    join();
    next = cluster.published();
  }

  void join(segment_number first_receipt = 0, millis then_ms = 5000) {
    cluster.edges[0].core.context().placement.join(
        simulated_cluster::match, nth(joins_++), [=, this](const auto& place) {
          session_claims joined = place.value().session;
          joined.first_receipt = first_receipt;
          token_ = cluster.edges[0].core.context().signer.token_for(joined);
        });
    cluster.world.run_for(then_ms);
  }

  [[nodiscard]] session_claims session() const {
    return cluster.edges[0].core.context().signer.read_token(token_).value();
  }

  void begin_break() {
    next = cluster.published();
    ads::begin_break(all_, {next, ad_segments * segment_period_ms, cluster.edges[0].host.wall_ms()});
    announce();
  }

  void end_break() {
    ASSERT_TRUE(ads::end_break(all_, cluster.published()));
    announce();
  }

  void put_plan(std::string_view plan) {
    model::catalogue choices;
    *choices.mutable_advertising() = all_;
    ASSERT_EQ(ads::put_plan(choices, plan), "");
    all_ = choices.advertising();
    announce();
  }

  void set_slots(creative_id creative, std::uint32_t slots) {
    all_.mutable_creatives(creative)->set_slots(slots);
  }
  [[nodiscard]] const model::advertising& advertising() const { return all_; }

  void replace_creative(const std::string& name, const std::string& page_hash = "page") {
    const creative_id old = ads::find_creative(all_, name).value();
    all_.mutable_creatives()->Add(model::creative(all_.creatives(old)));
    all_.mutable_creatives()->rbegin()->set_page_hashes(0, page_hash);
    ads::withdraw(all_, old);
    announce();
  }

  /// As an edge of 0.6.0 left it with every replica: under a date, and with its beacons in it.
  void store_old_decision(creative_id creative, const std::string& beacon, std::uint32_t break_number = 1) {
    ads::decided_ads listed;
    listed.add_ads()->set_creative(creative);
    listed.mutable_ads(0)->add_beacons()->set_url(beacon);
    const session_id session = cluster.edges[0].core.context().signer.read_token(token_).value().session;
    const millis now_ms = cluster.edges[0].host.wall_ms();
    sessions::wire::envelope sent;
    sessions::wire::request& request = *sent.add_requests();
    request.set_shard(session.shard);
    *request.mutable_entry() = cluster.edges[0].view.map().shards(static_cast<int>(session.shard));
    *request.mutable_merge() = sessions::batch_of(
        simulated_cluster::match, session,
        {.control =
             sessions::control_ref({.ads = {now_ms, break_number, now_ms, listed.SerializeAsString()}})});
    for (const node_id replica : request.entry().replicas()) {
      cluster.edges[0].host.send_message(replica, rpc::channel::sessions, sent);
    }
    cluster.world.run_for(segment_period_ms);
  }

  [[nodiscard]] std::uint64_t bytes_between_edges() const {
    std::uint64_t sum = 0;
    for (const simulated_edge& edge : cluster.edges) {
      sum += edge.host.bytes_sent;
    }
    return sum;
  }

  void separate_the_sound() {
    for (simulated_edge& edge : cluster.edges) {
      for (const model::track_kind kind : {model::video_track, model::audio_track}) {
        model::track& added = *edge.feed.in_each_seal.add_tracks();
        added.set_kind(kind);
        added.mutable_media()->set_init_hash("init");
        added.mutable_media()->add_hashes("media");
      }
    }
  }

  /// Of the next segment.
  simulated_connection::answer get_track(track_id track, country_code country = {}, bool head_only = false,
                                         node_id edge = 0) {
    simulated_edge& at = cluster.edges[edge];
    simulated_connection& line = connections_.emplace_back();
    const session_claims session = this->session();
    at.core.segments().get({{.head_only = head_only, .query = "hops=2"},
                            line.open(at, at.host.now_ms()),
                            session,
                            at.feed.match(session.match),
                            track,
                            country},
                           next);
    cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
    return line.last.value();
  }

  std::string get_subtitles(node_id at, segment_number number) {
    simulated_edge& edge = cluster.edges[at];
    recorded_reply reply;
    const session_claims session = this->session();
    edge::serve_subtitles(edge.core.context(), edge.core.segments(),
                          {{}, {reply, 0}, session, edge.feed.match(session.match)}, 0, number,
                          edge::subtitle_format::text);
    cluster.world.run_until([&] { return reply.status != 0; }, 10'000);
    return reply.body;
  }

  /// Nobody waits for the answer.
  simulated_connection& hedge(node_id at) {
    simulated_connection& line = connections_.emplace_back();
    line.get(cluster.world, cluster.edges[at], token_, next, "hops=2");
    return line;
  }

  void split_segments_in_two() {
    for (simulated_edge& edge : cluster.edges) {
      edge.feed.in_each_seal.add_parts()->set_size(ad_video().segments[0].size());
      edge.feed.in_each_seal.add_parts()->set_size(ad_video().segments[1].size());
      edge.feed.blobs = [others = edge.feed.blobs](std::string_view hash) {
        return hash.empty() ? share(ad_video().segments[0] + ad_video().segments[1]) : others(hash);
      };
    }
  }

  void begin_break_in_two_parts() {
    split_segments_in_two();
    watch(0);
    begin_break();
  }

  simulated_connection::answer get(node_id at, segment_number number, const std::string& query,
                                   int hops = 2) {
    simulated_connection& line = connections_.emplace_back();
    line.reports_delivery = true;
    line.get(cluster.world, cluster.edges[at], token_, number, fmt::format("hops={}&{}", hops, query));
    cluster.world.run_until([&] { return line.last.has_value(); }, 10'000);
    return line.last.value();
  }

  /// The ad in the next segment, or nothing for the match.
  std::string watch(node_id at) { return ad_in(get(at, next++, "").viewer_box); }

  /// Until the edge of the join has forgotten the viewer.
  void settle_at(node_id at) {
    for (int index = 0; index < 25; ++index) {
      watch(at);
    }
  }

  static std::string ad_in(const std::string& box) {
    constexpr std::string_view key = R"("ads":[")";
    const std::size_t found = box.find(key);
    const std::string rest = found == std::string::npos ? "" : box.substr(found + key.size());
    return rest.substr(0, rest.find('"'));
  }

  const hls_output& encoded = ad_video();  // before the cluster seeds the names of scratch folders
  simulated_cluster cluster;
  segment_number next = 0;
  millis server_takes_ms = 50;
  int refusals = 0;               // that the server has yet to give
  std::size_t padding_bytes = 0;  // of each beacon
  int answers = 0;
  std::string vast;  // in place of the usual answer
  std::vector<std::string> tracked{"complete"};
  std::vector<std::string> beacons;
  std::function<void(node_id)> before_answer = [](node_id /*asker*/) {};

 private:
  void equip(simulated_edge& edge, bool has_creatives) {
    ads::clip clip;
    clip.set_init_hash("init");
    clip.set_track_id(1);
    clip.set_frames_per_slot(2);
    while (clip.samples_size() < 2 * ((2 * ad_segments) + 1)) {
      clip.add_samples(std::string(media::samples_of(ad_video().segments[0], 1).front()));
    }
    edge.feed.base = has_creatives ? share(clip.SerializeAsString()) : nullptr;  // all that is fetched
    edge.feed.blobs = [](std::string_view hash) {
      return share(std::string(hash == "init" ? ad_video().init : ad_video().segments[0]));
    };
    edge.feed.in_each_seal.set_init_hash("init");
    edge.core.segments().decisions().reach_servers_by(
        [this, &edge](const std::string& url, auto&, const ads::web_callback& done) {
          edge.host.after(server_takes_ms, [this, &edge, url, done] { done(serve(edge.view.self(), url)); });
        },
        [](const http::request& request) { return request.peer; });
  }

  ads::web_answer serve(node_id asker, const std::string& url) {
    if (!url.ends_with("/vast")) {
      beacons.push_back(url.substr(0, url.find('?')));
      return {204};
    }
    if (refusals-- > 0) {
      return {503};
    }
    before_answer(asker);
    if (!vast.empty()) {
      return {200, vast};
    }
    const char* name = ++answers % 2 == 1 ? "a" : "b";
    std::string trackers;
    for (const std::string& event : tracked) {
      trackers += fmt::format(R"(<Tracking event="{}">{}/{}{}?{}</Tracking>)", event, url, name,
                              tracked.size() > 1 ? "/" + event : "", std::string(padding_bytes, 'x'));
    }
    return {200, fmt::format(R"(<VAST><Ad id="{}"><InLine><Creatives><Creative><Linear><TrackingEvents>{})"
                             "</TrackingEvents></Linear></Creative></Creatives></InLine></Ad></VAST>",
                             name, trackers)};
  }

  void announce() {
    for (simulated_edge& edge : cluster.edges) {
      *edge.feed.match(simulated_cluster::match).info.mutable_choices()->mutable_advertising() = all_;
      *edge.feed.in_each_seal.mutable_ad_break() = all_.latest_break();
    }
  }

  model::advertising all_;
  int joins_ = 0;
  std::string token_;
  std::deque<simulated_connection> connections_;
};

}  // namespace touchline::testing
