#include "placement/placement_search.h"

#include <cmath>

#include "placement/placement.pb.h"
#include "util/bytes.h"
#include "util/metrics.h"

namespace touchline::placement {
namespace {

constexpr std::size_t most_searches = 16'384;
constexpr int most_sites_asked = 16;
/// Doubting goes no further than this, so that refusals do not connect every machine to every site.
constexpr int most_sites_doubted = 8;
constexpr millis mate_patience_ms = 80;
constexpr millis gate_patience_ms = 120;  // on top of the round trip
constexpr millis search_deadline_ms = 1500;

void write(const session_id& session, wire::session& out) {
  out.set_shard(session.shard);
  out.set_random_high(session.random_high);
  out.set_random_low(session.random_low);
}

session_id read(const wire::session& told) {
  return {told.shard(), told.random_high(), told.random_low()};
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
}

admission_request read(const wire::ask& told) {
  return {.session = {read(told.moving()), told.match(), told.nearest_site(),
                      combination::unpack(told.first_choice())},
          .choice = combination::unpack(told.choice()),
          .joining = !told.has_moving(),
          .key = told.key()};
}

}  // namespace

placement_search::placement_search(util::scheduler& clock, rpc::transport& peers,
                                   const cluster::map_view& map, viewer_host& machine,
                                   admission_controller& door, load_table& hints)
    : clock_(clock),
      peers_(peers),
      map_(map),
      machine_(machine),
      door_(door),
      hints_(hints),
      chooser_(clock, peers, map, hints),
      next_id_(util::random_u64()) {  // so that an answer from before a restart matches nothing
  peers.listen_for<wire::envelope>(
      rpc::channel::placement,
      [this](node_id from, const wire::envelope& message) { receive(from, message); });
}

void placement_search::find(const admission_request& viewer, plan passes, const scope& where, on_found done) {
  if (searches_.size() >= most_searches) {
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
  active.deadline_ms = clock_.now_ms() + search_deadline_ms;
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
    if (const auto session = door_.admit(active.viewer, active.passes.front().wanted)) {
      active.viewer.session.session = *session;
      finish(id, placed{active.viewer.session, *peer});
      return;
    }
  }
  if (active.unanswered == 0) {
    finish(id, std::nullopt);
    return;
  }
  active.patience.once(std::max<millis>(0, active.deadline_ms - clock_.now_ms()),
                       [this, id] { finish(id, std::nullopt); });
}

std::optional<node_id> placement_search::next_candidate(search& active) {
  while (!active.passes.empty()) {
    const pass current = active.passes.front();
    // Out of hops or of time, a search still looks in its own site, which costs next to nothing.
    if (current.own_site_only ||
        active.sites_asked >= (current.doubts_hints ? most_sites_doubted : most_sites_asked) ||
        clock_.now_ms() >= active.deadline_ms) {
      active.left.only_site = active.whole.only_site.value_or(map_.own_site());
    }
    if (const auto peer = chooser_.next(active.viewer, current, active.left)) {
      return peer;
    }
    active.passes.erase(active.passes.begin());
    active.left = active.whole;
  }
  return std::nullopt;
}

void placement_search::ask(std::uint64_t id, search& active, node_id peer) {
  static auto& asks =
      util::counter("touchline_placement_asks_total", "Requests to another machine for a place.");
  asks.Increment();
  wire::envelope message;
  write(active.viewer, *message.mutable_ask());
  message.mutable_ask()->set_search(id);
  message.mutable_ask()->set_need(static_cast<std::uint32_t>(active.passes.front().wanted));
  peers_.send_message(peer, rpc::channel::placement, message);
  hints_.expect_one(peer);

  millis patience_ms = mate_patience_ms;
  if (!is_mate(peer)) {
    ++active.sites_asked;
    patience_ms = gate_patience_ms +
                  std::lround(cluster::round_trip_ms(map_.map(), map_.own_site(), map_.node(peer).site()));
  }
  ++active.unanswered;
  active.awaited = peer;
  active.patience.once(patience_ms, [this, id, peer] {
    chooser_.overdue(peer);
    advance(id);
  });
}

void placement_search::finish(std::uint64_t id, std::optional<placed> result) {
  const on_found done = std::move(searches_.at(id).done);
  searches_.erase(id);
  done(result);
}

void placement_search::receive(node_id from, const wire::envelope& message) {
  if (!map_.knows(from)) {
    return;
  }
  chooser_.heard_from(from);
  if (message.has_load()) {
    hints_.told_by(from, from_wire(message.load()));
  }
  if (message.has_ask()) {
    asked(from, message.ask());
  } else if (message.has_answer()) {
    answered(from, message.answer());
  } else if (message.has_release()) {
    machine_.release(read(message.release()));
  } else if (message.has_left()) {
    machine_.vacate(read(message.left()));
  } else if (message.wants_load()) {
    wire::envelope only_load;
    reply(from, only_load);
  }
}

void placement_search::asked(node_id from, const wire::ask& request) {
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
  if (!is_mate(from)) {
    plan passes{{wanted}};
    if (wanted == need::any_seat) {
      passes.push_back({wanted, true});
    }
    find(viewer, std::move(passes), {.only_site = map_.own_site()}, answer);
  } else if (const auto session = door_.admit(viewer, wanted)) {
    viewer.session.session = *session;
    answer(placed{viewer.session, map_.self()});
  } else {
    answer(std::nullopt);
  }
}

void placement_search::answered(node_id from, const wire::answer& reply) {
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
  *message.mutable_load() = to_wire(is_mate(to) ? door_.own_load() : hints_.of_own_site());
  peers_.send_message(to, rpc::channel::placement, message);
}

}  // namespace touchline::placement
