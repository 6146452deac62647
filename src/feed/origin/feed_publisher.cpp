#include "feed/origin/feed_publisher.h"

#include <absl/container/btree_map.h>

#include "feed/map_shipping.h"
#include "feed/match_listing.h"
#include "feed/origin/origin_clock_sync.h"
#include "feed/relay/gossip_messages.h"
#include "feed/relay/last_seen_table.h"
#include "feed/subscriber_table.h"
#include "feed/update_builder.h"
#include "model/replay.h"
#include "model/tracks.h"
#include "util/metrics.h"

namespace touchline::feed {
namespace {

/// Changes that come close together share one extra heartbeat. It names every running match, so the more of
/// them there are, the longer it waits.
constexpr millis extra_beat_delay_ms = 5;
constexpr millis running_matches_a_ms = 4;
constexpr millis publisher_upkeep_ms = 1000;

wire::head head_of(const match_head& head) {
  wire::head at;
  at.set_match(head.info.id());
  at.set_first(head.first);
  at.set_next(head.next);
  at.set_init_revision(head.init_revision);
  at.set_catalogue_revision(head.info.choices().revision());
  at.set_timed_stretches(head.info.stretch_starts_ms_size());
  return at;
}

/// How many parts of that segment the head names.
int open_parts(const match_head& head, segment_number number) {
  return head.open && head.open->number() == number ? head.open->parts_size() : 0;
}

}  // namespace

class feed_publisher::state final : public update_source {
 public:
  state(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view, cluster::cluster_clock& time,
        source& feed)
      : clock_(clock), peers_(peers), view_(view), time_(time), source_(feed) {
    listen(peers_, [this](node_id from, wire::packet& packet) { receive(from, packet); });
    source_.watch([this](match_id id) {
      if (std::optional<match_head> head = source_.head(id)) {
        ship_change(std::move(*head));
      }
    });
    view_.watch([this] {
      send(peers_, subscribers_.wanting_updates(), maps_.packet_for(view_.map()));
      // Or their sites would hear of it before they had read it from etcd.
      updates_.send_map(other_origins(view_));
      beat_soon();
    });
    for (match_head& head : source_.heads()) {
      ship_change(std::move(head));
    }
    beats_.every(heartbeat_period_ms, [this] { beat(); });
    upkeep_.every(publisher_upkeep_ms, [this] {
      share_last_seen();
      fetch_offered_pages();
    });
  }

  [[nodiscard]] std::string clock_problem() const { return clock_sync_.problem(); }
  [[nodiscard]] millis origin_round_trip_ms() const { return clock_sync_.longest_round_trip_ms(); }
  [[nodiscard]] bool hears_unknown_edge() const {
    return std::ranges::any_of(unknown_.last_seen().nodes(), [this](node_id id) { return !view_.knows(id); });
  }
  gossip_inbox& reports() { return reports_; }
  void announce(cluster::topic about, std::string bytes) {
    broadcasts_.put(writer_.write(about, std::move(bytes)));
  }
  void report_to_origins(cluster::topic about, std::string bytes) {
    wire::packet packet;
    *packet.mutable_origin_report() = writer_.write(about, std::move(bytes));
    send(peers_, other_origins(view_), packet);
  }
  [[nodiscard]] std::optional<millis> last_heard_ms(node_id edge) const {
    return std::max(heard_here_.last_ms(edge), heard_elsewhere_.last_ms(edge));
  }

  [[nodiscard]] std::vector<std::pair<match_id, int>> matches() const override {
    std::vector<std::pair<match_id, int>> stages;
    for (const auto& [id, head] : heads_) {
      stages.emplace_back(id, listing_stage(head.info));
    }
    return stages;
  }

  [[nodiscard]] std::optional<wire::match_entry> entry(match_id match) const override {
    const auto found = heads_.find(match);
    if (found == heads_.end()) {
      return std::nullopt;
    }
    wire::match_entry entry;
    *entry.mutable_at() = head_of(found->second);
    *entry.mutable_info() = found->second.info;
    entry.set_init_hash(found->second.init_hash);
    return entry;
  }

  [[nodiscard]] std::optional<wire::shipped_seal> sealed(match_id match,
                                                         segment_number number) const override {
    const std::shared_ptr<const model::seal> found = source_.find(match, number);
    if (!found) {
      return std::nullopt;
    }
    wire::shipped_seal shipped;
    *shipped.mutable_sealed() = *found;
    return shipped;
  }

 private:
  void receive(node_id from, const wire::packet& packet) {
    if (!view_.knows(from)) {
      if (packet.has_up()) {
        unknown_.heard(from);
        take_reports(packet.up(), false);
      }
      return;
    }
    if (packet.has_up()) {
      hear(from, packet.up());
    } else if (packet.has_wanted()) {
      requests_.Increment();
      updates_.answer(from, packet.wanted());
    } else if (packet.has_news()) {
      take_map(view_, peers_, from, packet.news(), newer_map_in(packet.news(), view_));
    } else if (packet.has_heard()) {
      heard_elsewhere_.heard(from);
      heard_elsewhere_.merge(packet.heard());
    } else if (packet.has_origin_report()) {
      reports_.deliver(packet.origin_report());
    } else if (packet.has_clock_probe()) {
      clock_sync_.on_probe(from, packet.clock_probe());
    } else if (packet.has_clock_reading()) {
      clock_sync_.on_reading(from, packet.clock_reading());
    }
  }

  void hear(node_id from, const wire::pulse& pulse) {
    pulses_.Increment();
    clock_sync_.on_pulse(pulse);
    if (pulse.map_epoch() > view_.map().epoch()) {
      ask_for_map(from);
    }
    heard_here_.heard(from);
    heard_here_.merge(pulse.last_seen());
    if (subscribers_.admit(from, pulse)) {
      wire::packet packet = beat_packet();
      subscribers_.send_beat(from, packet, vouch(packet));
    }
    take_reports(pulse, true);
  }

  /// Witnesses are needed while etcd is down, when this origin may know only the edges of its settings.
  void take_reports(const wire::pulse& pulse, bool by_known_relay) {
    for (const wire::note& report : pulse.reports()) {
      if ((by_known_relay && view_.knows(report.from())) ||
          report.topic() == static_cast<std::uint32_t>(cluster::topic::witness)) {
        reports_.deliver(report);
      }
    }
  }

  /// Only etcd makes maps, so a newer one at an edge is either on its way here, or one that etcd has lost.
  void ask_for_map(node_id edge) {
    if (view_.map().epoch() > 0 && !map_request_.pending()) {
      wire::packet packet;
      packet.mutable_wanted()->set_map(true);
      send(peers_, std::span(&edge, 1), packet);
      map_request_.once(heartbeat_period_ms, [] {});
    }
  }

  void fetch_offered_pages() {
    if (const auto offer = view_.take_offer(); offer && !peers_.receiving(rpc::channel::feed_bulk)) {
      ask_for_pages(peers_, offer->by, offer->pages);
    }
  }

  void ship_change(match_head head) {
    const match_id id = head.info.id();
    listing_.add(head.info);
    const auto [place, added] = heads_.try_emplace(id);
    const match_head before = std::exchange(place->second, std::move(head));
    const match_head& now = place->second;
    if (added || now.init_revision != before.init_revision ||
        now.info.choices().revision() != before.info.choices().revision() ||
        now.info.stretch_starts_ms_size() != before.info.stretch_starts_ms_size() ||
        now.info.ended_ms() != before.info.ended_ms() || now.info.deleted() != before.info.deleted()) {
      updates_.send_match(subscribers_.wanting_updates(), id, now.next);
      beat_soon();
    }
    ship_segments(now, added ? now.next : before.next, before);
    for (int index = open_parts(before, now.next); index < open_parts(now, now.next); ++index) {
      updates_.send_part(subscribers_.wanting_updates(), *now.open, index);
    }
  }

  void ship_segments(const match_head& head, segment_number from, const match_head& before) {
    if (from >= head.next) {
      return;
    }
    beat_soon();
    note_base_size(head);
    // An origin that is catching up has nothing new to tell: sites that lack anything will ask.
    if (!(source_.current() || was_just_sealed(head.info.id(), from)) ||
        head.next - from > max_pushed_at_once) {
      return;
    }
    const std::vector<node_id> sites = subscribers_.wanting_updates();
    for (; from < head.next && !sites.empty(); ++from) {
      if (const int sent_parts = open_parts(before, from); sent_parts > 0) {
        updates_.send_last_parts(sites, head.info.id(), from, sent_parts);
      } else {
        updates_.send_segment(sites, head.info.id(), from);
      }
      shipped_.Increment(static_cast<double>(sites.size()));
    }
  }

  /// After an election, seals come sooner than the read that makes an origin current again.
  [[nodiscard]] bool was_just_sealed(match_id match, segment_number number) const {
    const std::shared_ptr<const model::seal> sealed = source_.find(match, number);
    const std::optional<millis> now_ms = time_.now_ms();
    return sealed && now_ms && *now_ms - sealed->sealed_ms() < segment_period_ms;
  }

  void note_base_size(const match_head& head) {
    if (const std::shared_ptr<const model::seal> newest = source_.find(head.info.id(), head.next - 1)) {
      std::vector<std::string> hashes = model::track_blobs(*newest);
      hashes.push_back(newest->base_hash());
      const auto total = std::make_shared<std::uint64_t>();
      for (const std::string& hash : hashes) {
        source_.read(hash, [this, total, id = head.info.id()](const shared_bytes& blob) {
          base_bytes_[id] = *total += blob ? blob->size() : 0;
        });
      }
    }
  }

  /// The time for which this origin vouches, if it can. The beat is told how old the grounds are.
  [[nodiscard]] std::optional<millis> vouch(wire::packet& beat) const {
    const millis now_ms = clock_.now_ms();  // read first, in case the process freezes in between
    beat.mutable_down()->set_confirmed_earlier_ms(now_ms - source_.confirmed_ms().value_or(now_ms));
    return source_.current() && view_.map().epoch() != 0 && time_.offset() ? std::optional(now_ms)
                                                                           : std::nullopt;
  }

  [[nodiscard]] wire::packet beat_packet() const {
    wire::packet packet;
    wire::position& held = *packet.mutable_down()->mutable_held();
    held.set_map_epoch(view_.map().epoch());
    listing_.describe(held);
    for (const auto& [id, head] : heads_) {
      if (model::is_replay_with_rights(head.info)) {
        *held.add_running() = head_of(head);
      }
      if (head.info.ended_ms() == 0) {
        *held.add_running() = head_of(head);
        const auto size = base_bytes_.find(id);
        held.set_base_bytes(std::max(held.base_bytes(), size == base_bytes_.end() ? 0 : size->second));
      }
    }
    return packet;
  }

  void beat() {
    subscribers_.prune();
    wire::packet packet = beat_packet();
    running_matches_ = packet.down().held().running_size();
    *packet.mutable_down()->mutable_broadcasts() = broadcasts_.take();
    const std::optional<millis> vouched = vouch(packet);
    const std::vector<node_id> relays = subscribers_.regular_subscribers();
    for (const node_id relay : relays) {
      subscribers_.send_beat(relay, packet, vouched);
    }
    relays_.Set(static_cast<double>(relays.size()));
  }

  void beat_soon() {
    if (!extra_beat_.pending()) {
      extra_beat_.once(std::max(extra_beat_delay_ms, running_matches_ / running_matches_a_ms),
                       [this] { beat(); });
    }
  }

  /// So that a machine which any origin can hear is dead to none.
  void share_last_seen() {
    wire::packet packet;
    *packet.mutable_heard() = heard_here_.last_seen();
    send(peers_, other_origins(view_), packet);
  }

  static constexpr segment_number max_pushed_at_once = 16;

  int running_matches_ = 0;  // in the last heartbeat
  util::scheduler& clock_;
  rpc::transport& peers_;
  cluster::map_view& view_;
  cluster::cluster_clock& time_;
  source& source_;
  origin_clock_sync clock_sync_{clock_, peers_, view_, time_};
  absl::btree_map<match_id, match_head> heads_;
  match_listing listing_;
  absl::btree_map<match_id, std::uint64_t> base_bytes_;  // of each match's newest
  subscriber_table subscribers_{clock_, peers_, view_, time_};
  update_builder updates_{peers_, view_, *this, std::bind_front(&source::read, &source_)};
  map_differ maps_{view_.map()};
  last_seen_table heard_here_{clock_};
  last_seen_table heard_elsewhere_{clock_};
  last_seen_table unknown_{clock_};
  gossip_writer writer_{clock_, view_.self()};
  gossip_outbox broadcasts_;
  gossip_inbox reports_{clock_};
  util::timer beats_{clock_};
  util::timer extra_beat_{clock_};
  util::timer upkeep_{clock_};
  util::timer map_request_{clock_};  // pending while an answer is awaited

  prometheus::Counter& shipped_ =
      util::counter("touchline_base_segments_shipped_total", "Base segments pushed to sites.");
  prometheus::Counter& pulses_ = util::counter("touchline_feed_pulses_total", "Pulses heard from relays.");
  prometheus::Counter& requests_ =
      util::counter("touchline_feed_requests_total", "Requests from relays that lacked part of the feed.");
  prometheus::Gauge& relays_ = util::gauge("touchline_feed_relays", "Relays that take heartbeats from here.");
};

feed_publisher::feed_publisher(const cluster::node_context& node, source& feed)
    : feed_publisher(node.loop, node.peers, node.view, node.time, feed) {}

feed_publisher::feed_publisher(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view,
                               cluster::cluster_clock& time, source& feed)
    : state_(std::make_unique<state>(clock, peers, view, time, feed)) {}

feed_publisher::~feed_publisher() = default;

void feed_publisher::on_report(cluster::topic about, cluster::gossip_handler handler) {
  state_->reports().on(about, std::move(handler));
}

void feed_publisher::announce(cluster::topic about, std::string bytes) {
  state_->announce(about, std::move(bytes));
}

void feed_publisher::report_to_origins(cluster::topic about, std::string bytes) {
  state_->report_to_origins(about, std::move(bytes));
}

std::optional<millis> feed_publisher::last_heard_ms(node_id edge) const {
  return state_->last_heard_ms(edge);
}

bool feed_publisher::hears_unknown_edge() const {
  return state_->hears_unknown_edge();
}

std::string feed_publisher::clock_problem() const {
  return state_->clock_problem();
}

millis feed_publisher::origin_round_trip_ms() const {
  return state_->origin_round_trip_ms();
}

}  // namespace touchline::feed
