// A multiplex in chunks, as `touchline ingest --parts` has ffmpeg write it.
#pragma once

#include "media/parts.h"
#include "support/ffmpeg.h"

namespace touchline::testing {

struct chunked_output {
  static constexpr std::size_t parts = 5;

  std::string init;
  std::vector<std::string> chunks;

  [[nodiscard]] std::string segment(std::size_t index, std::size_t part_count = parts) const {
    std::string bytes;
    for (std::size_t part = 0; part < part_count; ++part) {
      bytes += chunks.at((index * parts) + part);
    }
    return bytes;
  }
};

/// `arguments` give the inputs and codecs. Segments last 2 s and chunks 0.4 s.
inline chunked_output encode_multiplex(const std::string& arguments) {
  const std::filesystem::path folder = encoded_once(
      fmt::format("{} -force_key_frames 'expr:gte(t,n_forced*2)' -frag_duration 399999 "
                  "-movflags frag_keyframe+empty_moov+delay_moov+default_base_moof+skip_trailer a.mp4",
                  arguments));
  const std::string file = util::read_file(folder / "a.mp4");
  chunked_output output{file.substr(0, file.find("moof") - 4)};
  for (auto rest = std::string_view(file).substr(output.init.size());
       const auto chunk = media::take_part(rest);) {
    output.chunks.emplace_back(*chunk);
  }
  return output;
}

}  // namespace touchline::testing
