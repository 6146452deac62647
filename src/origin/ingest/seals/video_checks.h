// What a match asks of its video, so that edges can add bands to it or encrypt it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "media/cenc/encrypted_input.h"
#include "media/cenc/encryption.h"
#include "model/match.pb.h"
#include "pixels/verification.h"

namespace touchline::origin {

/// Otherwise the match takes any bytes.
inline bool checks_video(const model::catalogue& choices) {
  return choices.pixels() || choices.has_protection();
}

/// Nothing if the match can take the initialisation segment. Otherwise, a message for its publisher.
inline std::optional<std::string> check_init(const model::catalogue& choices, std::string_view init) {
  if (checks_video(choices) && !media::cenc::schemes_of(init).empty()) {
    return R"(This video is encrypted already. Send it clear, or to a match with neither "pixels" nor "protection".)";
  }
  auto refusal = choices.pixels() ? pixels::check_init(init) : std::nullopt;
  return !refusal && choices.has_protection() ? media::cenc::check_encryptable(init) : refusal;
}

}  // namespace touchline::origin
