// Bytes or a message as one Zstandard frame, with the frame's checksum.
#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <string>
#include <string_view>

namespace touchline::feed {

/// What `plain` has in common with `prefix` costs next to nothing, and the reader must have that prefix too.
std::string pack(std::string_view plain, std::string_view prefix = {});
/// Nothing if the frame is damaged, was made with another prefix, or holds more than `max_bytes`.
std::optional<std::string> unpack(std::string_view packed, std::size_t max_bytes,
                                  std::string_view prefix = {});

std::string pack_message(const google::protobuf::MessageLite& message);
bool unpack_message(std::string_view bytes, std::size_t max_bytes, google::protobuf::MessageLite& into);

}  // namespace touchline::feed
