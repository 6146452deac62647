// Which encoder a file came from. An encoder is given an id, and uploads to the folder of that name under
// hls/.
//
// An id is `NAME.id-` and then, in hex, a random number and a check. The check covers the rest of the id and
// the match's own id, so no later match of the same name takes the encoder's files. It is no secret, and
// nothing is stored, so an id outlives a rotation of the keys and a restore from an earlier backup.
#pragma once

#include <string>
#include <string_view>

#include "origin/records.pb.h"

namespace touchline::origin::encoder {

/// `name` is for people, and several encoders may have the same.
std::string new_id(const video_head& match, std::string_view name);

bool was_given_for(const video_head& match, std::string_view id);

/// The id that a path under hls/ starts with. Empty if its encoder has none.
std::string_view encoder_of(std::string_view path);

/// The same in all of one encoder's runs: its id, or the folder that it has to itself if it sends in order.
/// Empty if it has neither.
std::string_view encoder_of(const encoder_run& run);

}  // namespace touchline::origin::encoder
