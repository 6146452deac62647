// The choices of picture that a catalogue offers, and to whom.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/match.pb.h"
#include "model/types.h"
#include "util/json.h"

namespace touchline::overlay {

std::string_view name_of(picture_choice picture);
std::optional<picture_choice> picture_named(std::string_view name);

/// Reads "pictures" and "ad_free_pictures", after the compositor. Returns the cause and the mend, if any.
std::string read_pictures(const util::json& catalogue, model::catalogue& out);
void write_pictures(const model::catalogue& choices, util::json& catalogue);

/// Whether preferences and descriptors name a picture.
inline bool has_pictures(const model::catalogue& choices) {
  return !choices.pictures().empty();
}
picture_choice default_picture(const model::catalogue& choices);
/// `ad_free` is whether the member's token allows no sponsor.
bool offers(const model::catalogue& choices, picture_choice picture, bool ad_free);
/// Whether any member can be shown it, so that encoders should make one.
bool wants_clean_base(const model::catalogue& choices);

}  // namespace touchline::overlay
