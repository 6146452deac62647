// Viewers of simulated_sites who follow the player rules: they retry a refused join when told to, follow
// redirects, and on an error or on silence drop the connection and ask the next URL. A machine that is too
// slow is silence to them, so overload can spread from machine to machine, as it does in life.
#pragma once

#include <deque>

#include "model/types.h"
#include "support/simulated_sites.h"

namespace touchline::testing {

class simulated_audience {
 public:
  /// `wait` reaches 100 ms past the time that a segment is due, and a player gives up 500 ms after that.
  static constexpr millis timeout_ms = 600;
  static constexpr millis on_time_ms = 300;

  struct viewer {
    std::size_t number = 0;
    session_claims session;
    std::vector<node_id> urls;
    node_id at = 0;
    std::uint8_t url = 0;
    std::uint8_t failures = 0;  // in a row
    std::uint8_t moves = 0;
    bool watching = true;
    bool retrying = false;
    bool stock_player = false;
    bool hurt = false;
    millis due_ms = 0;         // of the oldest segment that it lacks
    millis detour_ms = 0;      // spent on redirects while it waited for that segment
    millis displaced_ms = -1;  // when a fault at its own machine last hit it
  };

  struct counts {
    std::uint64_t joins_refused = 0;
    std::uint64_t due = 0;
    std::uint64_t late = 0;  // or never delivered; displaced viewers apart
    std::uint64_t timeouts_at_healthy_machines = 0;
    std::uint64_t moves = 0;
    std::uint64_t bystanders_hurt = 0;
    millis slowest_join_ms = 0;
    millis longest_wait_ms = 0;
    millis displaced_longest_wait_ms = 0;
  };

  explicit simulated_audience(simulated_sites& sites) : sites_(sites), world_(sites.world) { burst(); }

  /// That many people, evenly over the span, each at a random working machine of the site.
  void join(site_id site, std::uint32_t people, millis span_ms, bool persist = false) {
    for (std::uint32_t person = 0; person < people; ++person) {
      world_.at(world_.now_ms() + (span_ms * person / people),
                [this, site, persist] { try_join(site, persist); });
    }
  }
  void leave(viewer& who) {
    who.watching = false;
    sites_[who.at].places.erase(who.session.session);
  }
  /// Its connection breaks, through no fault of the machine.
  void disconnect(viewer& who) {
    who.displaced_ms = world_.now_ms();
    who.at = who.urls[++who.url % who.urls.size()];
  }
  /// Bystanders are counted for 30 s from now.
  void note_fault() { fault_ms_ = world_.now_ms(); }

  std::vector<std::uint32_t> watching_by_machine() {
    std::vector<std::uint32_t> counts(sites_.count());
    for (const viewer& who : viewers) {
      counts[who.at] += who.watching && sites_.up(who.at) ? 1 : 0;
    }
    return counts;
  }
  std::size_t away_from_home() {
    return std::ranges::count_if(viewers, [this](const viewer& who) {
      return who.watching && sites_.site_of(who.at) != who.session.nearest_site;
    });
  }

  std::deque<viewer> viewers;
  counts seen;

 private:
  void try_join(site_id site, bool persist) {
    node_id entry = sites_.machines_of(site)[world_.random() % sites_.layout.machines];
    while (!sites_.up(entry)) {
      entry = (entry + 1) % sites_.count();
    }
    const combination choice{.language = static_cast<std::uint16_t>(world_.random() % 20)};
    placement::placement_service& service = *sites_[entry].service;
    service.join(1, choice,
                 [=, this, &service, sent_ms = world_.now_ms()](std::optional<placement::placed> got) {
                   seen.slowest_join_ms = std::max(seen.slowest_join_ms, world_.now_ms() - sent_ms);
                   if (got) {
                     viewers.push_back({.number = viewers.size(),
                                        .session = got->session,
                                        .urls = service.route(got->session, got->machine),
                                        .at = got->machine});
                     return;
                   }
                   ++seen.joins_refused;
                   if (persist) {
                     world_.at(world_.now_ms() + (millis{1000} * service.retry_after_s()),
                               [=, this] { try_join(site, true); });
                   }
                 });
  }

  void burst() {
    world_.at(world_.now_ms() + segment_period_ms, [this] { burst(); });
    for (viewer& who : viewers) {
      seen.due += who.watching ? 1 : 0;
      if (who.watching && who.retrying) {
        count_late(who);
      } else if (who.watching) {
        who.due_ms = world_.now_ms();
        ask(who);
      }
    }
    for (node_id id = 0; id < sites_.count(); ++id) {
      sites_[id].end_burst();
    }
  }

  void ask(viewer& who) {
    who.retrying = false;
    simulated_machine::place* held = arrive(who);
    if (held == nullptr) {
      who.displaced_ms = world_.now_ms();
      fail_over(who, sites_.silent(who.at) ? timeout_ms : 0);
      return;
    }
    const auto queued_ms = static_cast<millis>(sites_[who.at].write_ms());
    if (queued_ms > timeout_ms && sites_[who.at].silent_when_behind) {
      ++seen.timeouts_at_healthy_machines;
      fail_over(who, timeout_ms);
      return;
    }
    receive(who, world_.now_ms() + queued_ms + std::exchange(who.detour_ms, 0) - who.due_ms);
    if (const auto to = held->moved_to) {
      sites_[who.at].places.erase(who.session.session);
      redirect(who, *to);
      arrive(who);
    }
  }

  /// Follows redirects to a machine that admits the viewer. Null if it comes to one that is down.
  simulated_machine::place* arrive(viewer& who) {
    while (sites_.up(who.at)) {
      simulated_machine& machine = sites_[who.at];
      simulated_machine::place* held = machine.find(who.session.session);
      if (held == nullptr) {
        if (const auto to = machine.service->redirect_unplaced(who.session, {}, false, 1)) {
          redirect(who, *to);
          who.detour_ms += connect_ms(who);
          continue;
        }
        machine.reserve({.session = who.session, .choice = who.session.first_choice}, false);
        held = machine.find(who.session.session);
        held->slot.displaced = true;
        machine.redirect_now = [this](std::size_t number, node_id to) { hurry(viewers[number], to); };
      }
      held->viewer = who.number;
      held->requested_ms = world_.now_ms();
      held->slot.movable = !who.stock_player;
      return held;
    }
    return nullptr;
  }

  void fail_over(viewer& who, millis after_ms) {
    who.retrying = true;
    who.url = (who.url + 1U) % who.urls.size();
    who.at = who.urls[who.url];
    after_ms += connect_ms(who);
    if (++who.failures % who.urls.size() == 0) {
      after_ms += world_.between(250, 1000);
    }
    world_.at(world_.now_ms() + after_ms, [this, &who] {
      if (who.watching) {
        ask(who);
      }
    });
  }

  /// Redirects the request that it has waiting, which it sends once it has been answered.
  void hurry(viewer& who, node_id to) {
    world_.at(sites_[who.at].idle_at_ms(), [this, &who, from = who.at, to] {
      if (who.watching && !who.retrying && who.at == from &&
          sites_[from].places.erase(who.session.session) > 0) {
        redirect(who, to);
        arrive(who);
      }
    });
  }

  /// A new connection, then the request.
  [[nodiscard]] millis connect_ms(const viewer& who) const {
    return 1 + std::lround(
                   2 * cluster::round_trip_ms(sites_.map, who.session.nearest_site, sites_.site_of(who.at)));
  }

  void redirect(viewer& who, node_id to) {
    ++seen.moves;
    ++who.moves;
    who.at = to;
    count_hurt(who);
  }

  void receive(viewer& who, millis wait_ms) {
    who.failures = 0;
    millis& longest_ms = displaced(who) ? seen.displaced_longest_wait_ms : seen.longest_wait_ms;
    longest_ms = std::max(longest_ms, wait_ms);
    if (wait_ms > on_time_ms) {
      count_late(who);
    }
  }

  void count_late(viewer& who) {
    seen.late += displaced(who) ? 0 : 1;
    count_hurt(who);
  }
  void count_hurt(viewer& who) {
    if (!who.hurt && !displaced(who) && fault_ms_ && world_.now_ms() - *fault_ms_ <= 30'000) {
      who.hurt = true;
      ++seen.bystanders_hurt;
    }
  }
  [[nodiscard]] bool displaced(const viewer& who) const {
    return world_.now_ms() - who.displaced_ms < 10'000;
  }

  simulated_sites& sites_;
  fake_world& world_;
  std::optional<millis> fault_ms_;
};

}  // namespace touchline::testing
