// A segment whose publisher gives its number and its own time, and the parts of one.
#include <fmt/format.h>

#include <algorithm>

#include "origin/ingest/requests/requests.h"
#include "origin/ingest/seals/sealing.h"
#include "origin/ingest/seals/uploaded_bases.h"
#include "origin/metadata/fingerprints.h"

namespace touchline::origin {
namespace {

/// Every later own time must be higher, so one that jumps ahead would stop the match until time caught up.
constexpr millis max_lead_ms = 10'000;

class numbered_upload : public sealing {
 public:
  numbered_upload(const publishing_context& context, std::string name, std::uint64_t number, millis time_ms)
      : sealing(context, std::move(name)), number_(number), time_ms_(time_ms) {}

 protected:
  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] millis time_ms() const { return time_ms_; }

  /// For a number that has not been taken. If not, the request is being refused.
  bool may_begin(const match_metadata& match) {
    const video_head& head = match.video();
    const previous_segment& previous = head.previous();
    const segment_number next = next_number(head);
    const millis last_ms = head.has_open() ? head.open().time_ms() : previous.time_ms();
    // A publisher that is faster than real time may get ahead of the clock, a segment at a time.
    const millis latest_ms = std::max(cluster_time_ms(), last_ms + previous.duration_ms());
    if (head.info().ended_ms() != 0) {
      answer(match_has_ended(match));
    } else if (number_ > next) {
      answer_if_fresh({409, fmt::format("Segments have no gaps. Send segment {} first.", next), next});
    } else if (number_ > 0 && time_ms_ <= last_ms) {
      answer_if_fresh(
          {422, fmt::format("Touchline-Time must be after the last segment's, which is {}.", last_ms)});
    } else if (time_ms_ > latest_ms + max_lead_ms) {
      answer_if_fresh(
          {422, fmt::format("Touchline-Time is {} ms ahead of the origins' clock, and the limit is {}. "
                            "Give it in Unix milliseconds, and check the publisher's clock.",
                            time_ms_ - cluster_time_ms(), max_lead_ms)});
    } else {
      return follows_namesake(head, time_ms_ - max_lead_ms);
    }
    return false;
  }

  /// For a segment or its first part. If not, that is being seen to, or the request is being refused.
  bool is_fit_and_secure(const match_metadata& match, const uploaded_bases& bases,
                         const arrived_parts& arrived) {
    if (bases.refusal) {
      answer({422, *bases.refusal});
      return false;
    }
    return takes_bands(match, {match.video().init().hash(), false, bases.usual(), arrived.verifier},
                       [this](const auto& refusal) { answer_if_fresh(refusal); }) &&
           secure_all(bases.blobs);
  }

  void refuse_conflict(const match_metadata& match) {
    if (!match.has_all_seals()) {
      return;  // only the seal can tell other bytes from the rest of a segment that closed short
    }
    const auto stored = match.seal(static_cast<segment_number>(number_));
    const bool closed_short = stored && stored->sealed().time_ms() == time_ms_ &&
                              std::cmp_less(stored->sealed().parts_size(), stored->sealed().planned_parts());
    answer_if_fresh({409,
                     fmt::format("Segment {} {}, and cannot change. Go on from `expected`.", number_,
                                 closed_short ? "closed short, as the rest of its parts did not come in time"
                                              : "is stored with other bytes or another Touchline-Time"),
                     next_number(match.video()), closed_short ? stored->sealed().parts_size() : 0});
  }

 private:
  std::uint64_t number_;
  millis time_ms_;
};

/// All of a segment's bytes. If it is open, they close it.
class published_segment final : public numbered_upload {
 public:
  published_segment(const publishing_context& context, std::string name, std::uint64_t number, millis time_ms,
                    std::string bytes, arrived_parts arrived)
      : numbered_upload(context, std::move(name), number, time_ms),
        bases_(uploaded_bases::of(std::move(bytes), arrived.planned)),
        arrived_(std::move(arrived)) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    if (number() < head.next()) {
      check_repeat(match);
    } else if (number() < next_number(head)) {
      if (head.open().time_ms() != time_ms() || !close_open(match, base_, arrived_)) {
        refuse_conflict(match);
      }
    } else if (may_begin(match) && is_fit_and_secure(match, bases_, arrived_)) {
      segment_facts segment{.hash = base_.hash,
                            .bytes = usual_size(*base_.bytes),
                            .place = place_published(head, *base_.bytes, time_ms()),
                            .parts = describe_parts(head, *base_.bytes, arrived_.planned),
                            .further_bases = bases_.further};
      segment.planned_parts = segment.parts.empty() ? 0 : arrived_.planned;
      seal(match, head, segment);
    }
  }

  void check_repeat(const match_metadata& match) {
    const video_head& head = match.video();
    const std::uint64_t page_number = number() / segments_a_page;
    const std::string* page = page_number == head.next() / segments_a_page
                                  ? &head.open_segment_page()
                                  : fingerprint_page(record::segment_fingerprints, match.id(), page_number);
    if (page == nullptr) {
      return;
    }
    if (fingerprint_at(*page, number() % segments_a_page) != segment_fingerprint(base_.hash, time_ms())) {
      refuse_conflict(match);
      return;
    }
    if (number() >= match.seals_held_to()) {
      return;  // only the seal can tell this request's own write from an earlier one
    }
    const auto stored = match.seal(static_cast<segment_number>(number()));
    if (stored && stored->sealed_by() == signature()) {
      answer_as_held(sealed(201, number()));
    } else {
      answer(sealed(200, number()));
    }
  }

  uploaded_bases bases_;
  blob base_ = bases_.usual();
  arrived_parts arrived_;
};

/// The newest of the parts that have arrived. The first opens the segment.
class published_part final : public numbered_upload {
 public:
  published_part(const publishing_context& context, std::string name, std::uint64_t number, millis time_ms,
                 arrived_parts arrived)
      : numbered_upload(context, std::move(name), number, time_ms), arrived_(std::move(arrived)) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    const blob& part = arrived_.parts.back();
    if (number() < head.next()) {  // only all of the bytes can tell a repeat from a conflict
      answer(sealed(200, number()));
    } else if (number() < next_number(head)) {
      if (head.open().time_ms() != time_ms() || !extend_open(match, arrived_)) {
        refuse_conflict(match);
      }
    } else if (arrived_.parts.size() > 1) {
      refuse_conflict(match);
    } else if (const auto bases = uploaded_bases::in_parts(part);
               may_begin(match) && is_fit_and_secure(match, bases, arrived_)) {
      seal(match, head,
           {.place = place_published(head, *part.bytes, time_ms()),
            .parts = {describe_part(head, *part.bytes, 0, arrived_.planned)},
            .planned_parts = arrived_.planned,
            .opens = true,
            .further_bases = bases.further});
    }
  }

  arrived_parts arrived_;
};

}  // namespace

submission put_segment(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes, arrived_parts arrived) {
  const std::size_t size = bytes.size();
  return {std::make_shared<published_segment>(at.context(), std::move(name), number, time_ms,
                                              std::move(bytes), std::move(arrived)),
          lane::video, size};
}

submission put_part(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                    arrived_parts arrived) {
  const std::size_t size = arrived.parts.back().bytes->size();
  return {
      std::make_shared<published_part>(at.context(), std::move(name), number, time_ms, std::move(arrived)),
      lane::video, size};
}

}  // namespace touchline::origin
