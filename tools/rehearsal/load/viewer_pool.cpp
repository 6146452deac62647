#include "rehearsal/load/viewer_pool.h"

#include <algorithm>

#include "render/ownership.h"

namespace touchline::rehearsal {
namespace {

constexpr std::size_t moves_a_call = 100;
constexpr std::size_t farewells_a_call = 30;
constexpr std::uint64_t happening_stream = 1000;

}  // namespace

viewer_pool::viewer_pool(viewer_context& shared, const wire::plan& plan)
    : ground_(shared), parts_(plan.parts().begin(), plan.parts().end()) {
  for (std::uint64_t number = 0, seats = ground_.people.seats(); number < seats; ++number) {
    if (const site_id site = ground_.people.site_of(number); mine(number, site)) {
      seats_.push_back({.number = number, .site = site});
    }
  }
  curve_seats_ = seats_.size();
}

bool viewer_pool::plays_at(site_id site) const {
  return std::ranges::any_of(ground_.names.machines(site),
                             [this](node_index node) { return parts_.at(node).of() > 0; });
}

bool viewer_pool::mine(std::uint64_t seat_number, site_id site) const {
  if (!plays_at(site)) {
    return false;
  }
  const combination choice =
      virtual_viewer::first_choice(ground_, site, ground_.people.occupant(seat_number, 0));
  const wire::part& part = parts_.at(render::maker_of(
      choice, ground_.names.catalogue(), ground_.names.machines(site), [](node_id) { return true; }));
  return part.of() > 0 && seat_number % part.of() == part.rank();
}

void viewer_pool::follow_curve(double at_s) {
  const std::uint64_t wanted = ground_.people.seats_taken(at_s);
  for (std::size_t moves = 0; moves < moves_a_call; ++moves) {
    if (taken_ < curve_seats_ && seats_[taken_].number < wanted) {
      fill(seats_[taken_++]);
    } else if (taken_ > 0 && seats_[taken_ - 1].number >= wanted) {
      vacate(seats_[--taken_]);
    } else {
      return;
    }
  }
}

void viewer_pool::fill(seat& place) {
  if (closing_) {
    return;
  }
  place.occupant =
      &everyone_.emplace_back(ground_, place.site, ground_.people.occupant(place.number, place.occupants++));
  const millis stay_ms = place.occupant->arrive();
  if (static_cast<double>(stay_ms) < ground_.play.duration_s * 1000) {
    ground_.group.loop().after(stay_ms, [this, &place, occupant = place.occupant] {
      if (place.occupant == occupant) {
        vacate(place);
        fill(place);
      }
    });
  }
}

void viewer_pool::vacate(seat& place) {
  if (virtual_viewer* occupant = std::exchange(place.occupant, nullptr)) {
    occupant->leave();
  }
}

rng viewer_pool::dice_for(const wire::cue& cue, const seat& place) const {
  return rng(ground_.play.seed).fork(happening_stream + cue.happening()).fork(place.number);
}

void viewer_pool::act(const wire::cue& cue) {
  const happening& what = ground_.play.happenings.at(cue.happening());
  if (what.what != action::crowd) {
    for (seat& place : seats_) {
      stir(place, cue, what);
    }
  } else if (cue.undo()) {
    for (seat* place : crowds_[cue.happening()]) {
      ground_.group.loop().after(dice_for(cue, *place).between(0, 2000), [place] { vacate(*place); });
    }
    crowds_.erase(cue.happening());
  } else {
    admit_crowd(cue, what);
  }
}

void viewer_pool::stir(seat& place, const wire::cue& cue, const happening& what) {
  rng own = dice_for(cue, place);
  if (place.occupant == nullptr || !own.chance(what.share)) {
    return;
  }
  virtual_viewer& person = *place.occupant;
  io::loop& loop = ground_.group.loop();
  if (what.what == action::reconnect) {
    person.lose_connection();
  } else if (what.what == action::goal) {
    const millis delay_ms = own.between(0, 5000);
    loop.after(delay_ms, [&person, own]() mutable { person.change_anyhow(own); });
  } else {
    const bool herd = what.what == action::herd;
    const combination choice =
        herd ? combination::unpack(cue.combination()) : ground_.people.draw_uniform_choice(own);
    loop.after(own.between(0, herd ? 2000 : 5000), [&person, choice] { person.change_to(choice); });
  }
}

void viewer_pool::admit_crowd(const wire::cue& cue, const happening& what) {
  const std::uint64_t first = std::uint64_t{cue.happening() + 1} << 32;
  for (std::uint64_t number = first; number < first + static_cast<std::uint64_t>(what.viewers); ++number) {
    if (!mine(number, cue.site())) {
      continue;
    }
    seat& place = seats_.emplace_back(seat{.number = number, .site = cue.site()});
    crowds_[cue.happening()].push_back(&place);
    ground_.group.loop().after(dice_for(cue, place).between(0, 10'000),
                               [this, &place, crowd = cue.happening()] {
                                 if (crowds_.contains(crowd)) {
                                   fill(place);
                                 }
                               });
  }
}

bool viewer_pool::empty_some() {
  closing_ = true;
  for (std::size_t gone = 0; gone < farewells_a_call && emptied_ < seats_.size(); ++emptied_) {
    if (virtual_viewer* occupant = std::exchange(seats_[emptied_].occupant, nullptr)) {
      occupant->leave(true);
      ++gone;
    }
  }
  return emptied_ == seats_.size();
}

std::vector<wire::session_record> viewer_pool::sample_sessions() const {
  constexpr std::size_t sessions_a_kind = 25;
  const std::size_t stride = everyone_.size() / sessions_a_kind + 1;
  std::vector<wire::session_record> sampled;
  std::size_t displaced = 0;
  for (std::size_t i = 0; i < everyone_.size(); ++i) {
    const viewer_record& record = everyone_[i].record();
    if (!record.session.empty() &&
        (i % stride == 0 || (record.displaced_ms != 0 && displaced++ < sessions_a_kind))) {
      sampled.push_back(everyone_[i].acknowledged_runs());
    }
  }
  return sampled;
}

}  // namespace touchline::rehearsal
