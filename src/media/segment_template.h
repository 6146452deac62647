// An fMP4 media segment with one track's samples rewritten, and with gaps after some of them. Filling the
// gaps copies only the `moof` boxes whose sizes and offsets they change, so many segments share all the rest.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "media/cenc/subsamples.h"
#include "model/match.pb.h"
#include "util/types.h"

namespace touchline::media {

/// Given each sample of every track as it has been written, which it may encrypt in place. It says which
/// bytes are protected, or nothing for a track that is clear.
using sample_protector =
    absl::FunctionRef<std::optional<cenc::subsample_map>(std::uint32_t track_id, std::span<char> sample)>;

class segment_template {
 public:
  /// Appends a sample's replacement to `out`, and says whether a gap follows it. Called in decoding order.
  using sample_rewriter = absl::FunctionRef<bool(std::string_view sample, std::string& out)>;
  using buffers = std::vector<shared_bytes>;

  /// Other tracks' samples are kept, and indexes (`sidx`) are dropped. Throws `unsupported`.
  segment_template(std::string_view segment, std::uint32_t track_id, sample_rewriter rewrite,
                   std::optional<sample_protector> protect = std::nullopt);

  /// The segment, with one entry of `gaps` in each gap. If it has a protector, `gap_maps` describes each.
  [[nodiscard]] buffers fill(std::span<const buffers> gaps,
                             std::span<const cenc::subsample_map> gap_maps = {}) const;

 private:
  /// A 32-bit field that grows by the size of gaps [first_gap, end_gap).
  struct patch {
    std::size_t at = 0;
    std::size_t first_gap = 0;
    std::size_t end_gap = 0;
  };
  /// The sample that a gap ends.
  struct gap_owner {
    std::size_t gap = 0;
    std::size_t table = 0;
    std::size_t sample = 0;
  };
  struct piece {
    shared_bytes bytes;
    std::vector<patch> patches;
    bool gap_follows = false;
    // Of a protected fragment that has gaps, whose `moof` box gets its tables when they are filled.
    std::vector<cenc::sample_table> tables;
    std::vector<gap_owner> gap_owners;

    [[nodiscard]] std::vector<cenc::sample_table> tables_with(
        std::span<const cenc::subsample_map> gap_maps) const;
  };
  class builder;
  friend std::string separate_track(std::string_view multiplex, std::uint32_t track_id);
  friend std::string protect_samples(std::string_view segment, sample_protector protect);
  friend std::string with_lead(std::string_view segment, const model::retiming& sound);

  std::vector<piece> pieces_;
};

/// One track's samples, in decoding order. Throws `unsupported`.
std::vector<std::string_view> samples_of(std::string_view segment, std::uint32_t track_id);

/// The fragments of one track of a multiplex (multiplex.h), which go with its separate init. Empty if it has
/// none. Throws `unsupported`.
std::string separate_track(std::string_view multiplex, std::uint32_t track_id);

/// The segment with its samples as `protect` leaves them, and with the tables that describe them. Throws
/// `unsupported`.
std::string protect_samples(std::string_view segment, sample_protector protect);

/// The segment with the `lead` of one stream of sound. The samples that stay keep their times. Its `tfdt`
/// boxes must have 64 bits. Throws `unsupported`.
std::string with_lead(std::string_view segment, const model::retiming& sound);

}  // namespace touchline::media
