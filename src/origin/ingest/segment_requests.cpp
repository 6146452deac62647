// A segment whose publisher gives its number and its own time, and the parts of one.
#include <fmt/format.h>

#include <algorithm>

#include "media/parts.h"
#include "origin/ingest/requests.h"
#include "origin/ingest/sealing.h"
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
      return true;
    }
    return false;
  }

  void refuse_conflict(const match_metadata& match) {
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

model::part describe_part(const video_head& head, std::string_view bytes, std::uint32_t index,
                          std::uint32_t planned) {
  const auto timing = place_published(head, bytes, 0).timing;
  model::part part;
  part.set_hash(util::sha256(bytes));
  part.set_size(static_cast<std::uint32_t>(bytes.size()));
  part.set_duration_ms(timing ? static_cast<std::uint32_t>(timing->duration_ms)
                              : media::part_share(segment_period_ms, index, planned));
  return part;
}

/// All of a segment's bytes. If it is open, they close it.
class published_segment final : public numbered_upload {
 public:
  published_segment(const publishing_context& context, std::string name, std::uint64_t number, millis time_ms,
                    std::string bytes, std::uint32_t planned_parts)
      : numbered_upload(context, std::move(name), number, time_ms),
        base_(blob::of(std::move(bytes))),
        planned_parts_(planned_parts) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    if (number() < head.next()) {
      check_repeat(match);
    } else if (number() < next_number(head)) {
      close(match);
    } else if (may_begin(match) &&
               takes_bands(match, head.init().hash(), base_,
                           [this](const auto& refusal) { answer_if_fresh(refusal); }) &&
               secure(base_)) {
      seal(match, head, facts(head, head.info().choices().pixels() ? 1 : planned_parts_));
    }
  }

  [[nodiscard]] segment_facts facts(const video_head& head, std::uint32_t planned) const {
    segment_facts segment{base_.hash, base_.bytes->size(), place_published(head, *base_.bytes, time_ms())};
    for (const std::string_view part : media::split_parts(*base_.bytes, planned)) {
      segment.parts.push_back(describe_part(head, part, segment.parts.size(), planned));
      segment.planned_parts = planned;
    }
    return segment;
  }

  void close(const match_metadata& match) {
    const model::seal& open = match.video().open();
    const segment_facts segment = facts(match.video(), open.planned_parts());
    const auto same =
        std::ranges::mismatch(open.parts(), segment.parts, {}, &model::part::hash, &model::part::hash);
    if (open.time_ms() != time_ms() || same.in1 != open.parts().end()) {
      refuse_conflict(match);
    } else if (secure(base_)) {
      commit(match.id(), close_segment(match, {segment, cluster_time_ms(), signature()}),
             sealed(201, number()));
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
    const auto stored = match.seal(static_cast<segment_number>(number()));
    answer(sealed(stored && stored->sealed_by() == signature() ? 201 : 200, number()));
  }

  blob base_;
  std::uint32_t planned_parts_;
};

/// One part that is not the last. The first opens the segment.
class published_part final : public numbered_upload {
 public:
  published_part(const publishing_context& context, std::string name, const segment_label& segment,
                 std::uint32_t index, std::string bytes)
      : numbered_upload(context, std::move(name), segment.number, segment.time_ms),
        part_(blob::of(std::move(bytes))),
        index_(static_cast<int>(index)),
        planned_(segment.planned_parts) {}

 private:
  void step(const match_metadata& match) override {
    const video_head& head = match.video();
    // Only all of the bytes can tell a repeat from a conflict, or show that they can take bands.
    if (number() < head.next() || head.info().choices().pixels()) {
      answer(sealed(200, number()));
    } else if (number() < next_number(head)) {
      extend(match);
    } else if (index_ > 0) {
      refuse_conflict(match);
    } else if (may_begin(match) && secure(part_)) {
      seal(match, head,
           {.place = place_published(head, *part_.bytes, time_ms()),
            .parts = {describe_part(head, *part_.bytes, 0, planned_)},
            .planned_parts = planned_,
            .opens = true});
    }
  }

  void extend(const match_metadata& match) {
    const model::seal& open = match.video().open();
    const bool stored = index_ < open.parts_size();
    if (open.time_ms() != time_ms() || open.planned_parts() != planned_ || index_ > open.parts_size() ||
        (stored && open.parts(index_).hash() != part_.hash)) {
      refuse_conflict(match);
    } else if (stored) {
      answer(sealed(200, number()));
    } else if (secure(part_)) {
      video_head head = match.video();
      *head.mutable_open()->add_parts() = describe_part(head, *part_.bytes, index_, planned_);
      commit(match.id(), replace_head(match, head), sealed(201, number()));
    }
  }

  blob part_;
  int index_;
  std::uint32_t planned_;
};

}  // namespace

submission put_segment(const publish_queue& at, std::string name, std::uint64_t number, millis time_ms,
                       std::string bytes, std::uint32_t planned_parts) {
  const std::size_t size = bytes.size();
  return {std::make_shared<published_segment>(at.context(), std::move(name), number, time_ms,
                                              std::move(bytes), planned_parts),
          lane::video, size};
}

submission put_part(const publish_queue& at, std::string name, const segment_label& segment,
                    std::uint32_t index, std::string bytes) {
  const std::size_t size = bytes.size();
  return {std::make_shared<published_part>(at.context(), std::move(name), segment, index, std::move(bytes)),
          lane::video, size};
}

}  // namespace touchline::origin
