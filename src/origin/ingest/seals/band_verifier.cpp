#include "origin/ingest/seals/band_verifier.h"

#include <future>
#include <vector>

#include "media/multiplex.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "pixels/base_track.h"

namespace touchline::origin {

std::optional<std::string> band_verifier::rendition::verify_next(std::string_view parts) {
  if (id_in_multiplex == 0) {
    return verifier.verify_next(parts);
  }
  try {
    const std::string own = media::separate_track(parts, id_in_multiplex);
    return own.empty() ? std::nullopt : verifier.verify_next(own);
  } catch (const media::unsupported& cause) {
    return pixels::refusal_for(cause.what());
  }
}

void band_verifier::begin(const std::string& init, bool multiplex) {
  init_ = init;
  renditions_.clear();
  verified_bytes_ = 0;
  refusal_.reset();
  if (!multiplex) {
    renditions_.emplace_back(0, init);
    return;
  }
  for (media::separate_init& track : media::split_init(init)) {
    if (track.video && !pixels::cause_to_go_without_bands(track.bytes)) {
      renditions_.emplace_back(track.id_in_multiplex, std::move(track.bytes));
    }
  }
}

std::optional<std::string> band_verifier::verify(const std::string& init, bool multiplex,
                                                 std::string_view so_far) {
  const std::scoped_lock lock(mutex_);
  if (init != init_) {
    begin(init, multiplex);
  }
  if (so_far.size() <= verified_bytes_) {
    return std::nullopt;
  }
  if (refusal_) {
    return refusal_;
  }
  init_.clear();  // if this throws, the decoders are somewhere in mid-part
  std::vector<std::future<std::optional<std::string>>> verdicts;
  verdicts.reserve(renditions_.size());
  for (rendition& each : renditions_) {
    verdicts.push_back(
        std::async(std::launch::async, &rendition::verify_next, &each, so_far.substr(verified_bytes_)));
  }
  for (auto& verdict : verdicts) {
    if (auto refusal = verdict.get()) {
      refusal_ = std::move(refusal);
    }
  }
  init_ = init;
  verified_bytes_ = refusal_ ? verified_bytes_ : so_far.size();
  return refusal_;
}

}  // namespace touchline::origin
