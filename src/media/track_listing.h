// What an encoder's master playlist or manifest says of one track, in terms that suit both.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/match.pb.h"

namespace touchline::media {

struct track_listing {
  /// Its kind is only what the list implies, and the init outranks that.
  model::track track;
  bool rates_include_sound = false;  // as those of an HLS variant do
  std::string viewpoint;             // pictures of one camera have the same
  std::string left_out_as;           // why viewers cannot be offered it, in our own words; empty if they can
};

/// Viewers choose among renditions of one picture. That is the main one, or else the plainest that there is.
void leave_out_other_pictures(const std::vector<track_listing*>& listed);

/// A value of urn:mpeg:dash:role:2011.
model::track_role role_named(std::string_view value);
std::string_view dash_role_of(const model::track& track);
/// An HLS media characteristic. Nothing if it stands for no role.
std::optional<model::track_role> role_of_characteristic(std::string_view tag);
/// Empty if HLS has none for it.
std::string_view characteristic_of(model::track_role role);
/// For a player's menu. Empty for an ordinary track.
std::string_view label_of(model::track_role role);
/// A track may state several roles, and the most particular counts.
void add_role(model::track& track, model::track_role role);

/// Up to 64 characters of an encoder's text, as UTF-8 that can stand between quotes in a playlist.
std::string quotable(std::string_view text);

}  // namespace touchline::media
