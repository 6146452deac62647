#include "origin/ingest/seals/succession.h"

#include <algorithm>
#include <stdexcept>

namespace touchline::origin {
namespace {

void require(bool holds, const char* broken) {
  if (!holds) {
    throw std::logic_error(broken);
  }
}

void check_numbers(const video_head& last, const video_head& next, bool stores_seal) {
  require(next.next() == last.next() + (stores_seal ? 1 : 0), "a segment's number and its seal would differ");
  require(last.first() <= next.first() && next.first() <= next.next(), "an expired segment would return");
  require(last.info().ended_ms() == 0 || (next.info().ended_ms() != 0 && !stores_seal && !next.has_open()),
          "a match that has ended would go on");
}

void check_events(const match_metadata& match, const previous_segment& newest) {
  const previous_segment& before = match.video().previous();
  require(newest.time_ms() >= before.time_ms(), "a segment would be earlier than the last");
  require(newest.feed_seq() >= before.feed_seq(), "a segment would show fewer events than the last");
  require(newest.feed_seq() <= std::max(before.feed_seq(), match.loaded_through()),
          "a segment would show events that are not stored");
}

/// Viewers have had its parts so far.
void check_open_segment(const model::seal& open, const video_head& next, bool closes) {
  require(next.previous().feed_seq() == open.feed_seq(), "an open segment's events would change");
  require(closes || std::ranges::mismatch(open.parts(), next.open().parts(), {}, &model::part::hash,
                                          &model::part::hash)
                            .in1 == open.parts().end(),
          "a part that was published would change");
}

}  // namespace

void check_succession(const match_metadata& match, const video_head& next, const transaction& along_with) {
  const video_head& last = match.video();
  const bool stores_seal = std::ranges::any_of(
      along_with.puts,
      [key = key_of(record::seal, match.id(), last.next())](const auto& put) { return put.first == key; });
  check_numbers(last, next, stores_seal);
  if (!next.info().deleted()) {
    check_events(match, next.previous());
  }
  if (last.has_open()) {
    check_open_segment(last.open(), next, stores_seal);
  }
}

}  // namespace touchline::origin
