#include "rehearsal/coordinator/fault_scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "rehearsal/coordinator/local_cdn.h"
#include "rehearsal/coordinator/shared_network.h"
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

fault_scheduler::fault_scheduler(coordinator_context& context)
    : context_(context),
      faults_(context.own_cluster == nullptr
                  ? nullptr
                  : std::make_unique<faults::fault_injector>(context.loop, *context.own_cluster)),
      targets_(context.names, std::bind_front(&fault_scheduler::running, this)),
      progress_(context.settings.happenings.size()) {
  for (const happening& each : context.settings.happenings) {
    const std::string obstacle =
        faults_ && needs_the_host(each.what) ? faults_->obstacle(kind_of(each.what)) : "";
    if (!obstacle.empty()) {
      throw std::runtime_error(
          fmt::format("the happening {} cannot be applied here: {}", name_of(each.what), obstacle));
    }
  }
}

void fault_scheduler::at(double at_s, std::function<void()> task) {
  const millis delay_ms = context_.workers.facts().start_ms() + to_ms(at_s) - context_.loop.wall_ms();
  context_.loop.after(std::max<millis>(delay_ms, 0), [this, task = std::move(task)] {
    if (!ended_) {
      task();
    }
  });
}

bool fault_scheduler::from_outside(const happening& what) const {
  return !faults_ && needs_the_host(what.what) && what.target != target_kind::cdn;
}

bool fault_scheduler::running(node_index node) const {
  return std::ranges::none_of(progress_, [&](const progress& each) {
    return each.in_force && each.hit && std::ranges::count(each.message.nodes(), node) > 0;
  });
}

void fault_scheduler::begin(match_publisher& feed) {
  feed_ = &feed;
  breaks_.upload_next();
  deaths_timer_.every(1000, [this] { check_for_deaths(); });
  for (std::uint32_t index = 0; index < progress_.size(); ++index) {
    const happening& each = context_.settings.happenings[index];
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

target_nodes& fault_scheduler::choose_target(std::uint32_t index, std::optional<std::size_t> leader) {
  constexpr std::uint64_t target_stream = 500;
  std::optional<target_nodes>& hit = progress_[index].hit;
  if (!hit) {
    hit = targets_.choose(context_.settings.happenings[index],
                          rng(context_.settings.seed).fork(target_stream).fork(index),
                          context_.all_workers.audience().by_node, leader);
  }
  return *hit;
}

std::vector<std::string> fault_scheduler::names_of(const std::vector<node_index>& nodes) const {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const node_index node : nodes) {
    names.emplace_back(context_.names.name(node));
  }
  return names;
}

std::string fault_scheduler::label_of(std::uint32_t index) const {
  const happening& each = context_.settings.happenings[index];
  return each.what == action::squeeze ? fmt::format("to {:g} Mbit/s", each.mbit_s)
                                      : progress_[index].hit.value_or(target_nodes{}).label;
}

faults::fault_injector::callback fault_scheduler::note_problem(std::uint32_t index) {
  return [this, index](const std::string& problem) {
    if (!problem.empty()) {
      const happening& each = context_.settings.happenings[index];
      context_.note(fmt::format("{} at {:.0f} s: {}", name_of(each.what), each.at_s, problem));
    }
  };
}

void fault_scheduler::remember_disks(std::uint32_t index) {
  // Copying a disk freezes its node for a moment, so the nodes are chosen now and nobody else is touched.
  const bool any_origin = context_.settings.happenings[index].target == target_kind::leader_origin;
  const target_nodes hit =
      any_origin ? targets_.choose({.target = target_kind::all_origins}, rng(0), {}) : choose_target(index);
  faults_->remember_disks(names_of(hit.nodes), note_problem(index));
}

void fault_scheduler::announce(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  target_nodes& hit = choose_target(index);
  if (each.target == target_kind::leader_origin) {
    hit.label = "the origin machine with etcd's leader";
  }
  const millis at_ms = context_.workers.facts().start_ms() + to_ms(each.at_s);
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
  context_.print("APPLY FROM OUTSIDE " + util::dump(notice));
  context_.all_workers.announce(std::move(notice));
  context_.conditions.push_back(fmt::format("{} of {} at {:.0f} s was announced, for someone else to apply",
                                            name_of(each.what), hit.label, each.at_s));
  broadcast_fault(index);
}

void fault_scheduler::broadcast_fault(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  progress& state = progress_[index];
  state.in_force = true;
  state.message.set_id(index);
  const bool exempts = each.what != action::clock;  // a node with a wrong clock must serve as before
  if (exempts) {
    state.message.mutable_nodes()->Assign(state.hit->nodes.begin(), state.hit->nodes.end());
  }
  state.message.set_on_unnamed_origin(from_outside(each) && each.target == target_kind::leader_origin);
  state.message.set_from_ms(context_.loop.wall_ms());
  state.message.set_applied_ms(context_.workers.facts().start_ms() + to_ms(each.at_s));
  state.message.set_all_origins(static_cast<std::uint32_t>(context_.names.origins().size()));
  for (const node_index origin : context_.names.origins()) {
    if (each.what != action::slow && std::ranges::count(state.message.nodes(), origin) > 0) {
      state.message.add_stopped_origins(origin);
    }
  }
  wire::update update;
  *update.mutable_fault() = state.message;
  context_.all_workers.broadcast(update);
}

void fault_scheduler::start(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  if (each.target == target_kind::cdn) {
    fail_cdn(index);
    return;
  }
  if (each.target == target_kind::leader_origin && faults_) {
    faults_->find_leader([this, index](std::optional<std::size_t> leader) {
      choose_target(index, leader);
      apply(index);
    });
    return;
  }
  if (each.target != target_kind::none) {
    choose_target(index);
  }
  apply(index);
}

void fault_scheduler::fail_cdn(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  if (context_.cdn == nullptr) {
    note_problem(index)("it was skipped, since the cluster's CDN is its own");
    return;
  }
  progress_[index].hit = {.label = "the CDN"};
  progress_[index].begun = true;
  context_.print(fmt::format("{:6.1f} s  ** {} {}", each.at_s, name_of(each.what), label_of(index)));
  context_.cdn->fail(each.what);
}

void fault_scheduler::apply(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  progress& state = progress_[index];
  if (state.hit && state.hit->nodes.empty() && !from_outside(each)) {
    note_problem(index)("it was skipped, since nothing that runs fits its target");
    return;
  }
  if (each.what == action::squeeze && context_.network == nullptr) {
    note_problem(index)("it was skipped, since the cluster's network is its own");
    return;
  }
  state.begun = true;
  context_.print(fmt::format("{:6.1f} s  ** {} {}", each.at_s, name_of(each.what), label_of(index)));
  if (each.what == action::squeeze) {
    set_shared_rate(each.at_s);
  } else if (each.what == action::ad_break) {
    breaks_.start(each);
  } else if (each.what == action::stall_video) {
    feed_->publisher().stall_video(true);
  } else if (each.what == action::stall_events) {
    feed_->publisher().stall_events(true);
  } else if (!hits_machines(each.what)) {
    broadcast_action(index, false);
  } else if (each.what == action::drain) {
    broadcast_fault(index);
    drain(index);
  } else if (faults_) {
    broadcast_fault(index);
    state.stops_nodes =
        each.what == action::kill || each.what == action::wipe || each.what == action::rollback;
    state.applied = faults_->apply({.kind = kind_of(each.what),
                                    .nodes = names_of(state.hit->nodes),
                                    .share = each.share,
                                    .by_ms = to_ms(each.by_s)},
                                   note_problem(index));
  }
}

void fault_scheduler::undo(std::uint32_t index) {
  const happening& each = context_.settings.happenings[index];
  progress& state = progress_[index];
  if (!state.begun) {
    if (!state.hit && each.target == target_kind::leader_origin) {
      context_.loop.after(100, [this, index] { undo(index); });  // the leader is still being looked for
    }
    return;
  }
  context_.print(
      fmt::format("{:6.1f} s  ** {} {} ends", each.at_s + *each.for_s, name_of(each.what), label_of(index)));
  if (each.what == action::squeeze) {
    set_shared_rate(each.at_s + *each.for_s);
  } else if (each.what == action::stall_video) {
    feed_->publisher().stall_video(false);
  } else if (each.what == action::stall_events) {
    feed_->publisher().stall_events(false);
  } else if (each.what == action::crowd) {
    broadcast_action(index, true);
  } else if (each.what == action::drain) {
    undrain(index);
  } else if (each.target == target_kind::cdn) {
    context_.cdn->recover();
  } else if (faults_ && hits_machines(each.what)) {
    faults_->undo(state.applied, [&state, note = note_problem(index)](const std::string& problem) {
      state.stops_nodes = false;
      note(problem);
    });
  }
  if (std::exchange(state.in_force, false)) {
    state.message.set_until_ms(context_.loop.wall_ms() + (from_outside(each) ? to_ms(notice_s) : 0));
    wire::update update;
    *update.mutable_fault() = state.message;
    context_.all_workers.broadcast(update);
  }
}

void fault_scheduler::broadcast_action(std::uint32_t index, bool undo) {
  const happening& each = context_.settings.happenings[index];
  wire::update update;
  wire::audience_action& order = *update.mutable_audience_action();
  order.set_happening(index);
  order.set_undo(undo);
  if (each.what == action::goal) {
    feed_->score_goal();
  } else if (each.what == action::herd) {
    order.set_combination(unused_combination().packed());
  } else if (each.what == action::crowd) {
    order.set_site(progress_[index].hit->site);
  }
  context_.workers.broadcast(std::move(update));
}

combination fault_scheduler::unused_combination() const {
  const publishing::match_settings& match = context_.settings.match;
  const auto nth = [&](std::size_t n) {
    return combination{static_cast<std::uint16_t>(n / match.sponsors / match.stats),
                       static_cast<std::uint16_t>(n / match.sponsors % match.stats),
                       static_cast<std::uint16_t>(n % match.sponsors)};
  };
  const std::size_t all = match.languages * match.stats * match.sponsors;
  for (std::size_t n = all; n-- > 0;) {
    if (!context_.workers.overlays().used(nth(n))) {
      return nth(n);
    }
  }
  context_.conditions.emplace_back("every combination had been used, so the herd took the least popular");
  return nth(all - 1);
}

void fault_scheduler::set_shared_rate(double at_s) {
  context_.network->set_rate(shared_mbit_s_at(context_.settings, at_s));
}

void fault_scheduler::drain(std::uint32_t index) {
  operate("GET", "/v1/cluster", [this, index](std::string_view body) {
    progress& state = progress_[index];
    if (!state.in_force || ended_) {
      return;
    }
    // Those that the operator has drained are left so.
    std::vector<std::string> names = names_of(state.hit->nodes);
    bool whole_site = state.hit->whole_site;
    const std::string_view site = whole_site ? context_.names.site_name(state.hit->site) : std::string_view();
    const util::json map = util::json::parse(body);
    for (const util::json& node : map.at("nodes")) {
      if (node.at("state") == "draining") {
        std::erase(names, node.at("name").get<std::string>());
        whole_site = whole_site && node.at("site").get<std::string>() != site;
      }
    }
    for (const std::string& name : whole_site ? std::vector{std::string(site)} : names) {
      state.drained.push_back(fmt::format("/v1/cluster/{}/{}", whole_site ? "sites" : "machines", name));
      operate("POST", fmt::format("{}/drain?after={}", state.drained.back(), map.at("epoch").dump()));
    }
  });
}

void fault_scheduler::undrain(std::uint32_t index) {
  for (const std::string& route : std::exchange(progress_[index].drained, {})) {
    operate("GET", "/v1/cluster", [this, route](std::string_view body) {
      operate("POST", fmt::format("{}/undrain?after={}", route, util::json::parse(body).at("epoch").dump()));
    });
  }
}

void fault_scheduler::end() {
  ended_ = true;
  breaks_.end();
  for (std::uint32_t index = 0; index < progress_.size() && !faults_; ++index) {
    undrain(index);
  }
}

void fault_scheduler::operate(std::string_view verb, const std::string& target,
                              const std::function<void(std::string_view)>& done) {
  context_.ask_origins(
      {.verb = verb, .target = target, .done = [done](const http::client_response& response) {
         if (response.status == 200 && done) {
           done(response.body);
         }
       }});
}

void fault_scheduler::check_for_deaths() {
  for (node_index node = 0; faults_ && node < context_.names.file().nodes.size(); ++node) {
    const std::string name(context_.names.name(node));
    const auto explains = [node](const progress& each) {
      return each.stops_nodes && std::ranges::count(each.message.nodes(), node) > 0;
    };
    if (!context_.own_cluster->running(name) && std::ranges::none_of(progress_, explains) &&
        died_.insert(node).second) {
      context_.results.allow_more_notes();
      context_.results.find(topic::error, [&] {
        return fmt::format("{} had died by {:.0f} s, though no happening stopped it; its log is {}", name,
                           context_.seconds(context_.loop.wall_ms()),
                           context_.own_cluster->log_file(name).string());
      });
    }
  }
}

std::vector<happening_record> fault_scheduler::history() const {
  std::vector<happening_record> all;
  for (std::uint32_t index = 0; index < progress_.size(); ++index) {
    const happening& each = context_.settings.happenings[index];
    const target_nodes hit = progress_[index].hit.value_or(target_nodes{});
    if (progress_[index].begun) {
      all.push_back({.what = each.what,
                     .target = label_of(index),
                     .at_s = each.at_s,
                     .until_s = each.for_s ? std::optional(each.at_s + *each.for_s) : std::nullopt,
                     .nodes = hit.nodes,
                     .from_outside = from_outside(each)});
    }
  }
  return all;
}

}  // namespace touchline::rehearsal
