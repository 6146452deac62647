// Which bytes of each sample are encrypted, and the boxes that say so (ISO/IEC 23001-7, 7.1 and 7.2). The IV
// is constant, so they hold nothing else.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::media::cenc {

struct subsample {
  std::size_t clear_bytes = 0;
  std::size_t protected_bytes = 0;

  bool operator==(const subsample&) const = default;
};

/// Empty if the whole sample is protected, as sound is.
using subsample_map = absl::InlinedVector<subsample, 3>;

/// `saiz` gives the size of a sample's entry in one byte.
constexpr std::size_t max_subsamples = 42;

/// Clear bytes join the subsample that follows them.
void append(subsample_map& map, subsample next);

/// For the samples of one `traf`. Empty if its track is clear.
using sample_table = std::vector<subsample_map>;

/// Whether a child of `traf` is one of those that add_tables() writes.
bool is_table(std::string_view box_type);

/// By track, for all of a segment's fragments. A clear track has none. Throws `unsupported` if samples have
/// IVs.
std::map<std::uint32_t, sample_table> read_tables(std::string_view segment);

/// `head` starts with a `moof` box in which every `trun` has an offset that counts from that box. `tables`
/// has an entry for each `traf`. Throws `unsupported` if a sample has too many subsamples.
std::string add_tables(std::string_view head, std::span<const sample_table> tables);

}  // namespace touchline::media::cenc
