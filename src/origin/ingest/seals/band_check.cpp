// The part of sealing that keeps video out of a match if edges could not add the match's bands to it, or
// encrypt it.
#include "origin/ingest/seals/sealing.h"
#include "origin/ingest/seals/video_checks.h"
#include "pixels/further_bases.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

publish_result verify(const std::string& init, const std::string& base, bool multiplex,
                      std::shared_ptr<band_verifier> verifier) {
  if (const auto refusal = pixels::check_further_bases(base, multiplex)) {
    return {422, *refusal};
  }
  try {
    if (!multiplex && pixels::cause_to_go_without_bands(init)) {
      return {};
    }
    if (multiplex && !verifier) {
      verifier = std::make_shared<band_verifier>();
    }
    const auto refusal =
        verifier ? verifier->verify(init, multiplex, base) : pixels::verify_segment(init, base);
    return refusal ? publish_result{422, *refusal} : publish_result{};
  } catch (const std::exception& failure) {
    log::error("a segment could not be verified", {{"cause", failure.what()}});
    return {503, std::string("This origin cannot verify video, so try another: ") + failure.what()};
  }
}

}  // namespace

bool sealing::takes_bands(const match_metadata& match, const band_subject& subject,
                          const callback& on_refusal) {
  const auto& [init_hash, multiplex, base, verifier] = subject;
  const model::catalogue& choices = match.video().info().choices();
  if (!checks_video(choices)) {
    return true;
  }
  if (const auto known = band_verdicts_.find(init_hash + base.hash); known != band_verdicts_.end()) {
    if (known->second.status == 503) {
      answer(known->second);
    } else if (known->second.status != 200) {
      on_refusal(known->second);
    }
    return known->second.status == 200;
  }
  if (init_hash.empty()) {
    answer_if_fresh({422, choices.pixels() ? pixels::refusal_for("no initialisation segment came before it")
                                           : check_init(choices, "").value()});
    return false;
  }
  const shared_bytes init = bytes_of({init_hash});
  const shared_bytes bytes = init ? bytes_of(base) : nullptr;
  if (bytes) {
    context().verifications.verify(
        fmt::format("{:d}{:d}{:d}", choices.pixels(), choices.has_protection(), multiplex) + init_hash +
            base.hash,
        std::max<millis>(segment_period_ms, match.video().previous().duration_ms()),
        [init, bytes, subject, bands = choices.pixels(), encrypts = choices.has_protection()] {
          if (const auto refusal = encrypts ? media::cenc::check_encryptable(*init, *bytes) : std::nullopt) {
            return publish_result{422, *refusal};
          }
          return bands ? verify(*init, *bytes, subject.multiplex, subject.verifier) : publish_result{};
        },
        then([this, key = init_hash + base.hash](publish_result verdict) {
          band_verdicts_[key] = std::move(verdict);
        }));
  }
  return false;
}

shared_bytes sealing::bytes_of(const blob& item) {
  if (item.bytes) {
    return item.bytes;
  }
  if (const auto known = blobs_read_.find(item.hash); known != blobs_read_.end()) {
    return known->second;
  }
  context().blobs.read(item.hash, then([this, hash = item.hash](shared_bytes bytes) {
                         if (bytes) {
                           blobs_read_[hash] = std::move(bytes);
                         } else {
                           answer({503, "This origin cannot read the video that it needs. Try another."});
                         }
                       }));
  return nullptr;
}

}  // namespace touchline::origin
