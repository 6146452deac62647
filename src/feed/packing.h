// A message as one Zstandard frame, with the frame's checksum.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

namespace touchline::feed {

std::string pack_message(const google::protobuf::MessageLite& message);
/// False if the bytes are damaged, or hold more than `max_bytes`.
bool unpack_message(std::string_view bytes, std::size_t max_bytes, google::protobuf::MessageLite& into);

}  // namespace touchline::feed
