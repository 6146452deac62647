// An initialisation segment and a segment, in one input, are refused or encrypted. Origins and edges agree on
// which, and decrypting restores every sample.
#include <algorithm>

#include "harness.h"
#include "media/cenc/encryption.h"
#include "media/segment_template.h"
#include "media/unsupported.h"

void fuzz_one(std::string_view input) {
  namespace media = touchline::media;
  namespace cenc = media::cenc;
  const cenc::cipher_key secret{"0123456789abcdef", "an IV, 16 bytes."};
  std::string encrypted;
  try {
    encrypted = cenc::encrypt_segment(input, input, secret);
  } catch (const media::unsupported&) {
    require(cenc::check_encryptable(input, input).has_value());
    return;
  }
  require(!cenc::check_encryptable(input, input));
  require(cenc::protect_init(input, {}).find("moov") != std::string::npos);
  if (const auto samples = media::samples_of(input, 1); !samples.empty()) {
    require(media::samples_of(cenc::decrypt_segment(encrypted, secret), 1) == samples);
  }
}
