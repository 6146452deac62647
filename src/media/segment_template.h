// An fMP4 media segment with one track's samples rewritten, and with gaps after some of them. Filling the
// gaps copies only the `moof` boxes whose sizes and offsets they change, so many segments share all the rest.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"
#include "util/types.h"

namespace touchline::media {

class segment_template {
 public:
  /// Appends a sample's replacement to `out`, and says whether a gap follows it. Called in decoding order.
  using sample_rewriter = absl::FunctionRef<bool(std::string_view sample, std::string& out)>;
  using buffers = std::vector<shared_bytes>;

  /// Other tracks' samples are kept, and indexes (`sidx`) are dropped. Throws `unsupported`.
  segment_template(std::string_view segment, std::uint32_t track_id, sample_rewriter rewrite);

  /// The segment, with one entry of `gaps` in each gap.
  [[nodiscard]] buffers fill(std::span<const buffers> gaps) const;

 private:
  /// A 32-bit field that grows by the size of gaps [first_gap, end_gap).
  struct patch {
    std::size_t at = 0;
    std::size_t first_gap = 0;
    std::size_t end_gap = 0;
  };
  struct piece {
    shared_bytes bytes;
    std::vector<patch> patches;
    bool gap_follows = false;
  };
  class builder;
  friend std::string separate_track(std::string_view multiplex, std::uint32_t track_id);
  friend std::string with_lead(std::string_view segment, const model::retiming& sound);

  std::vector<piece> pieces_;
};

/// One track's samples, in decoding order. Throws `unsupported`.
std::vector<std::string_view> samples_of(std::string_view segment, std::uint32_t track_id);

/// The fragments of one track of a multiplex (multiplex.h), which go with its separate init. Empty if it has
/// none. Throws `unsupported`.
std::string separate_track(std::string_view multiplex, std::uint32_t track_id);

/// The segment with the `lead` of one stream of sound. The samples that stay keep their times. Its `tfdt`
/// boxes must have 64 bits. Throws `unsupported`.
std::string with_lead(std::string_view segment, const model::retiming& sound);

}  // namespace touchline::media
