#include "render/peer_health.h"

#include <algorithm>
#include <numeric>

#include "render/render.pb.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::render {
namespace {

constexpr millis announce_every_ms = 2000;
constexpr millis silent_for_ms = 2500;
// A maker that keeps being slow is passed over for twice as long each time.
constexpr millis first_slow_for_ms = 2500;
constexpr millis longest_slow_for_ms = 20'000;
// If more than one maker in this many seems slow, the cause is common to them, and covering only adds work.
constexpr std::size_t makers_to_one_slow = 10;
constexpr std::uint32_t most_threads = 256;

}  // namespace

peer_health::peer_health(util::scheduler& clock, rpc::transport& peers, cluster::map_view& view,
                         cluster::gossip& gossip, std::uint32_t threads)
    : clock_(clock), peers_(peers), view_(view), gossip_(gossip), threads_(threads), announce_(clock) {
  make_deck();
  view_.watch([this] { make_deck(); });
  gossip_.on_site_note(cluster::topic::assembly, [this](node_id from, std::string_view bytes) {
    wire::site_note note;
    if (note.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
        std::exchange(opinions_[from].threads, note.threads()) != note.threads()) {
      make_deck();
    }
  });
  announce_.every(announce_every_ms, [this] {
    wire::site_note note;
    note.set_threads(threads_);
    gossip_.tell_site(cluster::topic::assembly, note.SerializeAsString());
  });
}

void peer_health::make_deck() {
  const auto threads_of = [this](node_id machine) {
    const std::uint32_t said = opinions_[machine].threads;
    return std::clamp(said != 0 ? said : threads_, 1U, most_threads);
  };
  std::vector<node_id> machines = view_.machines_of(view_.own_site());
  if (std::ranges::find(machines, view_.self()) == machines.end()) {
    machines.push_back(view_.self());  // removed from the map, but still running
  }
  std::uint32_t share = 0;
  for (const node_id machine : machines) {
    share = std::gcd(share, threads_of(machine));
  }
  deck_.clear();
  for (const node_id machine : machines) {
    deck_.insert(deck_.end(), threads_of(machine) / std::max(share, 1U), machine);
  }
}

node_id peer_health::choose(combination choice, const model::catalogue& choices) const {
  return maker_of(choice, choices, deck_, [this](node_id machine) { return usable(machine); });
}

bool peer_health::usable(node_id machine) const {
  if (machine == view_.self()) {
    return !shunned();
  }
  const auto known = opinions_.find(machine);
  return known != opinions_.end() && view_.node(machine).state() != cluster::draining &&
         gossip_.alive(machine) && !peers_.unreachable(machine) &&
         std::max(known->second.silent_until_ms, known->second.slow_until_ms) <= clock_.now_ms();
}

void peer_health::heard(node_id machine) {
  opinion& of = opinions_[machine];
  of.heard_ms = clock_.now_ms();
  of.silent_until_ms = 0;
}

millis peer_health::heard_ms(node_id machine) const {
  const auto known = opinions_.find(machine);
  return known == opinions_.end() ? 0 : known->second.heard_ms;
}

void peer_health::found_silent(node_id machine) {
  pass_over(machine, opinions_[machine].silent_until_ms, silent_for_ms, "silent");
}

void peer_health::found_slow(node_id machine) {
  const millis now_ms = clock_.now_ms();
  opinion& of = opinions_[machine];
  const auto slow = std::ranges::count_if(
      opinions_, [now_ms](const auto& each) { return each.second.slow_until_ms > now_ms; });
  if (of.slow_until_ms > now_ms || std::cmp_greater(slow, opinions_.size() / makers_to_one_slow)) {
    return;
  }
  const bool again = now_ms - of.slow_until_ms < 2 * segment_period_ms;
  of.slow_for_ms = again ? std::min(2 * of.slow_for_ms, longest_slow_for_ms) : first_slow_for_ms;
  pass_over(machine, of.slow_until_ms, of.slow_for_ms, "slow");
  wire::control message;
  message.mutable_too_slow()->set_for_ms(of.slow_for_ms);
  peers_.send_message(machine, rpc::channel::assembly, message);
}

void peer_health::take_complaint(node_id from, millis for_ms) {
  opinions_[from].shuns_us_until_ms = clock_.now_ms() + std::min(for_ms, longest_slow_for_ms);
}

bool peer_health::shunned() const {
  const auto shunning = std::ranges::count_if(opinions_, [this](const auto& each) {
    return each.second.shuns_us_until_ms > clock_.now_ms() && each.first != view_.self() &&
           usable(each.first);
  });
  return shunning > 0 && std::cmp_greater_equal(2 * shunning + 1, view_.machines_of(view_.own_site()).size());
}

void peer_health::pass_over(node_id machine, millis& until_ms, millis for_ms, const char* why) {
  if (until_ms <= clock_.now_ms()) {
    log::warn("covering for a maker", {{"maker", view_.node(machine).name()}, {"why", why}});
    util::counter("touchline_makers_covered_total",
                  "Times that a site-mate's composites were ordered elsewhere.", {{"why", why}})
        .Increment();
  }
  until_ms = clock_.now_ms() + for_ms;
}

}  // namespace touchline::render
