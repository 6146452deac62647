// A segment whose publisher gives its number and its own time.
#include <fmt/format.h>

#include "origin/ingest/requests.h"
#include "origin/ingest/sealing.h"
#include "origin/metadata/fingerprints.h"

namespace touchline::origin {
namespace {

/// Every later own time must be higher, so one that jumps ahead would stop the match until time caught up.
constexpr millis max_lead_ms = 10'000;

class published_segment final : public sealing {
 public:
  published_segment(const publishing_context& context, std::string name, std::uint64_t number, millis time_ms,
                    std::string bytes)
      : sealing(context, std::move(name)),
        base_(blob::of(std::move(bytes))),
        number_(number),
        time_ms_(time_ms) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    const previous_segment& previous = head.previous();
    // A publisher that is faster than real time may get ahead of the clock, a segment at a time.
    const millis latest_ms = std::max(cluster_time_ms(), previous.time_ms() + previous.duration_ms());
    if (number_ < head.next()) {
      check_repeat(match);
    } else if (head.info().ended_ms() != 0) {
      answer(match_has_ended(match));
    } else if (number_ > head.next()) {
      answer_if_fresh(
          {409, fmt::format("Segments have no gaps. Send segment {} first.", head.next()), head.next()});
    } else if (number_ > 0 && time_ms_ <= previous.time_ms()) {
      answer_if_fresh({422, fmt::format("Touchline-Time must be after the last segment's, which is {}.",
                                        previous.time_ms())});
    } else if (time_ms_ > latest_ms + max_lead_ms) {
      answer_if_fresh(
          {422, fmt::format("Touchline-Time is {} ms ahead of the origins' clock, and the limit is {}. "
                            "Give it in Unix milliseconds, and check the publisher's clock.",
                            time_ms_ - cluster_time_ms(), max_lead_ms)});
    } else if (takes_bands(match, head.init().hash(), base_,
                           [this](const auto& refusal) { answer_if_fresh(refusal); }) &&
               secure(base_)) {
      seal(match, head, {base_.hash, base_.bytes->size(), place_published(head, *base_.bytes, time_ms_)});
    }
  }

  void check_repeat(const match_metadata& match) {
    const video_head& head = match.video();
    const std::uint64_t page_number = number_ / segments_a_page;
    const std::string* page = page_number == head.next() / segments_a_page
                                  ? &head.open_segment_page()
                                  : fingerprint_page(record::segment_fingerprints, match.id(), page_number);
    if (page == nullptr) {
      return;
    }
    if (fingerprint_at(*page, number_ % segments_a_page) != segment_fingerprint(base_.hash, time_ms_)) {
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

  blob base_;
  std::uint64_t number_;
  millis time_ms_;
};

}  // namespace

submission put_segment(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes) {
  const std::size_t size = bytes.size();
  return {
      std::make_shared<published_segment>(at.context(), std::move(name), number, time_ms, std::move(bytes)),
      lane::video, size};
}

}  // namespace touchline::origin
