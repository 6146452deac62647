#include "placement/placement_search.h"

#include <cmath>

#include "model/tunables.h"
#include "placement/placement.pb.h"
#include "util/bytes.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr std::size_t max_searches = 16'384;
constexpr int max_sites_tried = 16;
/// Doubting goes no further than this, so that refusals do not connect every machine to every site.
constexpr int max_sites_doubted = 8;

void write(const session_id& session, wire::session& out) {
  out.set_shard(session.shard);
  out.set_join_epoch(session.join_epoch);
  out.set_random(session.random);
}

session_id read(const wire::session& message) {
  return {message.shard(), message.join_epoch(), message.random()};
}

void write(const admission_request& viewer, wire::ask& out) {
  if (!viewer.joining) {
    write(viewer.session.session, *out.mutable_moving());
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
  return {.session = {read(message.moving()), message.match(), message.nearest_site(),
                      combination::unpack(message.first_choice())},
          .choice = combination::unpack(message.choice()),
          .joining = !message.has_moving(),
          .key = message.key(),
          .avoids = message.has_avoids() ? std::optional(message.avoids()) : std::nullopt,
          .avoids_impaired = message.avoids_impaired()};
}

}  // namespace

placement_search::placement_search(util::scheduler& clock, rpc::transport& peers,
                                   const cluster::map_view& map, cluster::peer_health& health,
                                   viewer_host& machine, admission_controller& admission, load_table& loads)
    : clock_(clock),
      peers_(peers),
      map_(map),
      health_(health),
      machine_(machine),
      admission_(admission),
      loads_(loads),
      picker_(clock, peers, map, health, loads),
      next_id_(util::random_u64()) {  // so that an answer from before a restart matches nothing
  peers.listen_for<wire::envelope>(
      rpc::channel::placement,
      [this](node_id from, const wire::envelope& message) { receive(from, message); });
}

void placement_search::find(const admission_request& viewer, plan passes, const scope& where, on_found done) {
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
  active.done = std::move(done);
  active.deadline_ms = clock_.now_ms() + tune::search_deadline_ms();
  advance(id);
}

void placement_search::release(const session_id& session, node_id at) {
  wire::envelope message;
  write(session, *message.mutable_release());
  peers_.send_message(at, rpc::channel::placement, message);
}

void placement_search::tell_left(const session_id& session, node_id at) {
  wire::envelope message;
  write(session, *message.mutable_left());
  peers_.send_message(at, rpc::channel::placement, message);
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
  while (!active.passes.empty()) {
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
  requests_.Increment();
  wire::envelope message;
  write(active.viewer, *message.mutable_ask());
  message.mutable_ask()->set_search(id);
  message.mutable_ask()->set_need(static_cast<std::uint32_t>(active.passes.front().wanted));
  peers_.send_message(peer, rpc::channel::placement, message);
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
    health_.missed(peer);
    advance(id);
  });
}

void placement_search::finish(std::uint64_t id, std::optional<placed> result) {
  const on_found done = std::move(searches_.at(id).done);
  searches_.erase(id);
  done(std::move(result));
}

void placement_search::receive(node_id from, const wire::envelope& message) {
  if (!map_.knows(from)) {
    return;
  }
  health_.heard(from);
  if (message.has_load()) {
    loads_.reported_by(from, from_wire(message.load()));
  }
  if (message.has_ask()) {
    on_request(from, message.ask());
  } else if (message.has_answer()) {
    on_answer(from, message.answer());
  } else if (message.has_release()) {
    machine_.release(read(message.release()));
  } else if (message.has_left()) {
    machine_.vacate(read(message.left()));
  } else if (message.wants_load()) {
    wire::envelope only_load;
    reply(from, only_load);
  }
}

void placement_search::on_request(node_id from, const wire::ask& request) {
  const auto wanted = static_cast<need>(std::min<std::size_t>(request.need(), need_count - 1));
  admission_request viewer = read(request);
  auto answer = [this, from, id = request.search()](std::optional<placed> result) {
    wire::envelope message;
    message.mutable_answer()->set_search(id);
    if (result) {
      write(result->session.session, *message.mutable_answer()->mutable_granted());
      message.mutable_answer()->set_machine(result->machine);
    }
    reply(from, message);
  };
  if (!is_site_peer(from)) {
    plan passes{{.wanted = wanted, .accepts_impaired = !viewer.avoids_impaired}};
    if (wanted == need::any_slot) {
      passes.push_back({.wanted = wanted, .doubts_hints = true, .accepts_impaired = !viewer.avoids_impaired});
    }
    find(viewer, std::move(passes), {.only_site = map_.own_site()}, answer);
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
    session.session = read(reply.granted());
    finish(reply.search(), placed{session, reply.machine()});
    return;
  }
  if (reply.has_granted() && map_.knows(reply.machine())) {
    release(read(reply.granted()), reply.machine());
  }
  if (found != searches_.end()) {
    --found->second.unanswered;
    if (found->second.awaited.value_or(from) == from) {
      advance(reply.search());
    }
  }
}

void placement_search::reply(node_id to, wire::envelope& message) {
  *message.mutable_load() = to_wire(is_site_peer(to) ? admission_.own_load() : loads_.of_own_site());
  peers_.send_message(to, rpc::channel::placement, message);
}

}  // namespace touchline::placement
