// RTMP's messages, which travel in interleaved chunks (RTMP 1.0, 5.3).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace touchline::ingest {

enum class rtmp_type : std::uint8_t {
  set_chunk_size = 1,
  acknowledgement = 3,
  user_control = 4,
  window_size = 5,
  peer_bandwidth = 6,
  audio = 8,
  video = 9,
  metadata = 18,
  command = 20,
};

struct rtmp_message {
  rtmp_type type{};
  std::string body;
  std::uint32_t stream = 0;
  std::uint32_t time_ms = 0;
};

class rtmp_chunk_reader {
 public:
  /// Takes whole chunks off the front of `input`, until one completes a message.
  std::optional<rtmp_message> read(std::string_view& input);

 private:
  /// A header leaves out what is as in the one before it.
  struct header {
    rtmp_type type{};
    std::uint32_t length = 0;
    std::uint32_t time_ms = 0;
    std::uint32_t step_ms = 0;
    bool extended_time = false;
  };
  struct chunk_stream {
    header last;
    std::string body;  // so far
  };

  /// Null if the chunk is not whole yet.
  chunk_stream* read_chunk(std::string_view& input);

  std::map<std::uint64_t, chunk_stream> streams_;
  std::size_t chunk_bytes_ = 128;
};

/// In chunks of the default size.
std::string rtmp_chunks_of(const rtmp_message& message);

}  // namespace touchline::ingest
