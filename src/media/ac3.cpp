#include "media/ac3.h"

#include "media/h264/bits.h"
#include "media/unsupported.h"

namespace touchline::media {

ac3_header read_ac3_header(std::string_view frame) {
  constexpr std::uint32_t sync_word = 0x0b77;
  constexpr std::uint32_t last_ac3_version = 10;
  h264::bit_reader in(frame);
  require(in.bits(16) == sync_word, "a frame of AC-3 is damaged");
  const bool enhanced = h264::bit_reader(in).skip(24).bits(5) > last_ac3_version;
  const std::uint32_t mode = in.skip(enhanced ? 20 : 32).bits(3);
  if (!enhanced) {  // the levels of a centre and of surrounds in a downmix, and whether stereo is matrixed
    in.skip(mode % 2 != 0 && mode != 1 ? 2 : 0).skip(mode >= 4 || mode == 2 ? 2 : 0);
  }
  const bool low_frequencies = in.flag();
  const auto level = static_cast<int>(in.skip(enhanced ? 5 : 0).bits(5));
  return {mode, low_frequencies, level == 0 ? -31 : -level};
}

}  // namespace touchline::media
