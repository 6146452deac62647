#include "placement/load_table.h"

#include <algorithm>
#include <utility>

#include "model/tunables.h"
#include "placement/placement.pb.h"

namespace touchline::placement {
namespace {

constexpr millis round_ms = 200;
constexpr std::uint64_t rounds_per_report = 2;
constexpr std::uint64_t rounds_per_repeat = 5;
constexpr int reporters_per_site = 2;
/// Fewer may be the fallbacks of one lost site, and truly have too many viewers.
constexpr std::size_t min_full_sites_for_panic = 4;

constexpr millis hint_life_ms = 2500;
constexpr millis broadcast_life_ms = 1500;
// Each can be this old on arrival, so it must not replace a later answer.
constexpr millis note_age_ms = 400;
constexpr millis broadcast_age_ms = 1000;

std::optional<load> parse_load(std::string_view bytes) {
  wire::load message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  return from_wire(message);
}

/// A bottleneck that many machines share soon fills several of their links. But among hundreds, some host is
/// always stalling, and its link seems full too.
bool may_share_a_bottleneck(const load& group) {
  constexpr std::uint32_t machines_per_witness = 8;
  return group.full_links * machines_per_witness >= group.machines;
}

}  // namespace

load_table::load_table(util::scheduler& clock, const cluster::map_view& map, cluster::gossip& notes,
                       admission_controller& admission)
    : clock_(clock), map_(map), notes_(notes), admission_(admission), publisher_(clock) {
  notes.on_site_message(cluster::topic::placement, [this](node_id from, std::string_view bytes) {
    const auto message = parse_load(bytes);
    hint& peer = site_peers_[from];
    // In a surge the note would undo what later answers have said, and the peer would be overfilled.
    if (message && (message->viewers >= peer.known.viewers || !within(peer.answered_ms, note_age_ms))) {
      peer.known = *message;
    }
  });
  notes.on_broadcast(cluster::topic::placement,
                     [this](node_id, std::string_view bytes) { read_broadcast(bytes); });
  publisher_.every(round_ms, [this] { publish(); });
}

load load_table::of_peer(node_id peer) const {
  if (peer == map_.self()) {
    return admission_.own_load();
  }
  const auto found = site_peers_.find(peer);
  const bool usable =
      found != site_peers_.end() && map_.node(peer).state() == cluster::active && notes_.alive(peer);
  return usable ? found->second.known : load{};
}

load load_table::of_own_site() const {
  load sum;
  for (const node_id peer : map_.machines_of(map_.own_site())) {
    sum += of_peer(peer);
  }
  return sum;
}

load load_table::of_network() const {
  load sum = of_own_site();
  for (const auto& [site, about] : sites_) {
    if (site != map_.own_site() && within(about.heard_ms, hint_life_ms)) {
      sum += about.known;
    }
  }
  return sum;
}

bool load_table::own_site_is_late() const {
  int late_less_on_time = 0;
  for (const node_id peer : map_.machines_of(map_.own_site())) {
    const load hint = of_peer(peer);
    late_less_on_time += (hint.full_by_lateness() ? 1 : 0) - (hint.room_for(need::on_time) > 0 ? 1 : 0);
  }
  return late_less_on_time > 0;
}

std::optional<load> load_table::of_site(site_id site) const {
  const hint* about = fresh_hint(site);
  return about != nullptr ? std::optional(about->known) : std::nullopt;
}

bool load_table::site_is_late(site_id site) const {
  const hint* about = fresh_hint(site);
  return about != nullptr && about->known.full_by_lateness();
}

bool load_table::site_is_impaired(site_id site) const {
  if (site == map_.own_site()) {
    return of_own_site().wholly_impaired();
  }
  const hint* about = fresh_hint(site);
  return about != nullptr && about->known.wholly_impaired();
}

bool load_table::may_have_room(need wanted) const {
  for (site_id site = 0; site < static_cast<site_id>(map_.map().sites_size()); ++site) {
    if (site == map_.own_site() ? of_own_site().room_for(wanted) > 0 : site_may_have_room(site, wanted)) {
      return true;
    }
  }
  return false;
}

bool load_table::most_links_seem_full() const {
  const auto seems_full = [](const load& site) {
    return 2 * site.full_links > site.machines && site.room_for(need::reserve) == 0;
  };
  const std::size_t full = std::ranges::count_if(sites_, [&](const auto& each) {
    return within(each.second.heard_ms, hint_life_ms) && seems_full(each.second.known);
  });
  return full >= min_full_sites_for_panic && std::cmp_greater(2 * full, map_.map().sites_size());
}

bool load_table::hears_origins() const {
  return within(broadcast_ms_, broadcast_life_ms);
}

void load_table::reported_by(node_id peer, const load& message) {
  const site_id site = map_.node(peer).site();
  hint& about = site == map_.own_site() ? site_peers_[peer] : sites_[site];
  about.known = message;
  about.heard_ms = about.answered_ms = clock_.now_ms();
}

void load_table::expect_one(node_id peer) {
  const site_id site = map_.node(peer).site();
  (site == map_.own_site() ? site_peers_[peer] : sites_[site]).known.expect_one();
}

void load_table::publish() {
  const load own = admission_.own_load();
  if (own != published_ || rounds_ % rounds_per_repeat == 0) {
    published_ = own;
    notes_.tell_site(cluster::topic::placement, to_wire(own).SerializeAsString());
  }
  if (rounds_ % rounds_per_report == 0 && reports_for_site()) {
    notes_.tell_origins(cluster::topic::placement, to_wire(of_own_site()).SerializeAsString());
  }
  note_who_serves();
  pass_on_link_room(own);
  pass_on_network_room();
  if (rounds_ % rounds_per_repeat == 0) {
    pass_on_link_rates();
  }
  ++rounds_;
}

void load_table::pass_on_network_room() {
  const auto edges = std::ranges::count_if(map_.map().nodes(), [](const cluster::node_entry& node) {
    return node.role() == cluster::edge && node.state() != cluster::removed && !node.unstarted();
  });
  admission_.set_network(of_network(), admission_.own_load(), edges);
}

void load_table::pass_on_link_rates() {
  link_rates_.resize(map_.map().nodes_size());
  for (site_id site = 0; site < static_cast<site_id>(map_.map().sites_size()); ++site) {
    const load whole = of_site(site).value_or(load{});
    for (const node_id machine : map_.machines_of(site)) {
      if (const load known = site == map_.own_site() ? of_peer(machine) : whole; known.machines > 0) {
        link_rates_[machine] = static_cast<double>(known.link_mbit_s) / known.machines;
      }
    }
  }
  admission_.set_link_rates(link_rates_);
}

void load_table::pass_on_link_room(const load& own) {
  const load here = of_own_site();
  const bool all_count = may_share_a_bottleneck(of_network());
  std::int64_t room = all_count || may_share_a_bottleneck(here) ? here.link_room - own.link_room : 0;
  std::uint32_t on_full_links = room < 0 ? here.viewers - std::min(own.viewers, here.viewers) : 0;
  for (const auto& [site, about] : sites_) {
    if (all_count && site != map_.own_site() && within(about.heard_ms, hint_life_ms)) {
      room += about.known.link_room;
      on_full_links += about.known.link_room < 0 ? about.known.viewers : 0;
    }
  }
  admission_.set_others_link_room(room, on_full_links);
}

bool load_table::reports_for_site() const {
  // A machine that has just started has not heard from its site peers yet, and would report them gone.
  if (rounds_ <= rounds_per_repeat) {
    return false;
  }
  const auto ahead = std::ranges::count_if(map_.machines_of(map_.own_site()), [this](node_id peer) {
    return peer < map_.self() && of_peer(peer).machines > 0;
  });
  return ahead < reporters_per_site;
}

void load_table::read_broadcast(std::string_view bytes) {
  wire::broadcast broadcast;
  if (!broadcast.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  broadcast_ms_ = clock_.now_ms();
  for (const wire::site_load& entry : broadcast.sites()) {
    hint& about = sites_[entry.site()];
    if (!within(about.answered_ms, broadcast_age_ms)) {
      about.known = from_wire(entry.load());
      about.heard_ms = broadcast_ms_;
    }
  }
  pass_on_network_room();
}

void load_table::note_who_serves() {
  const auto note = [now_ms = clock_.now_ms()](hint& about, bool serves) {
    about.serving_since_ms = serves ? std::optional(about.serving_since_ms.value_or(now_ms)) : std::nullopt;
  };
  for (auto& [site, about] : sites_) {
    note(about, within(about.heard_ms, hint_life_ms) && about.known.machines > 0);
  }
  for (auto& [peer, about] : site_peers_) {
    note(about, map_.knows(peer) && of_peer(peer).machines > 0);
  }
}

bool load_table::is_steady(const hints& all, std::uint32_t id) const {
  const auto found = all.find(id);
  return found != all.end() && found->second.serving_since_ms &&
         !within(found->second.serving_since_ms, tune::dwell_ms() / 2);
}

bool load_table::within(std::optional<millis> then_ms, millis span_ms) const {
  return then_ms && clock_.now_ms() - *then_ms < span_ms;
}

const load_table::hint* load_table::fresh_hint(site_id site) const {
  const auto found = sites_.find(site);
  return found != sites_.end() && within(found->second.heard_ms, hint_life_ms) ? &found->second : nullptr;
}

}  // namespace touchline::placement
