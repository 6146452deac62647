// Video that its encoder has encrypted. It is passed on as it is, and players get its keys from the encoder's
// own DRM.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "media/boxes.h"

namespace touchline::media::cenc {

/// A sample entry under the type that it had before it was encrypted.
box unprotected(const box& sample_entry);

/// That of each encrypted track, such as "cbcs".
std::vector<std::string_view> schemes_of(std::string_view init);

/// The attributes of an EXT-X-KEY tag for each DRM system that has a `pssh` box in it.
std::vector<std::string> key_tags_of(std::string_view init);

/// Points each `saio` box at its `senc` box again, in a `moof` box that has been rewritten and ends `out`.
void mend_table_offsets(std::string& out, std::size_t moof_at);

}  // namespace touchline::media::cenc
