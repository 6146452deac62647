#include "pixels/band_content.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "pixels/band_items.h"
#include "pixels/layer_bands.h"

namespace touchline::pixels {
namespace {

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
  return card.value("colour", "") == "yellow" ? gold : grey;
}

/// A miss differs in shape too, for those who cannot tell red from green.
json kick_mark(bool scored) {
  return scored ? shape(green, 14, 14, 7) : json{{"kind", "cross"}, {"colour", red}, {"width", 14}};
}

/// What the two middle bands show in place of a stats layer.
struct notice {
  std::string label;
  item_list details;
  bool accented = false;
  bool reads_as_text = true;  // otherwise home is on the left in any language
};

notice event_notice(const json& descriptor, const json& event, bool accented) {
  item_list items{space()};
  if (event.at("type") == "card") {
    items.push_back(card_icon(card_colour(event)));
  } else if (event.at("type") == "goal" || event.value("scored", false)) {
    items.push_back(ball_icon());
  } else if (event.contains("scored")) {
    items.push_back(kick_mark(false));
  }
  item_list names;
  for (const auto& [key, arrow, colour] :
       {std::tuple{"player", "", ""}, {"on", "▲", green}, {"off", "▼", red}}) {
    if (json name = player_name(event, key, word_size); !name.at("text").get<std::string>().empty()) {
      names.insert(names.end(),
                   {with(text(arrow, 13), {{"colour", colour}, {"width", 12}}), std::move(name)});
    }
  }
  if (event.contains("team")) {  // the colour of the player beside it
    const char* side =
        (event.at("team") == "home") != (event.contains("own_goal") && !names.empty()) ? "home" : "away";
    items.push_back(team_dot(descriptor, side));
    if (names.empty()) {
      names.push_back(wrapped(team_member(descriptor, side, "name"), word_size, false));
    }
  }
  items.insert(items.end(), names.begin(), names.end());
  items.push_back(space());
  return {event.at("text"), std::move(items), accented};
}

/// Each side's latest kicks.
notice shootout_notice(const json& descriptor) {
  constexpr std::size_t room_for = 5;
  const json& kicks = descriptor.at("shootout_kicks");
  const std::size_t rounds = std::max({kicks.at("home").size(), kicks.at("away").size(), room_for});
  item_list items{team_mark(descriptor, "home")};
  const auto add_kicks = [&](const json& taken) {
    for (std::size_t round = rounds - room_for; round < rounds; ++round) {
      items.push_back(round < taken.size() ? kick_mark(taken[round]) : shape(grey, 14, 3, 1));
    }
  };
  add_kicks(kicks.at("home"));
  items.push_back(space());
  add_kicks(kicks.at("away"));
  items.push_back(team_mark(descriptor, "away"));
  return {descriptor.value("period_text", descriptor.at("shootout_text")), std::move(items), false, false};
}

notice teams_notice(const json& descriptor, std::string label, bool accented) {
  const std::string home = team_member(descriptor, "home", "name");
  const std::string away = team_member(descriptor, "away", "name");
  const item_list names{space(), wrapped(home, label_size, false),
                        with(text("–", label_size, false), {{"width", 12}}), wrapped(away, label_size, false),
                        space()};
  return {std::move(label), home.empty() || away.empty() ? item_list() : names, accented, false};
}

notice lower_third_notice(const json& descriptor, const json& shown) {
  if (!shown.contains("players")) {
    return {shown.value("title", ""), {space(), wrapped(shown.at("text"), word_size, false), space()}};
  }
  item_list names{space()};
  for (const json& player : shown.at("players")) {
    names.insert(names.end(),
                 {team_dot(descriptor, shown.at("team")), player_name(player, "id", label_size), space()});
  }
  return {team_member(descriptor, shown.at("team"), "name"), std::move(names)};
}

std::optional<notice> notice_of(const json& descriptor) {
  const bool has_layer = descriptor.at("stats") != "none";
  if (const auto banner = descriptor.find("banner"); banner != descriptor.end()) {
    return banner->at("type") == "retract" ? teams_notice(descriptor, banner->at("text"), true)
                                           : event_notice(descriptor, *banner, true);
  }
  if (descriptor.contains("lower_third")) {
    return lower_third_notice(descriptor, descriptor.at("lower_third"));
  }
  if (descriptor.contains("var_text")) {
    return notice{"VAR", {space(), wrapped(descriptor.at("var_text"), word_size, false), space()}, true};
  }
  if (descriptor.contains("shootout_kicks") &&
      !(has_layer && descriptor.value("period", "") == "full_time")) {
    return shootout_notice(descriptor);
  }
  if (has_layer) {
    return std::nullopt;
  }
  const json* event = latest_event(descriptor);
  notice idle =
      event != nullptr ? event_notice(descriptor, *event, false) : teams_notice(descriptor, "", false);
  if (event == nullptr || !event->contains("own_goal")) {  // its icon stands for its words
    idle.label = is_break(descriptor) ? "" : descriptor.value("period_text", "");
  }
  return idle;
}

json middle_band(band_slot slot, const json& descriptor, const number_style& style) {
  std::optional<notice> shown = notice_of(descriptor);
  if (!shown) {
    return slot == band_slot::label ? layer_label(descriptor, style) : layer_figures(descriptor, style);
  }
  if (slot == band_slot::label ? shown->label.empty() : shown->details.empty()) {
    return black();
  }
  return slot == band_slot::label
             ? worded_row(descriptor, shown->accented ? "accent" : "label",
                          {space(), wrapped(shown->label, shown->accented ? word_size : label_size), space()})
             : worded_row(descriptor, "panel", std::move(shown->details),
                          shown->reads_as_text && style.right_to_left);
}

/// The clock and its added time, or the name of the break.
item_list time_items(const json& descriptor) {
  if (!descriptor.contains("clock_s") || descriptor.at("plain") == true || descriptor.contains("shootout")) {
    return {};
  }
  if (is_break(descriptor)) {
    return {wrapped(descriptor.at("period_text"), 16, false)};
  }
  const auto clock_s = descriptor.at("clock_s").get<std::int64_t>();
  const std::string clock = fmt::format("{:02}:{:02}", clock_s / 60, clock_s % 60);
  item_list items{with(text(clock, word_size, false), {{"width", 13 * clock.size()}})};
  if (descriptor.contains("added_minutes")) {
    items.push_back(with(text("+" + descriptor.at("added_minutes").dump(), 16),
                         {{"box", theme_colour(descriptor, "accent")}}));
  }
  return items;
}

json score_band(const json& descriptor) {
  const auto pair_text = [](const json& goals) {
    return fmt::format("{}–{}", goals.at("home").dump(), goals.at("away").dump());
  };
  const auto badge = [&](const char* side) {
    const std::string crest = team_member(descriptor, side, "crest");
    return crest.empty() || descriptor.at("plain") == true ? team_mark(descriptor, side) : logo(crest, 28);
  };
  const auto name = [&](const char* side) {
    const std::string short_name = team_member(descriptor, side, "short");
    // A crest leaves no room for a full name.
    return short_name.empty() && badge(side).at("kind") != "logo"
               ? wrapped(team_member(descriptor, side, "name"), 18)
               : wrapped(short_name, 23);
  };
  item_list items = time_items(descriptor);
  items.insert(items.end(), {space(), badge("home"), name("home"),
                             with(text(pair_text(descriptor.at("score")), 28), {{"box", "#ffffff"}})});
  if (descriptor.contains("shootout")) {
    items.push_back(with(text(fmt::format("({})", pair_text(descriptor.at("shootout"))), 18),
                         {{"box", theme_colour(descriptor, "accent")}}));
  }
  items.insert(items.end(), {name("away"), badge("away"), space()});
  return (is_break(descriptor) ? worded_row : row)(descriptor, "panel", std::move(items), false);
}

json sponsor_band(const json& descriptor) {
  if (descriptor.at("sponsor").is_null()) {
    return black();
  }
  const json details = descriptor.value("sponsor_details", json::object());
  item_list items{space()};
  if (details.contains("logo")) {
    items.push_back(logo(details.at("logo"), details.contains("text") ? 90 : 270));
  }
  items.insert(items.end(), {with(wrapped(details.value("text", descriptor.at("sponsor")), figure_size),
                                  {{"without_logo_only", !details.contains("text")}}),
                             space()});
  json band = row(descriptor, "panel", std::move(items));
  return details.contains("colour") ? with(band, {{"background", details.at("colour")}, {"ink", ""}}) : band;
}

}  // namespace

number_style style_in(const std::map<std::string, std::string, std::less<>>& phrases) {
  const auto phrase = [&phrases](const char* key) { return json::parse(phrases.at(key)).get<std::string>(); };
  return {phrase("direction") == "rtl", phrase("decimal_mark"), phrase("km"), phrase("kmh")};
}

json band_content(band_slot slot, const json& descriptor, const number_style& style) {
  if (slot == band_slot::score) {
    return score_band(descriptor);
  }
  if (slot == band_slot::margin || descriptor.value("plain", false)) {
    return black();
  }
  return slot == band_slot::sponsor ? sponsor_band(descriptor) : middle_band(slot, descriptor, style);
}

json text_band(const json& descriptor, const std::string& words) {
  return row(descriptor, "panel", {wrapped(words, word_size)});
}

}  // namespace touchline::pixels
