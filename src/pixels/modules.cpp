#include "pixels/modules.h"

#include "util/modules.h"

namespace touchline::pixels {

const painter& load_painter() {
  static const auto& loaded = util::load_module<painter>("painter", "the pixel compositor");
  return loaded;
}

const decoder& load_decoder() {
  static const auto& loaded = util::load_module<decoder>("decoder", "the pixel compositor");
  return loaded;
}

const hevc_encoder& load_hevc_encoder() {
  static const auto& loaded =
      util::load_module<hevc_encoder>("hevc_encoder", "the pixel compositor, for HEVC,");
  return loaded;
}

}  // namespace touchline::pixels

#ifdef __SANITIZE_ADDRESS__
/// Fontconfig stores pointers as offsets, so all that it holds looks leaked.
/// x265 3.5 keeps about 7 KB of each encoder that is closed, and encoders are shared and seldom closed.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:libfontconfig\nleak:libx265\n";
}
#endif
