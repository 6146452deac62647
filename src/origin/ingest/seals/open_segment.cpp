// The part of sealing that carries on with a segment which is open, however it was published.
#include "origin/encoder/state.h"
#include "origin/ingest/seals/sealing.h"
#include "origin/ingest/seals/video_checks.h"

namespace touchline::origin {

bool sealing::extend_open(const match_metadata& match, const arrived_parts& arrived) {
  const model::seal& open = match.video().open();
  const auto [kept, given] =
      std::ranges::mismatch(open.parts(), arrived.parts, {}, &model::part::hash, &blob::hash);
  const bool stored = given == arrived.parts.end();
  if (!match.video().has_open() || open.planned_parts() != arrived.planned ||
      (!stored && kept != open.parts().end())) {
    return false;
  }
  if (stored) {
    answer(sealed(200, open.number()));
    return true;
  }
  const bool fits =
      !checks_video(match.video().info().choices()) || open_takes_bands(match, arrived.joined(), arrived);
  const std::span added(given, arrived.parts.end());
  if (!answered() && secure_all(added) && fits) {
    video_head head = match.video();
    for (const blob& part : added) {
      head.mutable_open()->mutable_parts()->Add(
          describe_part(head, *part.bytes, head.open().parts_size(), arrived.planned));
    }
    commit(match.id(), replace_head(match, head), sealed(201, open.number()));
  }
  return true;
}

bool sealing::close_open(const match_metadata& match, const blob& base, const arrived_parts& arrived) {
  if (!match.video().has_open()) {
    return false;
  }
  const model::seal& open = match.video().open();
  const std::vector<model::part> parts = describe_parts(match.video(), *base.bytes, open.planned_parts());
  if (std::ranges::mismatch(open.parts(), parts, {}, &model::part::hash, &model::part::hash).in1 !=
      open.parts().end()) {
    return false;
  }
  const bool fits = open_takes_bands(match, base, arrived);
  if (!answered() && secure(base) && fits) {
    commit(match.id(), close_as(match, base, parts, ended_by::publisher), sealed(201, open.number()));
  }
  return true;
}

bool sealing::open_takes_bands(const match_metadata& match, const blob& so_far,
                               const arrived_parts& arrived) {
  const video_head& head = match.video();
  const encoder_run* run = encoder::find_run(head.encoders(), head.encoders().open_run());
  const bool multiplex = run != nullptr && encoder::is_multiplex(*run);
  return takes_bands(
      match, {multiplex ? run->init().hash() : head.init().hash(), multiplex, so_far, arrived.verifier},
      [this](const publish_result& refusal) { answer(refusal); });
}

}  // namespace touchline::origin
