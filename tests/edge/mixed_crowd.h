// Live and stock players on the real feed, at five edges whose links each carry 46 viewers of `full_bytes`.
#pragma once

#include <boost/endian/conversion.hpp>

#include "ads/breaks.h"
#include "edge/simulated_crowd.h"
#include "media/segment_template.h"
#include "support/ffmpeg.h"

namespace touchline::testing {

class mixed_crowd {
 public:
  static constexpr std::uint32_t sites = 5;
  static constexpr std::uint32_t fit_each = 46;
  static constexpr std::size_t full_bytes = 100'000;
  static constexpr double link_mbit_s = 20;

  explicit mixed_crowd(std::uint64_t seed)
      : crowd({.sites = sites,
               .segment_bytes = full_bytes,
               .seed = seed,
               .all_shards = true,
               .real_feed = true,
               .own_links = true}) {
    world.network.jitter_ms = 10;
    set_links(link_mbit_s, link_mbit_s);
    servers.in_each_seal.set_init_hash(servers.store(video_.init));
    set_segment_bytes(full_bytes);
    crowd.run_s(10);
  }

  void set_links(double mbit_s, double stated_mbit_s) {
    edge_costs costs = https_costs;
    costs.link_mbit_s = mbit_s;
    costs.stated_mbit_s = stated_mbit_s;
    servers.set_costs(costs);
  }
  void set_segment_bytes(std::size_t bytes) {
    std::string padding(bytes - video_.segments[0].size(), '\0');
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(padding.data()), padding.size());
    servers.set_video(padding.replace(4, 4, "free") + video_.segments[0]);
  }
  /// Half of them have stock players.
  void join(std::uint32_t people, millis span_ms) {
    crowd.join(people / 2, span_ms);
    crowd.join(people / 2, span_ms, player::player_kind::stock);
  }
  /// A house ad, which has about that many bytes in each segment.
  void add_ad(std::size_t bytes) {
    ads::clip clip;
    clip.set_init_hash(servers.in_each_seal.init_hash());
    clip.set_track_id(1);
    clip.set_frames_per_slot(2);
    std::string frame(bytes / 4, '\x0c');  // H.264's filler
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(frame.data()), frame.size() - 4);
    frame.insert(0, media::samples_of(video_.segments[0], 1).back());
    while (clip.samples_size() < 2 * ((2 * ad_segments) + 1)) {
      clip.add_samples(frame);
    }
    ads_.set_slots_per_segment(2);
    ads_.set_slot_s(1);
    model::creative& added = *ads_.add_creatives();
    added.set_name("house");
    added.set_slots(2 * ad_segments);
    added.add_init_hashes(clip.init_hash());
    added.add_page_hashes(servers.store(clip.SerializeAsString()));
    ads_.set_planned(true);
    ads_.add_plan()->set_name("house");
    ads_.mutable_plan(0)->set_weight(1);
    announce_ads();
  }
  void begin_break() {
    ads::begin_break(ads_,
                     {servers.published(), ad_segments * segment_period_ms, servers.edges[0].host.wall_ms()});
    *servers.in_each_seal.mutable_ad_break() = ads_.latest_break();
    announce_ads();
  }

 private:
  static constexpr int ad_segments = 4;

  static const hls_output& video() {
    static const hls_output encoded = encode_hls("-f lavfi -i color=s=64x64:r=2:d=2 -c:v libx264 -bf 0");
    return encoded;
  }
  void announce_ads() {
    servers.change_match(
        [this](model::match_info& info) { *info.mutable_choices()->mutable_advertising() = ads_; });
  }

  const hls_output& video_ = video();  // before the cluster seeds the names of scratch folders
  model::advertising ads_;

 public:
  simulated_crowd crowd;
  simulated_cluster& servers = crowd.servers;
  fake_world& world = servers.world;
};

}  // namespace touchline::testing
