// A request that may seal a segment. A seal must cover every event that any origin confirmed before its
// request began, and it costs no extra read to be sure of that: either a stored event is too late for the
// segment, and nothing after it can matter, or the seal is conditional on the event head too. If that
// condition fails, the answer names all the events that the seal must cover, and the second try drops the
// condition. Events can thus cost video one round trip and never more.
#pragma once

#include <functional>
#include <map>

#include "origin/ingest/seals/arrived_parts.h"
#include "origin/ingest/seals/closing.h"
#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {

publish_result sealed(int status, std::uint64_t number);
publish_result match_has_ended(const match_metadata& match);

/// A segment that is to take bands, or its first parts.
struct band_subject {
  std::string init_hash;
  bool multiplex = false;
  blob base;                                // if it has no bytes, they are read from the blob store
  std::shared_ptr<band_verifier> verifier;  // of its upload, if that is in parts
};

class sealing : public closing {
 public:
  using closing::closing;

  static void register_metrics();

 protected:
  /// Seals the next segment, whose bytes are secure, and answers 201. `head` is the match's video head, with
  /// whatever else is to change with the seal. If a segment is open, that closes short first.
  void seal(const match_metadata& match, video_head head, const segment_facts& segment,
            std::function<void()> on_sealed = {});

  /// True if the segment is known to take any bands and any encryption that the match has. Otherwise it
  /// starts to find out, or calls `on_refusal` with a 422.
  bool takes_bands(const match_metadata& match, const band_subject& subject, const callback& on_refusal);
  /// Null while they are being read.
  shared_bytes bytes_of(const blob& item);

  /// Adds the newest of these parts to the open segment, or confirms that it has all. False, with nothing
  /// done, unless the open segment is made of these parts.
  bool extend_open(const match_metadata& match, const arrived_parts& arrived);
  /// The same for all of a segment's bytes, which close it.
  bool close_open(const match_metadata& match, const blob& base, const arrived_parts& arrived);

 private:
  bool open_takes_bands(const match_metadata& match, const blob& so_far, const arrived_parts& arrived);

  std::map<std::string, publish_result>
      band_verdicts_;  // that it has had, by the hashes of the init and of the base
  std::map<std::string, shared_bytes> blobs_read_;
};

}  // namespace touchline::origin
