#include "edge/delivery/parts_sent.h"

namespace touchline::edge {

bool parts_sent::has_bands_of(const shown_part& next) const {
  const bool follows_lead_in = next.ads && lead_in_ != 0 && next.part > lead_in_;
  return is_of(next.segment) && (unbroken_ || follows_lead_in) && next.part <= newest_ + 1 &&
         next.variant == variant_;
}

void parts_sent::add(const feed::match& match, const shown_part& sent) {
  const bool follows = has_bands_of(sent);
  if (is_of(sent.segment)) {
    unbroken_ = unbroken_ && follows;
  } else if (sent.part == 1 || sent.segment >= segment_) {
    owed_before_ = owed_before(match, sent.segment);
    segment_ = sent.segment;
    newest_ = 0;
    variant_ = sent.variant;
    ads_ = sent.ads;
    clean_ = sent.clean;
    unbroken_ = sent.part == 1;
    sponsor_.reset();
  } else {
    return;  // a straggler from a segment that the player has left
  }
  clean_ = sent.part == 1 ? sent.clean : clean_;  // the player may have begun the segment again
  if (!follows || !sent.ads) {
    lead_in_ = sent.ads ? sent.part : 0;
  }
  if (sent.part == 1 && sent.variant) {
    sponsor_ = sent.variant->sponsor;
  } else if (!had_sponsor_throughout(sent)) {
    sponsor_.reset();
  }
  if (sent.part >= newest_) {
    newest_ = sent.part;
    owed_.reset();
  }
}

bool parts_sent::had_sponsor_throughout(const shown_part& sent) const {
  return is_of(sent.segment) && sent.variant && sent.variant->sponsor == sponsor_;
}

void parts_sent::owe(const shown_part& sent, const impression& earned) {
  if (is_of(sent.segment) && sent.part == newest_) {
    owed_ = earned;
  }
}

std::optional<impression> parts_sent::owed_before(const feed::match& match, segment_number segment) const {
  if (is_of(segment)) {
    return owed_before_;
  }
  const auto closed = owed_ && segment == segment_ + 1 ? match.find(segment_) : nullptr;
  return closed && closed->sealed.parts_size() == newest_ ? owed_ : std::nullopt;
}

std::optional<impression> parts_sent::owed_at_end(const feed::match& match, const shown_part& again) const {
  const bool last = match.info.ended_ms() != 0 && again.segment + 1 == match.info.segment_count();
  return last && again.part == newest_ ? owed_before(match, again.segment + 1) : std::nullopt;
}

}  // namespace touchline::edge
