#include "pixels/layer_bands.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>
#include <functional>

#include "pixels/band_items.h"

namespace touchline::pixels {
namespace {

std::string decimal(const json& number, double divisor, int places, const number_style& style) {
  return number.is_number()
             ? absl::StrReplaceAll(fmt::format("{:.{}f}", number.get<double>() / divisor, places),
                                   {{".", style.decimal_mark}})
             : "–";
}

json distance_text(const json& metres, int places, const number_style& style, double size) {
  return text(fmt::format("{} {}", decimal(metres, 1000, places, style), style.km), size);
}

json speed_text(const json& kmh, const number_style& style, double size) {
  return text(fmt::format("{} {}", decimal(kmh, 1, 1, style), style.kmh), size);
}

/// With nothing to share out there is no bar, which would read as an even contest.
json contest(const json& descriptor, const std::function<json(const json&)>& text_of) {
  const json& layer = descriptor.at("layer");
  const double home = layer.at("home").is_number() ? layer.at("home").get<double>() : 0;
  const double away = layer.at("away").is_number() ? layer.at("away").get<double>() : 0;
  if (home + away == 0) {
    return row(descriptor, "panel",
               {space(), team_mark(descriptor, "home"), text_of(layer.at("home")), space(),
                text_of(layer.at("away")), team_mark(descriptor, "away"), space()});
  }
  const json bar{
      {"kind", "bar"},
      {"share", std::round(200 * home / (home + away)) / 200},
      {"colours", json::array({team_colour(descriptor, "home"), team_colour(descriptor, "away")})}};
  return row(descriptor, "panel", {text_of(layer.at("home")), bar, text_of(layer.at("away"))});
}

/// Goals, yellow cards, and cards of another colour if there are any. `count` reads a member of the layer.
void add_tally(std::vector<json>& items, const json& goals, const std::function<int(const char*)>& count) {
  const int reds = count("red_cards");
  const int others = count("other_cards");
  items.insert(items.end(), {ball_icon(), text(goals.dump(), word_size)});
  for (const auto& [colour, cards] :
       {std::pair{gold, count("cards") - reds - others}, {red, reds}, {grey, others}}) {
    if (cards > 0 || (colour == gold && reds + others == 0)) {
      items.insert(items.end(), {card_icon(colour), text(std::to_string(cards), word_size)});
    }
  }
}

json goals_and_cards(const json& descriptor) {
  const json& layer = descriptor.at("layer");
  item_list items{space()};
  for (const std::string side : {"home", "away"}) {
    items.push_back(team_mark(descriptor, side));
    add_tally(items, layer.at(side),
              [&](const char* key) { return layer.value(key, json::object()).value(side, 0); });
    items.push_back(space());
  }
  return row(descriptor, "panel", std::move(items));
}

json fastest_players(const json& descriptor, const number_style& style) {
  constexpr std::size_t room_for = 2;
  const json& leaders = descriptor.at("layer").at("leaders");
  item_list items{space()};
  for (std::size_t place = 0; place < std::min(leaders.size(), room_for); ++place) {
    const json& leader = leaders[place];
    items.insert(items.end(), {team_dot(descriptor, leader.at("team")), player_name(leader, "id", 17),
                               text(decimal(leader.at("kmh"), 1, 1, style), word_size), space()});
  }
  return row(descriptor, "panel", std::move(items), style.right_to_left);
}

json player_figures(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  item_list items{space()};
  if (descriptor.value("tracking", "") != "none") {
    items = {distance_text(layer.at("metres"), 2, style, word_size), space(),
             speed_text(descriptor.contains("tracking") ? json() : layer.at("kmh"), style, word_size),
             space()};
  }
  add_tally(items, layer.at("goals"), [&layer](const char* key) { return layer.value(key, 0); });
  items.push_back(space());
  return row(descriptor, "panel", std::move(items), style.right_to_left);
}

json radar(const json& descriptor) {
  const json& layer = descriptor.at("layer");
  json marks = json::array();
  for (const std::string side : {"home", "away"}) {
    for (const json& at : layer.at(side)) {
      marks.push_back({{"at", at}, {"colour", team_colour(descriptor, side)}, {"radius", 2.2}});
    }
  }
  if (!layer.at("ball").is_null()) {
    marks.push_back({{"at", layer.at("ball")}, {"colour", gold}, {"radius", 1.8}});
  }
  return {{"kind", "pitch"}, {"marks", std::move(marks)}};
}

/// Totals stay true through a break, when tracking stops. A player's goals and cards need none.
bool lacks_tracking(const json& descriptor) {
  const json& layer = descriptor.at("layer");
  const bool holds =
      layer.contains("id") || (layer.contains("home") && !layer.contains("ball") &&
                               descriptor.value("tracking", "") == "stopped" && is_break(descriptor));
  return descriptor.contains("tracking") && !holds;
}

}  // namespace

json layer_label(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  const std::string title = descriptor.value("title", "");
  item_list items{
      space(),
      wrapped(descriptor.at("stats") == "speed" ? fmt::format("{} ({})", title, style.kmh) : title,
              label_size),
      space()};
  if (json name = player_name(layer, "id", label_size, true); !name.at("text").get<std::string>().empty()) {
    items[1] = std::move(name);
  }
  if (layer.value("team", json()).is_string()) {
    items.insert(items.begin() + 1, team_dot(descriptor, layer.at("team")));
  }
  return worded_row(descriptor, "label", std::move(items), style.right_to_left);
}

json layer_figures(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  const std::string stats = descriptor.at("stats");
  if (lacks_tracking(descriptor)) {
    return worded_row(descriptor, "panel",
                      {space(), wrapped(descriptor.at("tracking_text"), word_size, false), space()});
  }
  if (stats == "score") {
    return goals_and_cards(descriptor);
  }
  if (stats == "possession") {
    return contest(descriptor, [](const json& share) {
      return text(share.is_number() ? share.dump() + "%" : "–", figure_size);
    });
  }
  if (stats == "distance") {
    return contest(descriptor,
                   [&](const json& metres) { return distance_text(metres, 1, style, word_size); });
  }
  if (stats.starts_with("figure:")) {
    const int places = layer.at("home").is_number_float() || layer.at("away").is_number_float() ? 2 : 0;
    return contest(descriptor,
                   [&](const json& figure) { return text(decimal(figure, 1, places, style), figure_size); });
  }
  if (stats == "radar") {
    const auto key = [&descriptor](const char* side) {
      return wrapped(team_member(descriptor, side, "short"), label_size, false);
    };
    return row(descriptor, "panel",
               {space(), team_dot(descriptor, "home"), key("home"), space(), radar(descriptor), space(),
                key("away"), team_dot(descriptor, "away"), space()});
  }
  return stats == "speed" ? fastest_players(descriptor, style) : player_figures(descriptor, style);
}

}  // namespace touchline::pixels
