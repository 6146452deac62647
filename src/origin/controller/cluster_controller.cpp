#include "origin/controller/cluster_controller.h"

#include <algorithm>
#include <ranges>

#include "cluster/map_check.h"
#include "cluster/saved_revocations.h"
#include "cluster/stored_map.h"
#include "origin/controller/origin_edits.h"
#include "origin/etcd/store_locator.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

constexpr millis step_period_ms = 500;
constexpr std::size_t max_requests = 256;
constexpr int pages_a_read = 8;
/// Longer than an etcd election. After a gap like this, the origin itself may be why machines seem silent.
constexpr millis max_observation_gap_ms = 3000;
/// Time for the edges to show a newer map than etcd's, so that nothing is built on the older one.
constexpr millis hearing_before_changes_ms = 1000;
/// How long a request waits for that.
constexpr millis max_early_wait_ms = 2500;

prometheus::Counter& changes_to(cluster::node_state state) {
  return util::counter("touchline_machine_changes_total", "Machines that entered each state.",
                       {{"state", cluster::node_state_Name(state)}});
}

void log_changes(const cluster::cluster_map& before, const cluster::cluster_map& after) {
  for (int id = 0; id < std::min(before.nodes_size(), after.nodes_size()); ++id) {
    if (const cluster::node_state now = after.nodes(id).state(); now != before.nodes(id).state()) {
      const std::string& state = cluster::node_state_Name(now);
      log::info("a machine changed state", {{"machine", after.nodes(id).name()}, {"state", state}});
      changes_to(now).Increment();
    }
  }
  util::gauge("touchline_map_epoch", "The newest cluster map here.").Set(static_cast<double>(after.epoch()));
}

bool could_undo(const cluster_controller::edit& change, cluster::cluster_map map) {
  const std::optional<map_refusal> following_nothing = change(map, 0);
  return following_nothing && following_nothing->overtaken;
}

map_refusal unusable_map() {
  return {503, "This origin cannot use the stored map, or cannot reach etcd. Use another."};
}

}  // namespace

cluster_controller::cluster_controller(util::scheduler& clock, etcd& store, cluster::map_view& view,
                                       silence_of silence_ms, reviser revise,
                                       std::function<bool()> hears_most_origins)
    : clock_(clock),
      store_(store),
      view_(view),
      silence_ms_(std::move(silence_ms)),
      revise_(std::move(revise)),
      hears_most_origins_(std::move(hears_most_origins)),
      roster_(view.map()) {
  for (const auto state : {cluster::active, cluster::draining, cluster::dead, cluster::removed}) {
    changes_to(state);
  }
  steps_.once(0, [this] { step(); });
}

void cluster_controller::submit(request wanted) {
  if (arrived_.size() + early_.size() + admitted_.size() >= max_requests) {
    wanted.done(map_refusal{503, "Too many changes are waiting. Try again in a moment."});
    return;
  }
  arrived_.push_back(std::move(wanted));
  step();
}

void cluster_controller::confirm(std::function<void(const std::optional<map_refusal>&)> done) {
  if (clock_.now_ms() - answered_ms_ > max_observation_gap_ms) {  // so that the caller goes elsewhere at once
    done(unusable_map());
    return;
  }
  store_.run({.reads = {{.first = map_key, .modified_after = stored_at_.value_or(0)}}, .logged = true},
             [this, alive = std::weak_ptr(alive_), done = std::move(done)](const outcome& result) {
               if (!alive.expired()) {
                 const bool read =
                     result.answered() && (result.reads.at(0).empty() || adopt(result.reads.at(0).front()));
                 done(read ? std::nullopt : std::optional(unusable_map()));
               }
             });
}

bool cluster_controller::may_govern() const {
  return stored_at_ &&
         (view_.map().epoch() == 0 || cluster::has_own_protocol(view_.map()) || hears_most_origins_());
}

void cluster_controller::step() {
  if (std::exchange(in_flight_, true)) {
    return;
  }
  const revision known = stored_at_.value_or(0);
  transaction work{.conditions = {{.key = map_key, .modified = known}},
                   .reads = {{.first = map_key, .modified_after = known}}};
  for (const std::vector<cluster::page_id> awaited = view_.awaited_pages();
       const cluster::page_id id : awaited | std::views::take(pages_a_read)) {
    work.reads.push_back({.first = page_key(id)});
  }
  const std::optional<cluster::page_id> page = may_govern() ? unstored_page() : std::nullopt;
  const bool proposes = may_govern() && !page;
  if (page) {
    work.puts.emplace_back(page_key(*page), *view_.pages().find(*page));
  } else if (proposes) {
    propose(work);
  }
  store_.run(work, [this, alive = std::weak_ptr(alive_), page, proposes,
                    arrived = std::exchange(arrived_, {})](const outcome& result) {
    if (alive.expired()) {
      return;
    }
    if (page && result.held) {
      stored_pages_.insert(*page);
    }
    conclude(result, proposes, arrived);
  });
}

std::optional<cluster::page_id> cluster_controller::unstored_page() const {
  for (const auto& [id, bytes] : view_.pages().held()) {
    if (!stored_pages_.contains(id)) {
      return id;
    }
  }
  return std::nullopt;
}

bool cluster_controller::page_is_due() const {
  return view_.map().revocations_size() >= cluster::min_page_entries;
}

void cluster_controller::propose(transaction& work) {
  cluster::cluster_map next = view_.map();
  cluster::set_own_protocol(next);
  cluster::take_pages(next, view_.pages());
  if (roster_) {
    drop_new_origins(*roster_, next);
    cluster::readdress(next, *roster_);
    if (const std::optional<map_refusal> refusal = extend(next, *roster_)) {
      log::error("the settings file does not match the cluster", {{"cause", refusal->detail}});
    }
  }
  const millis watched = watched_ms();
  if (!heard_edges_ && watched >= hearing_before_changes_ms) {
    heard_edges_ = true;
    admitted_ = std::exchange(early_, {});
  }
  for (admitted& each : admitted_) {
    each.refusal = !each.wanted.follows && could_undo(each.wanted.change, next)
                       ? map_refusal{307, ""}
                       : each.wanted.change(next, each.follows);
  }
  cluster::await_added_nodes(next, view_.map().nodes_size());
  update_liveness(next, silence_ms_, watched);
  const bool edited = stored_at_ == 0 || stored_epoch_ < next.epoch() ||
                      next.SerializeAsString() != view_.map().SerializeAsString();
  next.set_epoch(next.epoch() + 1);
  const bool may_plan = next.shards().empty() || watched >= hearing_before_changes_ms;
  const bool revised = may_plan && revise_(next);
  if (page_is_due()) {
    std::string page = cluster::move_to_page(next, view_.map());
    const cluster::page_id id = cluster::id_of_page(page);
    work.puts.emplace_back(page_key(id), std::move(page));
  }
  if (edited || revised || work.writes()) {
    work.puts.emplace_back(map_key, next.SerializeAsString());
  }
}

// Silence counts only while this origin has been awake, in touch with etcd, and hearing of some machine.
millis cluster_controller::watched_ms() {
  const millis now_ms = clock_.now_ms();
  bool hears_any = false;
  for (node_id id = 0; view_.knows(id) && !hears_any; ++id) {
    hears_any = view_.node(id).role() == cluster::edge &&
                silence_ms_(id).value_or(max_observation_gap_ms) < max_observation_gap_ms;
  }
  if (!hears_any || now_ms - answered_ms_ > max_observation_gap_ms) {
    watching_since_ms_ = now_ms;
  }
  return now_ms - watching_since_ms_;
}

void cluster_controller::conclude(const outcome& result, bool proposed, std::vector<request> arrived_before) {
  const std::size_t pages_before = view_.pages().held().size();
  if (result.answered()) {
    watched_ms();
    answered_ms_ = clock_.now_ms();
    take_stored(result);
  } else {
    finish(map_refusal{503,
                       "etcd did not answer, so the change may or may not have been made. "
                       "Repeat it at another origin."});
  }
  if (result.held && proposed) {
    roster_.reset();
    finish(std::nullopt);
  }
  refuse_overdue();
  for (request& wanted : arrived_before) {
    result.answered() && stored_at_ ? admit(std::move(wanted)) : wanted.done(unusable_map());
  }
  in_flight_ = false;
  const bool hurry = !arrived_.empty() || view_.pages().held().size() > pages_before ||
                     (result.answered() && may_govern() && (!proposed || !admitted_.empty()));
  steps_.once(hurry ? 0 : step_period_ms, [this] { step(); });
}

void cluster_controller::admit(request wanted) {
  const std::uint64_t epoch = view_.map().epoch();
  const std::uint64_t follows = wanted.follows.value_or(epoch);
  if (!wanted.still_wanted()) {
    wanted.done(map_refusal{503, "The request waited too long here, and was dropped. Repeat it."});
  } else if (follows > epoch) {
    wanted.done(map_refusal{409, "The cluster has had no such epoch. Take it from GET /v1/cluster."});
  } else {
    (heard_edges_ ? admitted_ : early_).push_back({std::move(wanted), follows, clock_.now_ms()});
  }
}

void cluster_controller::refuse_overdue() {
  while (!early_.empty() && clock_.now_ms() - early_.front().since_ms >= max_early_wait_ms) {
    const request overdue = std::move(early_.front().wanted);
    early_.erase(early_.begin());
    overdue.done(
        map_refusal{503,
                    "This origin has not heard the edges since it started, and they may hold a newer "
                    "map. Start them, and repeat the change."});
  }
}

void cluster_controller::take_stored(const outcome& result) {
  for (const key_value& page : result.reads | std::views::drop(1) | std::views::join) {
    view_.add_page(share(page.value));
  }
  if (result.reads.at(0).empty()) {
    stored_at_ = result.held ? stored_at_.value_or(0) : 0;
    return;
  }
  if (const key_value& stored = result.reads.at(0).front(); adopt(stored)) {
    stored_at_ = stored.modified;
  } else {
    stored_at_.reset();
    finish(unusable_map());
  }
}

bool cluster_controller::adopt(const key_value& stored) {
  cluster::cluster_map map;
  const std::string fault = cluster::parse_stored(stored.value, map)
                                ? cluster::why_unusable(map, view_)
                                : "it is corrupt, or needs a later release";
  if (!fault.empty()) {
    log::error("the map in etcd cannot be used", {{"cause", fault}});
    return false;
  }
  stored_epoch_ = map.epoch();
  stored_pages_.insert(map.revocation_pages().begin(), map.revocation_pages().end());
  log_changes(view_.map(), map);
  view_.adopt(std::move(map));
  return view_.map().epoch() >= stored_epoch_;  // or it waits for pages
}

void cluster_controller::finish(const std::optional<map_refusal>& failure) {
  for (const admitted& finished : std::exchange(admitted_, {})) {
    finished.wanted.done(failure ? failure : finished.refusal);
  }
}

}  // namespace touchline::origin
