// etcd checksums its log, but not the file from which a member answers reads. So each value of the store ends
// in a checksum of its own.
//
// The checksum reads as a protobuf field that no record has, so a build that knows nothing of it skips it.
// Its tag is padded. Such a build writes the tag back unpadded when it changes the record, and the value then
// counts as having no checksum, as those that it wrote itself do.
//
// The checksum covers the key too. One that covers only the value, as those of 0.6.0 do, has another tag.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace touchline::origin {

/// `key` is relative to the cluster's prefix. If it is empty, the checksum covers only the value.
std::string with_checksum(std::string value, std::string_view key = {});

/// Nothing if the value has a checksum that does not match.
std::optional<std::string> without_checksum(std::string stored, std::string_view key = {});

}  // namespace touchline::origin
