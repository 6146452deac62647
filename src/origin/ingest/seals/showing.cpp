#include "origin/ingest/seals/showing.h"

#include "origin/ingest/seals/marking.h"
#include "overlay/input/sponsors.h"
#include "overlay/pictures.h"
#include "overlay/state.pb.h"
#include "packages/met_goals.h"
#include "packages/steering.h"

namespace touchline::origin {
namespace {

void note_period(video_head& head, const overlay::match_state& figures, millis played_ms) {
  constexpr int max_periods = 32;
  const std::string& name = overlay::period_state::kind_Name(figures.period().name());
  if (figures.has_period() && head.periods_size() < max_periods &&
      (head.periods().empty() || head.periods().rbegin()->name() != name)) {
    period_start& added = *head.add_periods();
    added.set_first(head.next());
    added.set_name(name);
    added.set_played_ms(played_ms);
  }
}

/// An event from a feed's backlog, or one that has been retracted, gets no banner and so no moment.
std::vector<std::string> news_in(const overlay::match_state& figures, std::uint64_t previous_feed_seq) {
  std::vector<std::string> types;
  for (const overlay::incident& each : figures.banners()) {
    if (each.seq() > previous_feed_seq) {
      types.push_back(overlay::incident::kind_Name(each.type()));
    }
  }
  return types;
}

/// A package that is withdrawn keeps its rotation, so that its caps hold if it is brought back.
packages::steered_rotation& rotation_of(video_head& head, std::uint32_t package) {
  for (packages::steered_rotation& each : *head.mutable_rotations()) {
    if (each.rotation().package() == package) {
      return each;
    }
  }
  packages::steered_rotation& added = *head.add_rotations();
  added.mutable_rotation()->set_package(package);
  return added;
}

void steer_packages(video_head& head, packages::sealing_segment segment, model::seal& sealed) {
  for (const model::sponsor& record : sealed.sponsors()) {
    if (record.withdrawn()) {
      segment.withdrawn.push_back(record.index());
    }
  }
  model::catalogue& choices = *head.mutable_info()->mutable_choices();
  for (const model::sponsor& record : sealed.sponsors()) {
    if (!record.has_package() || record.withdrawn()) {
      continue;
    }
    packages::steered_rotation& state = rotation_of(head, record.index());
    packages::steer(state, record.package(), segment);
    *sealed.add_rotations() = state.rotation();
    if (packages::note_met_goals(choices, state, record.package(), segment.number)) {
      choices.set_revision(choices.revision() + 1);
    }
  }
}

/// 0 while it is open.
millis own_ms(const seal_facts& facts) {
  const auto& timing = facts.segment.place.timing;
  return facts.segment.opens || !timing ? 0 : timing->duration_ms;
}

/// Of this segment and the last few, from the shortest to the longest. There is at least one.
std::vector<millis> recent_lengths(const match_metadata& match, const seal_facts& facts) {
  constexpr segment_number recent = 4;
  const segment_number number = match.video().next();
  std::vector<millis> lengths{own_ms(facts)};
  for (segment_number back = 1; back <= std::min(recent, number); ++back) {
    const auto stored = match.seal(number - back);
    lengths.push_back(stored ? stored->sealed().duration_ms() : 0);
  }
  std::erase(lengths, 0);
  std::ranges::sort(lengths);
  return lengths.empty() ? std::vector{segment_period_ms} : lengths;
}

}  // namespace

millis coming_segment_ms(const match_metadata& match, const seal_facts& facts) {
  return recent_lengths(match, facts).back();
}

void fix_showing(const match_metadata& match, const seal_facts& facts, video_head& head,
                 model::seal& sealed) {
  if (head.has_open()) {
    sealed.set_mark_key(head.open().mark_key());
    sealed.set_moment(head.open().moment());
    *sealed.mutable_rotations() = head.open().rotations();
    return;
  }
  const millis segment_ms = coming_segment_ms(match, facts);
  sealed.set_mark_key(take_mark_key(head, segment_ms));
  overlay::match_state figures;
  figures.ParseFromString(sealed.figures());
  sealed.set_moment(overlay::has_news(figures));
  const auto played_ms = static_cast<millis>(head.previous().played_ms() + head.previous().duration_ms());
  note_period(head, figures, played_ms);
  const std::vector<millis> lengths = recent_lengths(match, facts);
  steer_packages(head,
                 {sealed.number(), packages::usual_ms(lengths), played_ms, facts.now_ms,
                  news_in(figures, head.previous().feed_seq()), facts.delivery,
                  own_ms(facts) > 0 ? own_ms(facts) : segment_ms},
                 sealed);
}

}  // namespace touchline::origin
