#include "origin/ingest/seals/showing.h"

#include "origin/ingest/seals/marking.h"
#include "overlay/input/sponsors.h"
#include "overlay/state.pb.h"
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

void steer_packages(video_head& head, const packages::sealing_segment& segment, model::seal& sealed) {
  for (const model::sponsor& record : sealed.sponsors()) {
    if (!record.has_package() || record.withdrawn()) {
      continue;
    }
    model::package terms = record.package();
    terms.clear_entries();
    for (const model::package_entry& entry : record.package().entries()) {
      if (!overlay::is_withdrawn(head.info().choices(), entry.sponsor())) {
        *terms.add_entries() = entry;
      }
    }
    packages::steered_rotation& state = rotation_of(head, record.index());
    packages::steer(state, terms, segment);
    *sealed.add_rotations() = state.rotation();
  }
}

}  // namespace

millis coming_segment_ms(const match_metadata& match, const seal_facts& facts) {
  constexpr segment_number recent = 4;
  const segment_number number = match.video().next();
  const auto& timing = facts.segment.place.timing;
  millis longest_ms = facts.segment.opens || !timing ? 0 : timing->duration_ms;
  for (segment_number back = 1; back <= std::min(recent, number); ++back) {
    const auto stored = match.seal(number - back);
    longest_ms = std::max<millis>(longest_ms, stored ? stored->sealed().duration_ms() : 0);
  }
  return longest_ms > 0 ? longest_ms : segment_period_ms;
}

void fix_showing(const match_metadata& match, const seal_facts& facts, video_head& head,
                 model::seal& sealed) {
  if (head.has_open()) {
    sealed.set_mark_key(head.open().mark_key());
    *sealed.mutable_rotations() = head.open().rotations();
    return;
  }
  const millis segment_ms = coming_segment_ms(match, facts);
  sealed.set_mark_key(take_mark_key(head, segment_ms));
  overlay::match_state figures;
  figures.ParseFromString(sealed.figures());
  const auto played_ms = static_cast<millis>(head.previous().played_ms() + head.previous().duration_ms());
  note_period(head, figures, played_ms);
  steer_packages(head,
                 {sealed.number(), segment_ms, played_ms, facts.now_ms,
                  news_in(figures, head.previous().feed_seq()), facts.delivery},
                 sealed);
}

}  // namespace touchline::origin
