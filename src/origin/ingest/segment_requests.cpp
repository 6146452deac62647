// Sealing. A seal must cover every event that any origin confirmed before its request began, and it costs no
// extra read to be sure of that: either a stored event is too late for the segment, and nothing after it can
// matter, or the seal is conditional on the event head too. If that condition fails, the answer names all the
// events that the seal must cover, and the second try drops the condition. Events can thus cost video one
// round trip and never more.
#include <fmt/format.h>

#include "origin/ingest/requests.h"
#include "origin/ingest/seal_draft.h"
#include "origin/metadata/fingerprints.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

/// Every later own time must be higher, so one in the wrong unit would stop the match for good.
constexpr millis max_lead_ms = millis{366} * 24 * 3600 * 1000;

verdict sealed(int status, std::uint64_t number) {
  return {status, fmt::format(R"({{"segment":{}}})", number)};
}

class sealing : public operation {
 public:
  sealing(const publishing_context& parts, std::string name, std::string bytes)
      : operation(parts, std::move(name)), base_(blob::of(std::move(bytes))) {}

 protected:
  [[nodiscard]] const blob& base() const { return base_; }

  void refuse_after_end(const match_metadata& match) {
    answer({409, "The match has ended. Publish to a new match.", match.video().next()});
  }

  void seal(const match_metadata& match, const placing& place) {
    if (!secure(base_)) {
      return;
    }
    const std::uint64_t feed_seq = prefix_for(match, place.time_ms);
    const bool closed = feed_seq < match.loaded_through();
    if (!closed && match.loaded_through() < events_at_conflict().value_or(match.stored_through())) {
      return;
    }
    std::optional<unchanged> no_new_events;
    if (!closed && !events_at_conflict()) {
      no_new_events = {key_of(record::event_head, match.id()), match.events_at()};
    }
    compute(parts().video_worker,
            event_applier::for_seal(match, parts().ahead.nearest(match, feed_seq), feed_seq),
            then([this, &match, place, no_new_events,
                  from = match.video_at()](const event_applier::result& folded) {
              if (match.video_at() == from) {
                write(match, place, folded, no_new_events);
              }
            }));
  }

 private:
  void write(const match_metadata& match, const placing& place, const event_applier::result& folded,
             const std::optional<unchanged>& no_new_events) {
    if (!folded.sound) {
      answer({500, "This release cannot read the match's stored state. Run the release that wrote it."});
      return;
    }
    transaction work = seal_next(
        match, {base_.hash, place, parts().clock.wall_ms(), signature(), base_.bytes->size()}, folded);
    if (no_new_events) {
      work.conditions.push_back(*no_new_events);
    }
    if (!place.break_cause.empty() && !std::exchange(break_reported_, true)) {
      const std::string cause(place.break_cause);
      util::counter("touchline_discontinuities_total", "Segments that did not carry on from the one before",
                    {{"cause", cause}})
          .Increment();
      log::warn("discontinuity",
                {{"match", match_name()}, {"segment", match.video().next()}, {"cause", cause}});
    }
    commit(match.id(), std::move(work), sealed(201, match.video().next()));
  }

  blob base_;
  bool break_reported_ = false;
};

class published_segment final : public sealing {
 public:
  published_segment(const publishing_context& parts, std::string name, std::uint64_t number, millis time_ms,
                    std::string bytes)
      : sealing(parts, std::move(name), std::move(bytes)), number_(number), time_ms_(time_ms) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    if (number_ < head.next()) {
      judge_repeat(match);
    } else if (head.info().ended_ms() != 0) {
      refuse_after_end(match);
    } else if (number_ > head.next()) {
      answer_if_fresh(
          {409, fmt::format("Segments have no gaps. Send segment {} first.", head.next()), head.next()});
    } else if (number_ > 0 && time_ms_ <= head.previous().time_ms()) {
      answer_if_fresh({422, fmt::format("Touchline-Time must be after the last segment's, which is {}.",
                                        head.previous().time_ms())});
    } else if (time_ms_ > parts().clock.wall_ms() + max_lead_ms) {
      answer({422, "Touchline-Time is over a year ahead. Give it in Unix milliseconds."});
    } else {
      seal(match, place_published(head, *base().bytes, time_ms_));
    }
  }

  void judge_repeat(const match_metadata& match) {
    const video_head& head = match.video();
    const std::uint64_t page_number = number_ / segments_a_page;
    const std::string* page = page_number == head.next() / segments_a_page
                                  ? &head.open_segment_page()
                                  : page_of_prints(record::segment_prints, match.id(), page_number);
    if (page == nullptr) {
      return;
    }
    if (print_at(*page, number_ % segments_a_page) != segment_print(base().hash, time_ms_)) {
      answer_if_fresh({409,
                       fmt::format("Segment {} is stored with other bytes or another Touchline-Time, and "
                                   "cannot change. Go on from `expected`.",
                                   number_),
                       head.next()});
      return;
    }
    const auto stored = match.seal(static_cast<segment_number>(number_));
    answer(sealed(stored && stored->sealed_by() == signature() ? 201 : 200, number_));
  }

  std::uint64_t number_;
  millis time_ms_;
};

class ingested_segment final : public sealing {
 public:
  ingested_segment(const publishing_context& parts, std::string name, std::uint64_t encoder_number,
                   millis delay_ms, std::string bytes)
      : sealing(parts, std::move(name), std::move(bytes)),
        encoder_number_(encoder_number),
        filmed_until_ms_(parts.clock.wall_ms() - delay_ms) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    if (!match.has_all_seals()) {
      return;
    }
    if (const auto own = own_seal(match)) {
      answer(sealed(201, *own));
    } else if (head.previous().has_encoder_number() && head.previous().encoder_number() == encoder_number_ &&
               head.previous().base_hash() == base().hash) {
      answer_if_fresh(sealed(200, head.next() - 1));
    } else if (head.info().ended_ms() != 0) {
      refuse_after_end(match);
    } else if (head.init().timescale() == 0) {
      answer_if_fresh(
          {409, "No initialisation segment has arrived. Restart the encoder, which sends it once."});
    } else if (const auto place = place_ingested(head, *base().bytes, encoder_number_, filmed_until_ms_)) {
      seal(match, *place);
    } else {
      answer_if_fresh({422,
                       "This is not an fMP4 segment of the last initialisation segment. Restart the encoder, "
                       "with -hls_segment_type fmp4."});
    }
  }

  /// The number is not given, so a write whose answer was lost has to be looked for.
  std::optional<segment_number> own_seal(const match_metadata& match) {
    first_possible_ = first_possible_.value_or(match.video().next());
    for (segment_number number = *first_possible_; number < match.video().next(); ++number) {
      if (const auto stored = match.seal(number); stored && stored->sealed_by() == signature()) {
        return number;
      }
    }
    return std::nullopt;
  }

  std::uint64_t encoder_number_;
  millis filmed_until_ms_;
  std::optional<segment_number> first_possible_;
};

}  // namespace

submission put_segment(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes) {
  const std::size_t size = bytes.size();
  return {std::make_shared<published_segment>(at.parts(), std::move(name), number, time_ms, std::move(bytes)),
          lane::video, size};
}

submission ingest_segment(const publish_queue& at, std::string name, std::uint64_t encoder_number,
                          millis delay_ms, std::string bytes) {
  const std::size_t size = bytes.size();
  return {std::make_shared<ingested_segment>(at.parts(), std::move(name), encoder_number, delay_ms,
                                             std::move(bytes)),
          lane::video, size, encoder_patience_ms};
}

}  // namespace touchline::origin
