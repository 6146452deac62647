#include "sessions/simulated_viewers.h"

#include <fmt/format.h>

#include <cstdlib>
#include <numeric>

namespace touchline::testing {
namespace {

constexpr millis step_ms = 200;
constexpr match_id match_count = 2;
/// The lease's own length, which is stricter than the promise of 4 s.
constexpr millis stale_after_ms = 3000;
constexpr millis max_lag_ms = 5000;
constexpr millis first_lease_ms = 400;

}  // namespace

simulated_viewers::simulated_viewers(sim_cluster& cluster, std::size_t viewers)
    : cluster_(cluster), wanted_viewers_(viewers) {
  step();
  publish_segment();
}

void simulated_viewers::step() {
  fake_world& world = cluster_.world;
  world.at(now_ms() + step_ms, [this] { step(); });
  std::erase_if(attachments_,
                [&](const attachment& held) { return cluster_[held.machine].life != held.life; });
  for (const attachment& held : attachments_) {
    if (cluster_.running(held.machine)) {
      check_lease(held);
    }
  }
  for (viewer& each : viewers_) {
    if (const auto machine = world.chance(0.15) ? any_running_edge() : std::nullopt) {
      act(each, *machine);
    }
  }
  if (watching_ && viewers_.size() < wanted_viewers_ && any_running_edge()) {
    join(viewers_.emplace_back());
  }
  read_totals(static_cast<node_id>(world.between(0, cluster_.map().nodes_size() - 1)));
}

void simulated_viewers::publish_segment() {
  if (!watching_) {
    return;
  }
  fake_world& world = cluster_.world;
  world.at(now_ms() + segment_period_ms + world.between(-30, 30), [this] { publish_segment(); });
  ++segment_;
  for (const attachment& held : attachments_) {
    if (cluster_[held.machine].life == held.life && cluster_.running(held.machine)) {
      serve(held);
    }
  }
}

void simulated_viewers::join(viewer& joining) {
  fake_world& world = cluster_.world;
  const auto shard = static_cast<shard_id>(world.between(0, std::min(cluster_.map().shards_size(), 4) - 1));
  joining.session = {.session = {shard, static_cast<std::uint32_t>(world.random()), world.random()},
                     .match = static_cast<match_id>(world.between(1, match_count)),
                     .first_choice = new_choice()};
  const node_id home = cluster_.map().shards(static_cast<int>(shard)).home();
  if (cluster_.running(home)) {
    attach(joining, home, true);
  }
}

void simulated_viewers::attach(viewer& moving, node_id machine, bool just_joined) {
  const sessions::lease_id lease =
      cluster_[machine].owner_of(moving.session.session).attach(moving.session, just_joined);
  attachments_.push_back({&moving, machine, cluster_[machine].life, lease, now_ms()});
}

void simulated_viewers::check_leases(node_id machine) {
  for (const attachment& held : attachments_) {
    if (held.machine == machine && cluster_[machine].life == held.life) {
      check_lease(held);
    }
  }
}

std::optional<sessions::preferences> simulated_viewers::check_lease(const attachment& held) {
  const auto leased = store_of(held).leased(held.lease, cluster_.world[held.machine].now_ms());
  if (leased) {
    checker.preferences_seen(held.of->session, *leased, now_ms() - stale_after_ms, "a lease");
  } else if (now_ms() - held.since_ms > first_lease_ms && must_be_healthy(held.machine)) {
    checker.report_violation(fmt::format("machine {} had no lease at {}", held.machine, now_ms()));
  }
  return leased;
}

void simulated_viewers::serve(const attachment& held) {
  sessions::loop_sessions& edge = store_of(held);
  viewer& served = *held.of;
  std::vector<segment_number> confirmed;
  edge.take_confirmed(held.lease, confirmed);
  for (const segment_number segment : confirmed) {
    checker.ack_confirmed(served.session, segment, std::nullopt, now_ms());
  }
  if (const auto leased = check_lease(held)) {
    const impression receipt{segment_, leased->choice.sponsor, leased->version};
    served.unconfirmed.push_back(receipt);
    checker.ack_sent(served.session, receipt);
    edge.acknowledge(held.lease, receipt);
  }
}

void simulated_viewers::act(viewer& acting, node_id machine) {
  const millis roll = cluster_.world.between(0, 9);
  if (!watching_ || roll == 0) {
    post_acks(acting, machine);
  } else if (roll <= 4) {
    change(acting, machine);
  } else if (roll <= 8) {
    read(acting, machine, [] {});
  } else {
    const auto is_theirs = [&](const attachment& held) { return held.of == &acting; };
    const auto oldest = std::ranges::find_if(attachments_, is_theirs);
    if (std::ranges::count_if(attachments_, is_theirs) > 1 && cluster_.running(oldest->machine)) {
      store_of(*oldest).detach(oldest->lease);
      attachments_.erase(oldest);
    }
    attach(acting, machine, false);
  }
}

/// Two of a viewer's devices number their attempts, and a third does not. Some requests run seconds late.
void simulated_viewers::change(viewer& changing, node_id machine) {
  fake_world& world = cluster_.world;
  sessions::change_request request{.choice = new_choice(), .arrived_ms = world[machine].now_ms()};
  if (const auto device = static_cast<std::uint64_t>(world.between(0, 2)); device != 0) {
    request.attempt = {device, ++changing.attempts};
  }
  checker.change_sent(changing.session, request.choice, request.attempt, now_ms());
  if (!request.attempt) {
    checker.change_over(changing.session, request.choice, now_ms() + sessions::unnumbered_write_deadline_ms);
  }
  if (!world.chance(0.25)) {
    deliver_change(changing, machine, request, now_ms());
    return;
  }
  world[machine].after(world.between(0, 8000),
                       [this, &changing, machine, request, sent_ms = now_ms()]() mutable {
                         if (request.attempt) {  // it waited in a proxy, where the edge cannot see
                           request.arrived_ms = cluster_.world[machine].now_ms();
                         }
                         deliver_change(changing, machine, request, sent_ms);
                       });
}

void simulated_viewers::deliver_change(const viewer& changing, node_id machine,
                                       const sessions::change_request& request, millis sent_ms) {
  const auto done = [this, &changing, choice = request.choice,
                     sent_ms](const sessions::preferences_result& result) {
    checker.change_over(changing.session, choice, now_ms());
    if (result.status == sessions::outcome::confirmed) {
      checker.change_confirmed(changing.session, result.chosen, sent_ms, now_ms());
    }
  };
  any_loop(machine).change(changing.session, request, done);
}

void simulated_viewers::post_acks(viewer& acking, node_id machine) {
  const std::vector<impression> receipts = acking.unconfirmed;
  any_loop(machine).record(
      acking.session, receipts, [this, &acking, receipts](const sessions::receipts_result& posted) {
        const bool confirmed = posted.status == sessions::outcome::confirmed;
        for (const impression& receipt : confirmed ? receipts : std::vector<impression>{}) {
          checker.ack_confirmed(acking.session, receipt.segment, receipt.version, now_ms());
          std::erase_if(acking.unconfirmed, [&](const impression& each) {
            return each.segment == receipt.segment && each.version == receipt.version;
          });
        }
      });
}

void simulated_viewers::read(const viewer& of, node_id machine, const std::function<void()>& on_success) {
  any_loop(machine).read(of.session, [this, &of, on_success, since_ms = now_ms()](const auto& seen) {
    if (seen.status == sessions::outcome::confirmed) {
      checker.preferences_seen(of.session, seen.chosen, since_ms, "a read");
      on_success();
    }
  });
  cluster_[machine].accounts().runs_of(of.session.match, {}, of.session.session,
                                       [this, &of, on_success, since_ms = now_ms()](const auto& runs) {
                                         if (runs) {
                                           checker.runs_seen(of.session, *runs, since_ms);
                                           on_success();
                                         }
                                       });
}

void simulated_viewers::read_totals(node_id machine) {
  if (!cluster_.running(machine)) {
    return;
  }
  const auto match = static_cast<match_id>(cluster_.world.between(1, match_count));
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the simulation has one thread.
  static const bool allows_loss = std::getenv("TOUCHLINE_ALLOW_REPORTED_LOSS") != nullptr;
  if (!allows_loss && (cluster_.map().losses_size() > 0 || cluster_.map().emptied_epochs_size() > 0)) {
    checker.report_violation("the origins reported a loss, though no more disks were lost than is allowed");
  }
  const auto totals = cluster_[machine].accounts().totals_of(match);
  const millis as_of_ms = totals ? totals->complete_as_of_ms - true_wall_offset_ms : 0;
  if (now_ms() - as_of_ms > max_lag_ms && must_be_healthy(machine)) {
    checker.report_violation(
        fmt::format("totals at node {} were {} ms old at {}", machine, now_ms() - as_of_ms, now_ms()));
  }
  if (!totals) {
    return;
  }
  checker.totals_seen(match, totals->by_sponsor, as_of_ms);
  const auto total = std::accumulate(totals->by_sponsor.begin(), totals->by_sponsor.end(), std::uint64_t{0});
  if (total < std::exchange(last_totals_[{machine, cluster_[machine].life, match}], total)) {
    checker.report_violation(fmt::format("the total at node {} fell at {}", machine, now_ms()));
  }
}

bool simulated_viewers::all_confirmed() const {
  return std::ranges::all_of(viewers_, [](const viewer& each) { return each.unconfirmed.empty(); });
}

bool simulated_viewers::totals_exact() {
  for (match_id match = 1; match <= match_count; ++match) {
    const std::vector<std::uint64_t> expected = checker.exact_totals(match);
    for (node_id id = 0; id < static_cast<node_id>(cluster_.map().nodes_size()); ++id) {
      auto totals =
          cluster_.running(id) ? cluster_[id].accounts().totals_of(match) : sessions::totals{expected};
      if (!totals) {
        return false;
      }
      totals->by_sponsor.resize(sim_sponsors);
      if (totals->by_sponsor != expected) {
        return false;
      }
    }
  }
  return true;
}

std::shared_ptr<std::size_t> simulated_viewers::read_everything() {
  auto outstanding = std::make_shared<std::size_t>(2 * viewers_.size());
  for (const viewer& each : viewers_) {
    read(each, any_running_edge().value(), [outstanding] { --*outstanding; });
  }
  return outstanding;
}

sessions::loop_sessions& simulated_viewers::any_loop(node_id machine) {
  const auto& loops = cluster_[machine].loops;
  return *loops[cluster_.world.between(0, std::ssize(loops) - 1)];
}

std::optional<node_id> simulated_viewers::any_running_edge() {
  std::vector<node_id> running = cluster_.edges();
  std::erase_if(running, [this](node_id id) { return !cluster_.running(id); });
  if (running.empty()) {
    return std::nullopt;
  }
  return running[cluster_.world.between(0, std::ssize(running) - 1)];
}

/// Each is unique, so that a version with two choices shows.
combination simulated_viewers::new_choice() {
  ++choices_made_;
  return {choices_made_, 0, static_cast<std::uint16_t>(cluster_.world.between(0, sim_sponsors - 1))};
}

}  // namespace touchline::testing
