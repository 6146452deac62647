#include "pixels/band_items.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace touchline::pixels {
namespace {

std::string member_at(const json& descriptor, const std::string& path, const std::string& otherwise = "") {
  const json::json_pointer pointer(path);
  return descriptor.contains(pointer) ? descriptor.at(pointer).get<std::string>() : otherwise;
}

}  // namespace

json text(std::string words, double size, bool bold) {
  return {{"kind", "text"}, {"text", std::move(words)}, {"size", size}, {"bold", bold}};
}

json wrapped(std::string words, double size, bool bold) {
  return with(text(std::move(words), size, bold), {{"wrap", true}});
}

json with(json item, const json& members) {
  item.update(members);
  return item;
}

json shape(const std::string& colour, double width, double height, double radius) {
  return {{"kind", "shape"}, {"colour", colour}, {"width", width}, {"height", height}, {"radius", radius}};
}

json space() {
  return {{"kind", "space"}};
}

json ball_icon() {
  return {{"kind", "ball"}};
}

json card_icon(const char* colour) {
  return shape(colour, 14, 20, 2);
}

json logo(const std::string& path, double width) {
  return {{"kind", "logo"}, {"hash", path.substr(path.rfind('=') + 1)}, {"width", width}};
}

std::string theme_colour(const json& descriptor, const std::string& key) {
  static const std::map<std::string, std::string> usual{
      {"panel", "#16213c"}, {"label", "#2a3d6b"}, {"accent", gold}};
  return member_at(descriptor, "/theme/" + key, usual.at(key));
}

json row(const json& descriptor, const std::string& background, item_list items, bool right_to_left) {
  return {{"background", theme_colour(descriptor, background)},
          {"ink", background == "panel" ? member_at(descriptor, "/theme/text") : ""},
          {"font", member_at(descriptor, "/theme/font")},
          {"rtl", right_to_left},
          {"items", std::move(items)}};
}

json worded_row(const json& descriptor, const std::string& background, item_list items, bool right_to_left) {
  return with(row(descriptor, background, std::move(items), right_to_left),
              {{"language", descriptor.value("language", "en")}});
}

json black() {
  return {{"background", "#000"}, {"items", json::array()}};
}

bool is_break(const json& descriptor) {
  const std::string period = descriptor.value("period", "");
  return period == "half_time" || period == "shootout" || period == "full_time";
}

std::string team_member(const json& descriptor, const std::string& side, const char* key) {
  return member_at(descriptor, fmt::format("/teams/{}/{}", side, key));
}

std::string team_colour(const json& descriptor, const std::string& side) {
  return member_at(descriptor, "/teams/" + side + "/colour", side == "home" ? "#ff4d5e" : "#58a6ff");
}

json team_mark(const json& descriptor, const std::string& side) {
  return shape(team_colour(descriptor, side), 6, 30, 2);
}

json team_dot(const json& descriptor, const std::string& side) {
  return shape(team_colour(descriptor, side), 12, 12, 6);
}

json player_name(const json& object, const std::string& id_key, double size, bool bold) {
  const std::string prefix = id_key == "id" ? "" : id_key + '_';
  const std::string id = object.value(id_key, "");
  const bool is_shirt = !id.empty() && id.size() <= 2 && std::ranges::all_of(id, absl::ascii_isdigit);
  return with(text(object.value(prefix + "name", is_shirt ? '#' + id : ""), size, bold),
              {{"short", object.value(prefix + "short", "")}, {"wrap", true}});
}

}  // namespace touchline::pixels
