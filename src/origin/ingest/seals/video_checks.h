// What a match asks of its video, so that edges can add bands to it or encrypt it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "media/cenc/encrypted_input.h"
#include "media/cenc/encryption.h"
#include "model/match.pb.h"
#include "pixels/base_track.h"
#include "pixels/verification.h"

namespace touchline::origin {

/// Otherwise the match takes any bytes.
inline bool checks_video(const model::catalogue& choices) {
  return choices.pixels() || choices.has_protection();
}

/// Empty unless the match has bands, and carries this video without them.
inline std::string without_bands(const model::catalogue& choices, std::string_view init) {
  return choices.pixels() ? pixels::cause_to_go_without_bands(init).value_or("") : "";
}

/// Nothing if the match can take the initialisation segment. Otherwise, a message for its publisher.
/// Only an encoder's track may go without bands, as it can have others beside it. None goes unencrypted.
inline std::optional<std::string> check_init(const model::catalogue& choices, std::string_view init,
                                             bool goes_without_bands = false) {
  if (checks_video(choices) && !media::cenc::schemes_of(init).empty()) {
    return R"(This video is encrypted already. Send it clear, or to a match with neither "pixels" nor "protection".)";
  }
  auto refusal = choices.pixels() && !goes_without_bands ? pixels::check_init(init) : std::nullopt;
  return !refusal && choices.has_protection() ? media::cenc::check_encryptable(init) : refusal;
}

}  // namespace touchline::origin
