#include "rehearsal/coordinator/fault_scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "util/json.h"

namespace touchline::rehearsal {
namespace {

constexpr double rollback_s = 20;
/// How early a fault is announced, and how far from its time someone else may apply or undo it.
constexpr double notice_s = 15;

faults::fault_kind kind_of(action what) {
  using enum faults::fault_kind;
  constexpr std::array in_order_of_actions = {kill, wipe, rollback, pause, isolate, cut, slow, clock};
  return in_order_of_actions.at(static_cast<std::size_t>(what));
}

bool needs_the_host(action what) {
  return hits_machines(what) && what != action::drain;
}

millis to_ms(double seconds) {
  return static_cast<millis>(seconds * 1000);
}

}  // namespace

fault_scheduler::fault_scheduler(coordinator_context& show)
    : show_(show),
      faults_(show.own_cluster == nullptr
                  ? nullptr
                  : std::make_unique<faults::fault_injector>(show.loop, *show.own_cluster)),
      targets_(show.names, std::bind_front(&fault_scheduler::running, this)),
      progress_(show.play.happenings.size()) {
  for (const happening& each : show.play.happenings) {
    const std::string obstacle =
        faults_ && needs_the_host(each.what) ? faults_->obstacle(kind_of(each.what)) : "";
    if (!obstacle.empty()) {
      throw std::runtime_error(
          fmt::format("the happening {} cannot be applied here: {}", name_of(each.what), obstacle));
    }
  }
}

void fault_scheduler::at(double at_s, std::function<void()> task) {
  const millis delay_ms = show_.workers.facts().start_ms() + to_ms(at_s) - show_.loop.wall_ms();
  show_.loop.after(std::max<millis>(delay_ms, 0), [this, task = std::move(task)] {
    if (!ended_) {
      task();
    }
  });
}

bool fault_scheduler::from_outside(const happening& what) const {
  return !faults_ && needs_the_host(what.what);
}

bool fault_scheduler::running(node_index node) const {
  return std::ranges::none_of(progress_, [&](const progress& each) {
    return each.in_force && each.hit && std::ranges::count(each.told.nodes(), node) > 0;
  });
}

void fault_scheduler::begin(match_publisher& feed) {
  feed_ = &feed;
  for (std::uint32_t index = 0; index < progress_.size(); ++index) {
    const happening& each = show_.play.happenings[index];
    if (from_outside(each)) {
      at(each.at_s - notice_s, [this, index] { announce(index); });
    } else if (each.what == action::rollback) {
      at(each.at_s - rollback_s, [this, index] { remember_disks(index); });
    }
    at(each.at_s, [this, index] { start(index); });
    if (each.for_s) {
      at(each.at_s + *each.for_s, [this, index] { undo(index); });
    }
  }
}

victims& fault_scheduler::aim_at(std::uint32_t index, std::optional<std::size_t> leader) {
  constexpr std::uint64_t target_stream = 500;
  std::optional<victims>& hit = progress_[index].hit;
  if (!hit) {
    hit = targets_.choose(show_.play.happenings[index], rng(show_.play.seed).fork(target_stream).fork(index),
                          show_.all_workers.audience().by_node, leader);
  }
  return *hit;
}

std::vector<std::string> fault_scheduler::names_of(const std::vector<node_index>& nodes) const {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const node_index node : nodes) {
    names.emplace_back(show_.names.name(node));
  }
  return names;
}

faults::fault_injector::callback fault_scheduler::note_problem(std::uint32_t index) {
  return [this, index](const std::string& problem) {
    if (!problem.empty()) {
      const happening& each = show_.play.happenings[index];
      show_.conditions.push_back(fmt::format("{} at {:.0f} s: {}", name_of(each.what), each.at_s, problem));
      show_.say(show_.conditions.back());
    }
  };
}

void fault_scheduler::remember_disks(std::uint32_t index) {
  // Copying a disk freezes its node for a moment, so the victims are chosen now and nobody else is touched.
  const bool any_origin = show_.play.happenings[index].target == aim::leader_origin;
  const victims hit = any_origin ? targets_.choose({.target = aim::all_origins}, rng(0), {}) : aim_at(index);
  faults_->remember_disks(names_of(hit.nodes), note_problem(index));
}

void fault_scheduler::announce(std::uint32_t index) {
  const happening& each = show_.play.happenings[index];
  victims& hit = aim_at(index);
  if (each.target == aim::leader_origin) {
    hit.label = "the origin machine with etcd's leader";
  }
  const millis at_ms = show_.workers.facts().start_ms() + to_ms(each.at_s);
  util::json notice = {
      {"do", name_of(each.what)}, {"target", hit.label}, {"nodes", names_of(hit.nodes)}, {"at_ms", at_ms}};
  if (each.for_s) {
    notice["undo_at_ms"] = at_ms + to_ms(*each.for_s);
  }
  if (each.what == action::slow) {
    notice["share"] = each.share;
  }
  if (each.what == action::clock) {
    notice["by_s"] = each.by_s;
  }
  show_.say("APPLY FROM OUTSIDE " + util::dump(notice));
  show_.conditions.push_back(fmt::format("{} of {} at {:.0f} s was announced, for someone else to apply",
                                         name_of(each.what), hit.label, each.at_s));
  tell_fault(index);
}

void fault_scheduler::tell_fault(std::uint32_t index) {
  const happening& each = show_.play.happenings[index];
  progress& state = progress_[index];
  state.in_force = true;
  state.told.set_id(index);
  const bool excuses = each.what != action::clock;  // a node with a wrong clock must serve as before
  if (excuses) {
    state.told.mutable_nodes()->Assign(state.hit->nodes.begin(), state.hit->nodes.end());
  }
  state.told.set_from_ms(show_.loop.wall_ms());
  state.told.set_applied_ms(show_.workers.facts().start_ms() + to_ms(each.at_s));
  const std::vector<node_index>& origins = show_.names.origins();
  const auto origins_left = std::ranges::count_if(origins, std::bind_front(&fault_scheduler::running, this));
  state.told.set_origins_lost(excuses && each.target >= aim::random_origin &&
                              2 * origins_left <= std::ssize(origins));
  wire::news news;
  *news.mutable_fault() = state.told;
  show_.all_workers.tell(news);
}

void fault_scheduler::start(std::uint32_t index) {
  const happening& each = show_.play.happenings[index];
  if (each.target == aim::leader_origin && faults_) {
    faults_->find_leader([this, index](std::optional<std::size_t> leader) {
      aim_at(index, leader);
      strike(index);
    });
    return;
  }
  if (each.target != aim::none) {
    aim_at(index);
  }
  strike(index);
}

void fault_scheduler::strike(std::uint32_t index) {
  const happening& each = show_.play.happenings[index];
  progress& state = progress_[index];
  if (state.hit && state.hit->nodes.empty() && !from_outside(each)) {
    note_problem(index)("it was skipped, since nothing that runs fits its target");
    return;
  }
  state.begun = true;
  show_.say(
      fmt::format("{:6.1f} s  ** {} {}", each.at_s, name_of(each.what), state.hit ? state.hit->label : ""));
  if (each.what == action::stall_video) {
    feed_->publisher().stall_video(true);
  } else if (each.what == action::stall_events) {
    feed_->publisher().stall_events(true);
  } else if (!hits_machines(each.what)) {
    cue(index, false);
  } else if (each.what == action::drain) {
    tell_fault(index);
    drain(*state.hit, "drain");
  } else if (faults_) {
    tell_fault(index);
    state.applied = faults_->apply({.kind = kind_of(each.what),
                                    .nodes = names_of(state.hit->nodes),
                                    .share = each.share,
                                    .by_ms = to_ms(each.by_s)},
                                   note_problem(index));
  }
}

void fault_scheduler::undo(std::uint32_t index) {
  const happening& each = show_.play.happenings[index];
  progress& state = progress_[index];
  if (!state.begun) {
    if (!state.hit) {
      show_.loop.after(100, [this, index] { undo(index); });  // the leader is still being looked for
    }
    return;
  }
  show_.say(fmt::format("{:6.1f} s  ** {} {} ends", each.at_s + *each.for_s, name_of(each.what),
                        state.hit ? state.hit->label : ""));
  if (each.what == action::stall_video) {
    feed_->publisher().stall_video(false);
  } else if (each.what == action::stall_events) {
    feed_->publisher().stall_events(false);
  } else if (each.what == action::crowd) {
    cue(index, true);
  } else if (each.what == action::drain) {
    drain(*state.hit, "undrain");
  } else if (faults_) {
    faults_->undo(state.applied, note_problem(index));
  }
  if (std::exchange(state.in_force, false)) {
    state.told.set_until_ms(show_.loop.wall_ms() + (from_outside(each) ? to_ms(notice_s) : 0));
    wire::news news;
    *news.mutable_fault() = state.told;
    show_.all_workers.tell(news);
  }
}

void fault_scheduler::cue(std::uint32_t index, bool undo) {
  const happening& each = show_.play.happenings[index];
  wire::news news;
  wire::cue& cue = *news.mutable_cue();
  cue.set_happening(index);
  cue.set_undo(undo);
  if (each.what == action::goal) {
    feed_->score_goal();
  } else if (each.what == action::herd) {
    cue.set_combination(unused_combination().packed());
  } else if (each.what == action::crowd) {
    cue.set_site(progress_[index].hit->site);
  }
  show_.workers.tell(std::move(news));
}

combination fault_scheduler::unused_combination() const {
  const publishing::match_settings& match = show_.play.match;
  const auto nth = [&](std::size_t n) {
    return combination{static_cast<std::uint16_t>(n / match.sponsors / match.stats),
                       static_cast<std::uint16_t>(n / match.sponsors % match.stats),
                       static_cast<std::uint16_t>(n % match.sponsors)};
  };
  const std::size_t all = match.languages * match.stats * match.sponsors;
  for (std::size_t n = all; n-- > 0;) {
    if (!show_.workers.overlays().used(nth(n))) {
      return nth(n);
    }
  }
  show_.conditions.emplace_back("every combination had been used, so the herd took the least popular");
  return nth(all - 1);
}

void fault_scheduler::drain(const victims& hit, std::string_view verb) {
  if (hit.whole_site) {
    operate(fmt::format("/v1/cluster/sites/{}/{}", show_.names.site_name(hit.site), verb), 0);
    return;
  }
  for (const std::string& name : names_of(hit.nodes)) {
    operate(fmt::format("/v1/cluster/machines/{}/{}", name, verb), 0);
  }
}

void fault_scheduler::operate(const std::string& target, std::size_t attempt) {
  constexpr std::size_t most_attempts = 30;
  const std::vector<node_index>& origins = show_.names.origins();
  show_.operate(
      "POST", origins[attempt % origins.size()], target,
      [this, target, attempt](const http::client_response& answer) {
        if ((answer.status == 0 || answer.status == 503) && attempt < most_attempts) {
          show_.loop.after(250, [this, target, attempt] { operate(target, attempt + 1); });
        } else if (answer.status != 200) {
          show_.conditions.push_back(fmt::format("POST {} got {}: {}", target, answer.status, answer.body));
          show_.say(show_.conditions.back());
        }
      });
}

std::vector<happened> fault_scheduler::history() const {
  std::vector<happened> all;
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    const happening& each = show_.play.happenings[index];
    const victims hit = progress_[index].hit.value_or(victims{});
    if (progress_[index].begun) {
      all.push_back({.what = each.what,
                     .target = hit.label,
                     .at_s = each.at_s,
                     .until_s = each.for_s ? std::optional(each.at_s + *each.for_s) : std::nullopt,
                     .nodes = hit.nodes,
                     .from_outside = from_outside(each)});
    }
  }
  return all;
}

}  // namespace touchline::rehearsal
