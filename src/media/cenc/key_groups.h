// Lets a segment name its own key (ISO/IEC 23001-7, 6), so that it can be played with an init that was made
// under another. A DASH player fetches only one init.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::media::cenc {

/// `segment` is from encrypt_segment(). If it `starts` a whole one, it also gets the key's `pssh` boxes.
std::string name_key(std::string_view segment, const model::content_key& key, bool starts);

}  // namespace touchline::media::cenc
