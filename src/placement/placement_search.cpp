#include "placement/placement_search.h"

#include <cmath>

#include "model/tunables.h"
#include "placement/old_places.h"
#include "util/bytes.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr std::size_t max_searches = 16'384;
constexpr int max_sites_tried = 16;
constexpr int max_sites_doubted = 8;
/// The budget saves up for this long, which lets a lost machine's viewers be spread over a site at once.
constexpr double ask_savings_s = 2.5;
/// A network of 1,000 edges takes 60,000 joins a second within this.
constexpr double join_asks_per_s = 64;

void write(const admission_request& viewer, wire::ask& out) {
  if (!viewer.joining) {
    write_session(viewer.session.session, *out.mutable_moving());
  }
  out.set_match(viewer.session.match);
  out.set_nearest_site(viewer.session.nearest_site);
  out.set_first_choice(viewer.session.first_choice.packed());
  out.set_choice(viewer.choice.packed());
  out.set_key(viewer.key);
  out.set_avoids_impaired(viewer.avoids_impaired);
  if (viewer.avoids) {
    out.set_avoids(*viewer.avoids);
  }
}

admission_request read(const wire::ask& message) {
  return {.session = {read_session(message.moving()), message.match(), message.nearest_site(),
                      combination::unpack(message.first_choice())},
          .choice = combination::unpack(message.choice()),
          .joining = !message.has_moving(),
          .key = message.key(),
          .avoids = message.has_avoids() ? std::optional(message.avoids()) : std::nullopt,
          .avoids_impaired = message.avoids_impaired()};
}

need need_numbered(std::uint32_t number) {
  return static_cast<need>(std::min<std::size_t>(number, need_count - 1));
}

}  // namespace

placement_search::placement_search(util::scheduler& clock, rpc::transport& peers, courier& post,
                                   const cluster::map_view& map, cluster::peer_health& health,
                                   viewer_host& machine, admission_controller& admission, load_table& loads)
    : clock_(clock),
      post_(post),
      map_(map),
      health_(health),
      machine_(machine),
      admission_(admission),
      loads_(loads),
      picker_(clock, peers, post, map, health, loads),
      next_id_(util::random_u64()),  // so that an answer from before a restart matches nothing
      budget_(tune::asks_per_s(), tune::asks_per_s() * ask_savings_s, clock.now_ms()),
      join_budget_(join_asks_per_s, join_asks_per_s * ask_savings_s, clock.now_ms()) {}

void placement_search::find(const admission_request& viewer, plan passes, const scope& where, charged cost,
                            on_found done) {
  if (searches_.size() >= max_searches) {
    done(std::nullopt);
    return;
  }
  const std::uint64_t id = next_id_++;
  search& active = searches_.try_emplace(id, clock_).first->second;
  active.viewer = viewer;
  active.passes = std::move(passes);
  active.left = where;
  active.whole = where;
  active.cost = cost;
  active.done = std::move(done);
  active.deadline_ms = clock_.now_ms() + tune::search_deadline_ms();
  advance(id);
}

bool placement_search::panicking() const {
  return health_.panicking() || loads_.most_links_seem_full();
}

bool placement_search::can_afford_ask() const {
  return budget_.available(clock_.now_ms()) > 0 || paid_departure_ == post_.departures();
}

void placement_search::advance(std::uint64_t id) {
  search& active = searches_.at(id);
  active.awaited.reset();
  while (const auto peer = next_candidate(active)) {
    if (*peer != map_.self()) {
      ask(id, active, *peer);
      return;
    }
    if (const auto session = admission_.admit(active.viewer, active.passes.front().wanted)) {
      active.viewer.session.session = *session;
      finish(id, placed{active.viewer.session, *peer});
      return;
    }
  }
  if (active.unanswered == 0) {
    finish(id, std::nullopt);
    return;
  }
  active.timeout.once(std::max<millis>(0, active.deadline_ms - clock_.now_ms()),
                      [this, id] { finish(id, std::nullopt); });
}

std::optional<node_id> placement_search::next_candidate(search& active) {
  const bool may_ask = active.cost == charged::none ||
                       (!health_.panicking() &&
                        ((active.cost == charged::if_in_vain && active.asks == 0) || can_afford_ask()));
  while (!active.passes.empty()) {
    active.left.only_self = !may_ask;
    active.left.needs_hint = active.cost == charged::all;
    const pass current = active.passes.front();
    active.viewer.avoids_impaired =
        !current.accepts_impaired && machine_.needs_painter(active.viewer.session.match);
    // Out of hops or of time, a search still looks in its own site, which costs next to nothing.
    if (current.own_site_only ||
        active.sites_tried >= (current.doubts_hints ? max_sites_doubted : max_sites_tried) ||
        clock_.now_ms() >= active.deadline_ms) {
      active.left.only_site = active.whole.only_site.value_or(map_.own_site());
    }
    if (const auto peer = picker_.next(active.viewer, current, active.left)) {
      return peer;
    }
    active.passes.erase(active.passes.begin());
    active.left = active.whole;
  }
  return std::nullopt;
}

void placement_search::ask(std::uint64_t id, search& active, node_id peer) {
  wire::parcel& parcel = post_.parcel_for(peer);
  if (parcel.asks().empty()) {
    requests_.Increment();
    if (active.cost == charged::all) {
      budget_.spend(clock_.now_ms());
      paid_departure_ = post_.departures();
    } else if (active.viewer.joining && can_afford_to_choose()) {
      join_budget_.spend(clock_.now_ms());
    }
  }
  ++active.asks;
  wire::ask& request = *parcel.add_asks();
  write(active.viewer, request);
  request.set_search(id);
  request.set_need(static_cast<std::uint32_t>(active.passes.front().wanted));
  loads_.expect_one(peer);

  millis timeout_ms = tune::search_hedge_ms();
  if (!is_site_peer(peer)) {
    ++active.sites_tried;
    timeout_ms += (timeout_ms / 2) +
                  std::lround(cluster::round_trip_ms(map_.map(), map_.own_site(), map_.node(peer).site()));
  }
  ++active.unanswered;
  active.awaited = peer;
  active.timeout.once(timeout_ms, [this, id, peer] {
    picker_.note_silence(peer);
    advance(id);
  });
}

void placement_search::finish(std::uint64_t id, std::optional<placed> result) {
  search& ended = searches_.at(id);
  if (!result && ended.cost == charged::if_in_vain) {
    // With no debt, or a crowd that is turned away together would put off every move.
    const millis now_ms = clock_.now_ms();
    budget_.add(-static_cast<double>(std::min(ended.asks, budget_.available(now_ms))), now_ms);
  }
  const on_found done = std::move(ended.done);
  searches_.erase(id);
  done(std::move(result));
}

void placement_search::receive(const wire::parcel& parcel, node_id via) {
  if (parcel.has_load()) {
    picker_.note_answer(parcel.from());
    loads_.reported_by(parcel.from(), from_wire(parcel.load()));
  }
  for (const wire::ask& request : parcel.asks()) {
    on_request(parcel.from(), via, request);
  }
  for (const wire::answer& reply : parcel.answers()) {
    on_answer(parcel.from(), reply);
  }
  if (parcel.wants_load()) {
    reply_to(parcel.from(), via);
  }
}

void placement_search::on_request(node_id from, node_id via, const wire::ask& request) {
  const need wanted = need_numbered(request.need());
  admission_request viewer = read(request);
  auto answer = [this, from, via, wanted, id = request.search()](std::optional<placed> result) {
    wire::answer& reply = *reply_to(from, via).add_answers();
    reply.set_search(id);
    reply.set_need(static_cast<std::uint32_t>(wanted));
    if (result) {
      write_session(result->session.session, *reply.mutable_granted());
      reply.set_machine(result->machine);
    }
  };
  if (!is_site_peer(from)) {
    plan passes{{.wanted = wanted, .accepts_impaired = !viewer.avoids_impaired}};
    if (wanted == need::any_slot) {
      passes.push_back({.wanted = wanted, .doubts_hints = true, .accepts_impaired = !viewer.avoids_impaired});
    }
    find(viewer, std::move(passes), {.only_site = map_.own_site()}, charged::if_in_vain, answer);
  } else if (const auto session = admission_.admit(viewer, wanted)) {
    viewer.session.session = *session;
    answer(placed{viewer.session, map_.self()});
  } else {
    answer(std::nullopt);
  }
}

void placement_search::on_answer(node_id from, const wire::answer& reply) {
  const auto found = searches_.find(reply.search());
  if (reply.has_granted() && found != searches_.end() && map_.knows(reply.machine())) {
    session_claims session = found->second.viewer.session;
    session.session = read_session(reply.granted());
    finish(reply.search(), placed{session, reply.machine()});
    return;
  }
  if (reply.has_granted() && map_.knows(reply.machine())) {
    *post_.parcel_for(reply.machine()).add_released() = reply.granted();
  }
  if (found != searches_.end()) {
    if (!found->second.viewer.joining) {
      picker_.note_refusal(from, need_numbered(reply.need()));
    }
    --found->second.unanswered;
    if (found->second.awaited.value_or(from) == from) {
      advance(reply.search());
    }
  }
}

wire::parcel& placement_search::reply_to(node_id from, node_id via) {
  wire::parcel& parcel = post_.parcel_for(from, via);
  *parcel.mutable_load() = to_wire(is_site_peer(from) ? admission_.own_load() : loads_.of_own_site());
  return parcel;
}

}  // namespace touchline::placement
