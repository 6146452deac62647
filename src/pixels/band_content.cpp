#include "pixels/band_content.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

namespace touchline::pixels {
namespace {

using util::json;

constexpr const char* panel = "#111a2e";
constexpr const char* caption_panel = "#1c2944";
constexpr const char* white = "#ffffff";
constexpr const char* muted = "#c3cde0";
constexpr const char* gold = "#ffd23f";
constexpr const char* red = "#f0383f";
constexpr const char* green = "#2fbf71";
constexpr double caption_size = 20;
constexpr double figure_size = 27;

json text(std::string words, double size, const char* colour = white, bool bold = true) {
  return {{"kind", "text"}, {"text", std::move(words)}, {"size", size}, {"colour", colour}, {"bold", bold}};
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

json row(const char* background, std::vector<json> items, bool right_to_left = false) {
  return {{"background", background}, {"rtl", right_to_left}, {"items", std::move(items)}};
}

/// The language picks the right forms of the characters that Chinese, Japanese and Korean share.
json caption(const json& descriptor, const number_style& style, const char* background,
             std::vector<json> items) {
  return with(row(background, std::move(items), style.right_to_left),
              {{"language", descriptor.at("language")}});
}

/// Keeps a name's own direction from reordering the words round it.
std::string isolated(const std::string& name) {
  return fmt::format("\u2068{}\u2069", name);
}

std::string team_member(const json& descriptor, const std::string& side, const char* key,
                        const std::string& otherwise) {
  return descriptor.value(json::json_pointer(fmt::format("/teams/{}/{}", side, key)), otherwise);
}

std::string team_colour(const json& descriptor, const std::string& side) {
  return team_member(descriptor, side, "colour", side == "home" ? "#ff4d5e" : "#58a6ff");
}

std::string team_label(const json& descriptor, const std::string& side) {
  return team_member(descriptor, side, "short", team_member(descriptor, side, "name", ""));
}

json team_mark(const json& descriptor, const std::string& side) {
  return shape(team_colour(descriptor, side), 8, 28, 2);
}

/// Round, or a red team's would be taken for a card.
json team_dot(const json& descriptor, const std::string& side) {
  return shape(team_colour(descriptor, side), 14, 14, 7);
}

std::string name_in(const json& object, const std::string& id_key, const std::string& name_key) {
  return isolated(object.value(name_key, object.value(id_key, "")));
}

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

/// The last goal or card of this period that stands.
const json* latest_event(const json& descriptor) {
  const json& events = descriptor.at("events");
  const json* latest = nullptr;
  for (const json& event : events) {
    const bool retracted = std::ranges::any_of(events, [&event](const json& other) {
      return other.value("ref", json()) == event.at("seq") && other.at("seq") > event.at("seq");
    });
    if (!retracted && event.at("type") != "retract" &&
        event.at("seq") > descriptor.value("period_seq", json(0))) {
      latest = &event;
    }
  }
  return latest;
}

const char* card_colour(const json& card) {
  if (card.value("colour", "") == "red" || card.contains("second_yellow")) {
    return red;
  }
  return card.value("colour", "") == "yellow" ? gold : muted;
}

/// A miss differs in shape too, for those who cannot tell red from green.
json kick_mark(bool scored) {
  return scored ? shape(green, 14, 14, 7) : json{{"kind", "cross"}, {"colour", red}, {"width", 14}};
}

/// Outside its banner, an icon stands for its words where it can.
void add_event(std::vector<json>& items, const json& descriptor, const json& event, bool is_banner) {
  const char* ink = is_banner ? panel : muted;
  const bool own_goal = event.contains("own_goal");
  if (event.at("type") == "card") {
    items.push_back(card_icon(card_colour(event)));
  } else if (event.at("type") == "goal" || event.value("scored", false)) {
    items.push_back(ball_icon());
  } else if (event.contains("scored")) {
    items.push_back(kick_mark(false));
  }
  if (is_banner || own_goal) {
    items.push_back(text(event.at("text"), caption_size, ink));
  }
  if (event.contains("team")) {  // the colour of the player beside it
    const bool is_home = (event.at("team") == "home") != (own_goal && event.contains("player"));
    items.push_back(team_dot(descriptor, is_home ? "home" : "away"));
  }
  if (event.contains("on")) {
    items.push_back(text("↑" + name_in(event, "on", "on_name"), caption_size, ink, false));
    items.push_back(text("↓" + name_in(event, "off", "off_name"), caption_size, ink, false));
  } else if (event.contains("player")) {
    items.push_back(text(name_in(event, "player", "player_name"), caption_size, ink, false));
  }
}

/// Each side's latest kicks, with home on the left as in the score below.
json shootout_caption(const json& descriptor) {
  constexpr std::size_t room_for = 5;
  const json& kicks = descriptor.at("shootout_kicks");
  const std::size_t rounds = std::max({kicks.at("home").size(), kicks.at("away").size(), room_for});
  std::vector<json> items;
  const auto add_kicks = [&](const json& taken) {
    for (std::size_t round = rounds - room_for; round < rounds; ++round) {
      items.push_back(round < taken.size() ? kick_mark(taken[round]) : shape(muted, 14, 3, 1));
    }
  };
  add_kicks(kicks.at("home"));
  items.insert(
      items.end(),
      {space(), text(descriptor.value("period_text", descriptor.at("shootout_text")), caption_size, muted),
       space()});
  add_kicks(kicks.at("away"));
  return caption(descriptor, {}, caption_panel, std::move(items));
}

/// With nothing to share out there is no bar, which would read as an even contest.
json contest(const json& descriptor, const json& home_text, const json& away_text) {
  const json& layer = descriptor.at("layer");
  const double home = layer.at("home").is_number() ? layer.at("home").get<double>() : 0;
  const double away = layer.at("away").is_number() ? layer.at("away").get<double>() : 0;
  if (home + away == 0) {
    return row(panel, {home_text, space(), away_text});
  }
  const json bar{
      {"kind", "bar"},
      {"share", std::round(200 * home / (home + away)) / 200},
      {"colours", json::array({team_colour(descriptor, "home"), team_colour(descriptor, "away")})}};
  return row(panel, {home_text, bar, away_text});
}

/// `figure`, which is of this moment, or null if tracking is not live.
json if_live(const json& descriptor, const json& figure) {
  return descriptor.contains("tracking") ? json() : figure;
}

/// `figure`, which is a total so far, or null if there has been no tracking to add up.
json if_tracked(const json& descriptor, const json& figure) {
  return descriptor.value("tracking", "") == "none" ? json() : figure;
}

/// Goals, yellow cards, and cards of another colour if there are any. `count` reads a member of the layer.
void add_tally(std::vector<json>& items, const json& goals, const std::function<int(const char*)>& count) {
  const int reds = count("red_cards");
  const int others = count("other_cards");
  items.insert(items.end(), {ball_icon(), text(goals.dump(), figure_size)});
  for (const auto& [colour, cards] :
       {std::pair{gold, count("cards") - reds - others}, {red, reds}, {muted, others}}) {
    if (cards > 0 || (colour == gold && reds + others == 0)) {
      items.insert(items.end(), {card_icon(colour), text(std::to_string(cards), figure_size)});
    }
  }
}

json goals_and_cards(const json& descriptor) {
  const json& layer = descriptor.at("layer");
  // The colours alone name the sides once there are more cards than there is room for.
  const bool has_room = !layer.contains("red_cards") && !layer.contains("other_cards");
  std::vector<json> items{space()};
  for (const std::string side : {"home", "away"}) {
    items.insert(items.end(), {team_mark(descriptor, side),
                               text(has_room ? team_label(descriptor, side) : "", 22, muted)});
    add_tally(items, layer.at(side),
              [&](const char* key) { return layer.value(key, json::object()).value(side, 0); });
    items.push_back(space());
  }
  return row(panel, std::move(items));
}

json fastest_players(const json& descriptor, const number_style& style) {
  constexpr std::size_t room_for = 2;
  const json leaders = if_live(descriptor, descriptor.at("layer").at("leaders"));
  std::vector<json> items;
  for (std::size_t place = 0; place < std::min(leaders.size(), room_for); ++place) {
    const json& leader = leaders[place];
    items.insert(items.end(), {team_dot(descriptor, leader.at("team")),
                               text(name_in(leader, "id", "name"), 22, muted, false),
                               text(decimal(leader.at("kmh"), 1, 1, style), figure_size), space()});
  }
  return row(panel, std::move(items), style.right_to_left);
}

json player_figures(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  std::vector<json> items{distance_text(if_tracked(descriptor, layer.at("metres")), 2, style, 25), space(),
                          speed_text(if_live(descriptor, layer.at("kmh")), style, 25), space()};
  add_tally(items, layer.at("goals"), [&layer](const char* key) { return layer.value(key, 0); });
  return row(panel, std::move(items), style.right_to_left);
}

json radar(const json& descriptor) {
  const json& layer = descriptor.at("layer");
  json marks = json::array();
  for (const std::string side : {"home", "away"}) {
    for (const json& at : layer.at(side)) {
      marks.push_back({{"at", at}, {"colour", team_colour(descriptor, side)}, {"radius", 4}});
    }
  }
  if (!layer.at("ball").is_null()) {
    marks.push_back({{"at", layer.at("ball")}, {"colour", gold}, {"radius", 3.5}});
  }
  return {{"kind", "pitch"}, {"marks", std::move(marks)}};
}

}  // namespace

number_style style_in(const std::map<std::string, std::string, std::less<>>& phrases) {
  const auto phrase = [&phrases](const char* key) { return json::parse(phrases.at(key)).get<std::string>(); };
  return {phrase("direction") == "rtl", phrase("decimal_mark"), phrase("km"), phrase("kmh")};
}

json score_caption(const json& descriptor, const number_style& style) {
  std::vector<json> items;
  if (const auto banner = descriptor.find("banner"); banner != descriptor.end()) {
    items.push_back(space());
    add_event(items, descriptor, *banner, true);
    items.push_back(space());
    return caption(descriptor, style,
                   banner->at("type") == "goal" || banner->value("scored", false) ? gold : white,
                   std::move(items));
  }
  if (descriptor.contains("shootout_kicks")) {
    return shootout_caption(descriptor);
  }
  items = {text(descriptor.value("period_text", ""), caption_size, muted), space()};
  if (const json* event = latest_event(descriptor)) {
    add_event(items, descriptor, *event, false);
  }
  return caption(descriptor, style, caption_panel, std::move(items));
}

json score_figures(const json& descriptor) {
  const auto pair_text = [](const json& goals) {
    return fmt::format("{} – {}", goals.at("home").get<std::uint32_t>(),
                       goals.at("away").get<std::uint32_t>());
  };
  std::vector<json> items;
  if (descriptor.contains("clock_s") && descriptor.at("plain") == false && !descriptor.contains("shootout")) {
    const auto clock_s = descriptor.at("clock_s").get<std::int64_t>();
    items.push_back(text(fmt::format("{:02}:{:02}", clock_s / 60, clock_s % 60), figure_size));
  }
  items.insert(items.end(),
               {space(), team_mark(descriptor, "home"), text(team_label(descriptor, "home"), figure_size),
                with(text(pair_text(descriptor.at("score")), 29, panel), {{"box", white}})});
  if (descriptor.contains("shootout")) {
    items.push_back(
        with(text(fmt::format("({})", pair_text(descriptor.at("shootout"))), 24, panel), {{"box", gold}}));
  }
  items.insert(items.end(),
               {text(team_label(descriptor, "away"), figure_size), team_mark(descriptor, "away"), space()});
  return row(panel, std::move(items));
}

bool is_whole_band(std::string_view stats, bool tracking_is_live) {
  return stats == "none" || (stats == "radar" && tracking_is_live);
}

json stats_whole(const json& descriptor) {
  if (descriptor.at("stats") == "none") {
    const std::string home = team_member(descriptor, "home", "name", "");
    const std::string away = team_member(descriptor, "away", "name", "");
    return home.empty() || away.empty() ? empty_band()
                                        : row(panel, {space(), text(home, 24, muted), text("–", 24, muted),
                                                      text(away, 24, muted), space()});
  }
  return row(panel, {space(), radar(descriptor), space()});
}

json stats_caption(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  std::vector<json> items{text(descriptor.at("title"), caption_size, muted)};
  if (layer.contains("id")) {
    if (layer.at("team").is_string()) {
      items.push_back(team_dot(descriptor, layer.at("team")));
    }
    items.push_back(text(name_in(layer, "id", "name"), caption_size));
  } else if (descriptor.at("stats") == "speed") {
    items.push_back(text(style.kmh, caption_size, muted, false));
  }
  if (descriptor.contains("tracking_text")) {
    items.insert(items.end(), {space(), text(descriptor.at("tracking_text"), caption_size, gold, false)});
  }
  return caption(descriptor, style, caption_panel, std::move(items));
}

json stats_figures(const json& descriptor, const number_style& style) {
  const json& layer = descriptor.at("layer");
  const json& stats = descriptor.at("stats");
  if (stats == "score") {
    return goals_and_cards(descriptor);
  }
  if (stats == "possession") {
    const auto percent = [](const json& share) {
      return with(text(share.is_number() ? share.dump() + "%" : "–", figure_size), {{"width", 80}});
    };
    return contest(descriptor, percent(layer.at("home")), percent(layer.at("away")));
  }
  if (stats == "distance") {
    return contest(descriptor, distance_text(if_tracked(descriptor, layer.at("home")), 1, style, figure_size),
                   distance_text(if_tracked(descriptor, layer.at("away")), 1, style, figure_size));
  }
  if (stats == "radar") {  // it has a caption only when there is nothing to show
    return empty_band();
  }
  return stats == "speed" ? fastest_players(descriptor, style) : player_figures(descriptor, style);
}

json sponsor_whole(const json& descriptor, const std::string& logo_hash) {
  if (descriptor.at("sponsor").is_null()) {
    return empty_band();
  }
  const json details = descriptor.value("sponsor_details", json::object());
  std::vector<json> items{space()};
  if (!logo_hash.empty()) {
    items.push_back({{"kind", "logo"}, {"hash", logo_hash}, {"width", details.contains("text") ? 104 : 270}});
  }
  // With no colour, the painter picks one that stands out from the background.
  json words{{"kind", "text"}, {"text", details.value("text", descriptor.at("sponsor"))},
             {"size", 28},     {"bold", true},
             {"wrap", true},   {"without_logo_only", !details.contains("text")}};
  items.insert(items.end(), {std::move(words), space()});
  return with(row(caption_panel, std::move(items)), {{"background", details.value("colour", caption_panel)}});
}

json empty_band() {
  return row(panel, {});
}

}  // namespace touchline::pixels
