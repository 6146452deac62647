#include "origin/ingest/seals/showing.h"

#include "origin/ingest/seals/marking.h"

namespace touchline::origin {
namespace {

/// The longest of the last few, since one that an encoder's takeover cut short says nothing of the next.
millis coming_segment_ms(const match_metadata& match, const seal_facts& facts, const model::seal& sealed) {
  constexpr segment_number recent = 4;
  millis longest_ms = facts.segment.opens ? 0 : sealed.duration_ms();
  for (segment_number back = 1; back <= std::min(recent, sealed.number()); ++back) {
    const auto stored = match.seal(sealed.number() - back);
    longest_ms = std::max<millis>(longest_ms, stored ? stored->sealed().duration_ms() : 0);
  }
  return longest_ms > 0 ? longest_ms : segment_period_ms;
}

}  // namespace

void fix_showing(const match_metadata& match, const seal_facts& facts, video_head& head,
                 model::seal& sealed) {
  if (head.has_open()) {
    sealed.set_mark_key(head.open().mark_key());
    return;
  }
  const millis segment_ms = coming_segment_ms(match, facts, sealed);
  sealed.set_mark_key(take_mark_key(head, segment_ms));
}

}  // namespace touchline::origin
