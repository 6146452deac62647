// The pieces that band_content.h describes, and those that several bands show.
#pragma once

#include <string>
#include <vector>

#include "util/json.h"

namespace touchline::pixels {

using util::json;
using item_list = std::vector<json>;

constexpr const char* gold = "#ffd23f";
constexpr const char* red = "#f0383f";
constexpr const char* green = "#2fbf71";
constexpr const char* grey = "#9aa7bf";
constexpr double label_size = 20;
constexpr double word_size = 22;
constexpr double figure_size = 26;

json text(std::string words, double size, bool bold = true);
json wrapped(std::string words, double size, bool bold = true);
json with(json item, const json& members);
json shape(const std::string& colour, double width, double height, double radius);
json space();
json ball_icon();
json card_icon(const char* colour);
/// `path` is as in a descriptor, and ends with the image's hash.
json logo(const std::string& path, double width);

/// `panel`, `label` or `accent`.
std::string theme_colour(const json& descriptor, const std::string& key);
/// `background` is one of those.
json row(const json& descriptor, const std::string& background, item_list items, bool right_to_left = false);
/// The same for words. The language picks the right forms of the characters that Chinese, Japanese and Korean
/// share.
json worded_row(const json& descriptor, const std::string& background, item_list items,
                bool right_to_left = false);
json black();

bool is_break(const json& descriptor);
/// Empty if the team has none.
std::string team_member(const json& descriptor, const std::string& side, const char* key);
std::string team_colour(const json& descriptor, const std::string& side);
json team_mark(const json& descriptor, const std::string& side);
/// Round, or a red team's would be taken for a card.
json team_dot(const json& descriptor, const std::string& side);
/// The player's name or shirt number. Any other id means nothing to a viewer, and gives empty text.
json player_name(const json& object, const std::string& id_key, double size, bool bold = false);

}  // namespace touchline::pixels
