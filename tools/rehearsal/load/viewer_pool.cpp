#include "rehearsal/load/viewer_pool.h"

#include <algorithm>

namespace touchline::rehearsal {
namespace {

constexpr std::size_t changes_per_call = 100;
constexpr std::uint64_t happening_stream = 1000;

}  // namespace

viewer_pool::viewer_pool(viewer_context& shared, const wire::plan& plan)
    : context_(shared), parts_(plan.parts().begin(), plan.parts().end()) {
  for (std::uint64_t number = 0, slots = context_.population.slots(); number < slots; ++number) {
    if (const site_id site = context_.population.site_of(number); owns(number, site)) {
      slots_.push_back({.number = number, .site = site});
    }
  }
  curve_slots_ = slots_.size();
}

bool viewer_pool::plays_at(site_id site) const {
  return std::ranges::any_of(context_.names.machines(site),
                             [this](node_index node) { return parts_.at(node).of() > 0; });
}

bool viewer_pool::owns(std::uint64_t slot_number, site_id site) const {
  if (!plays_at(site)) {
    return false;
  }
  const wire::part& part =
      parts_.at(virtual_viewer::likely_machine(context_, site, context_.population.occupant(slot_number, 0)));
  return part.of() > 0 && slot_number % part.of() == part.rank();
}

void viewer_pool::follow_curve(double at_s) {
  const std::uint64_t wanted = context_.population.slots_taken(at_s);
  for (std::size_t moves = 0; moves < changes_per_call; ++moves) {
    if (taken_ < curve_slots_ && slots_[taken_].number < wanted) {
      fill(slots_[taken_++]);
    } else if (taken_ > 0 && slots_[taken_ - 1].number >= wanted) {
      vacate(slots_[--taken_]);
    } else {
      return;
    }
  }
}

void viewer_pool::fill(slot& place) {
  if (closing_) {
    return;
  }
  // A crowd's numbers have their happening in the upper half.
  const std::uint64_t seat =
      static_cast<std::uint32_t>(place.number) + (place.number >> 32 != 0 ? context_.population.slots() : 0);
  place.occupant = &viewers_.emplace_back(
      context_, place.site, context_.population.occupant(place.number, place.occupants++), seat);
  const millis stay_ms = place.occupant->arrive();
  if (static_cast<double>(stay_ms) < context_.settings.duration_s * 1000) {
    context_.group.loop().after(stay_ms, [this, &place, occupant = place.occupant] {
      if (place.occupant == occupant) {
        vacate(place);
        fill(place);
      }
    });
  }
}

void viewer_pool::vacate(slot& place) {
  if (virtual_viewer* occupant = std::exchange(place.occupant, nullptr)) {
    occupant->leave();
  }
}

rng viewer_pool::rng_for(const wire::audience_action& order, const slot& place) const {
  return rng(context_.settings.seed).fork(happening_stream + order.happening()).fork(place.number);
}

void viewer_pool::act(const wire::audience_action& order) {
  const happening& what = context_.settings.happenings.at(order.happening());
  if (what.what != action::crowd) {
    for (slot& place : slots_) {
      apply_to(place, order, what);
    }
  } else if (order.undo()) {
    for (slot* place : crowds_[order.happening()]) {
      context_.group.loop().after(rng_for(order, *place).between(0, 2000), [place] { vacate(*place); });
    }
    crowds_.erase(order.happening());
  } else {
    admit_crowd(order, what);
  }
}

void viewer_pool::apply_to(slot& place, const wire::audience_action& order, const happening& what) {
  rng own = rng_for(order, place);
  if (place.occupant == nullptr || !own.chance(what.share)) {
    return;
  }
  virtual_viewer& viewer = *place.occupant;
  util::scheduler& loop = context_.group.loop();
  if (what.what == action::reconnect) {
    viewer.lose_connection();
  } else if (what.what == action::goal) {
    const millis delay_ms = own.between(0, 5000);
    loop.after(delay_ms, [&viewer, own]() mutable { viewer.change_anyhow(own); });
  } else {
    const bool herd = what.what == action::herd;
    const combination choice =
        herd ? combination::unpack(order.combination()) : context_.population.draw_uniform_choice(own);
    loop.after(own.between(0, herd ? 2000 : 5000), [&viewer, choice] { viewer.change_to(choice); });
  }
}

void viewer_pool::admit_crowd(const wire::audience_action& order, const happening& what) {
  const std::uint64_t first = std::uint64_t{order.happening() + 1} << 32;
  for (std::uint64_t number = first; number < first + static_cast<std::uint64_t>(what.viewers); ++number) {
    if (!owns(number, order.site())) {
      continue;
    }
    slot& place = slots_.emplace_back(slot{.number = number, .site = order.site()});
    crowds_[order.happening()].push_back(&place);
    context_.group.loop().after(rng_for(order, place).between(0, 10'000),
                                [this, &place, crowd = order.happening()] {
                                  if (crowds_.contains(crowd)) {
                                    fill(place);
                                  }
                                });
  }
}

bool viewer_pool::remove(std::size_t most) {
  closing_ = true;
  for (std::size_t gone = 0; gone < most && removed_ < slots_.size(); ++removed_) {
    if (virtual_viewer* occupant = std::exchange(slots_[removed_].occupant, nullptr)) {
      occupant->leave(true);
      ++gone;
    }
  }
  return removed_ == slots_.size();
}

std::vector<wire::session_record> viewer_pool::sample_sessions() const {
  constexpr std::size_t sessions_per_kind = 25;
  const std::size_t stride = viewers_.size() / sessions_per_kind + 1;
  std::vector<wire::session_record> sampled;
  std::size_t displaced = 0;
  for (std::size_t i = 0; i < viewers_.size(); ++i) {
    const viewer_record& record = viewers_[i].record();
    if (!record.session.empty() &&
        (i % stride == 0 || (record.displaced_ms != 0 && displaced++ < sessions_per_kind))) {
      sampled.push_back(viewers_[i].acknowledged_runs());
    }
  }
  return sampled;
}

}  // namespace touchline::rehearsal
