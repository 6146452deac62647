#include "overlay/input/event_spelling.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <stdexcept>
#include <vector>

#include "overlay/input/labels.h"
#include "overlay/input/spelling.h"

namespace touchline::overlay {
namespace {

using util::json;

struct known_word {
  std::string name;
  std::vector<std::string_view> synonyms;   // folded; understood as `name`
  std::vector<std::string_view> ambiguous;  // folded; refused, because `name` would lose or guess something
};
using vocabulary = std::vector<known_word>;

struct vocabularies {
  vocabulary types{{"tracking", {}, {"track", "frame", "positions"}},
                   {"goal", {"goalscored"}, {"owngoal", "penaltygoal"}},
                   {"card", {}, {"yellowcard", "redcard", "secondyellow", "secondyellowcard", "booking"}},
                   {"retract", {"retraction", "retracted"}},
                   {"period"},
                   {"substitution", {"sub", "substitute"}},
                   {"shootout_kick", {}, {"shootoutgoal", "shootoutpenalty"}},
                   {"added_time", {"stoppagetime", "injurytime"}},
                   {"var", {"varcheck"}},
                   {"figures"},
                   {"lower_third"},
                   {"lineup"}};
  vocabulary teams{{"home", {"h", "hometeam"}}, {"away", {"a", "awayteam", "visitor", "visitors"}}};
  /// Folded. Those who are tracked but play for neither side.
  std::vector<std::string_view> official_teams{"referee",  "referees",  "ref",
                                               "official", "officials", "neutral"};
  std::vector<std::string_view> unstated_teams{"", "none", "other", "unknown"};
  vocabulary colours{{"yellow", {"y", "yellowcard"}},
                     {"red", {"r", "redcard"}},
                     {"second_yellow", {"2ndyellow", "yellowred", "secondyellowcard"}}};
  vocabulary periods{{"first_half", {"1sthalf"}},
                     {"half_time"},
                     {"second_half", {"2ndhalf"}},
                     {"extra_first"},
                     {"extra_second"},
                     {"shootout"},
                     {"full_time"}};
  vocabulary var_states{{"check", {"checking", "review", "start", "started"}},
                        {"over", {"complete", "completed", "done", "end", "ended"}}};

  known_word team{"team", {"side"}, {"teamid"}};
  known_word player{"player", {"playerid"}, {"scorer"}};
  vocabulary common_fields{{"seq"}, {"time"}, {"type"}, {"amends"}};
  /// In place of "seq".
  vocabulary naming_fields{{"source"}, {"id"}, {"revision"}, {"amended_by"}};
  vocabulary ball_fields{{"x"}, {"y"}};
  vocabulary player_fields{{"id", {"playerid"}}, team, {"x"}, {"y"}};
  std::map<std::string, vocabulary> fields_by_type{
      {"tracking", {{"ball", {"ballposition"}}, {"players"}}},
      {"goal", {team, player, {"own_goal", {"og", "isowngoal"}}}},
      {"card", {team, player, {"colour", {"color", "cardcolour", "cardcolor"}, {"card", "cardtype"}}}},
      {"retract", {{"ref"}}},
      {"period", {{"period"}}},
      {"substitution",
       {team, {"off", {"out", "playeroff", "playerout"}}, {"on", {"in", "playeron", "playerin"}}}},
      {"shootout_kick", {team, player, {"scored"}}},
      {"added_time", {{"minutes"}}},
      {"var", {{"state", {"status"}}}},
      {"figures", {{"figures"}}},
      {"lower_third", {{"title"}, {"text"}, {"duration_s"}}},
      {"lineup", {team, {"players"}}}};
};

const vocabularies& known() {
  static const vocabularies words;
  return words;
}

/// Carries a refusal out of the nested objects of an event.
struct misspelling : std::runtime_error {
  using runtime_error::runtime_error;
};

bool means(std::string_view written, const known_word& word) {
  const std::string letters = folded(written);
  return letters == folded(word.name) || std::ranges::count(word.synonyms, letters) != 0;
}

void refuse_near_miss(std::string_view what, const std::string& written, const known_word& word) {
  if (is_near_miss(written, word.name) || std::ranges::count(word.ambiguous, folded(written)) != 0) {
    throw misspelling(fmt::format(R"(the {} {} would change no overlay; did you mean "{}"?)", what,
                                  excerpt(written), word.name));
  }
}

bool has_name(const vocabulary& words, std::string_view name) {
  return std::ranges::count(words, name, &known_word::name) != 0;
}

void normalise_value(json& object, const char* key, const vocabulary& words) {
  const auto value = object.find(key);
  if (value == object.end() || value->is_null()) {
    return;
  }
  if (!value->is_string()) {
    throw misspelling(fmt::format(R"("{}" must be text, such as "{}")", key, words.front().name));
  }
  const auto written = value->get<std::string>();
  if (has_name(words, written)) {
    return;
  }
  if (const auto word = std::ranges::find_if(words, [&](const auto& each) { return means(written, each); });
      word != words.end()) {
    *value = word->name;
    return;
  }
  for (const known_word& word : words) {
    refuse_near_miss(key, written, word);
  }
}

/// Beside the field itself, a key that only resembles it is another field: nothing is lost by ignoring it.
void normalise_field(json& object, const known_word& field, const std::vector<std::string>& unknown_keys) {
  for (const std::string& key : unknown_keys) {
    const bool present = object.contains(field.name) && !object.at(field.name).is_null();
    if (!present && means(key, field)) {
      json value = std::move(object.at(key));
      object.erase(key);
      object[field.name] = std::move(value);
    } else if (!present) {
      refuse_near_miss("field", key, field);
    } else if (folded(key) == folded(field.name) && object.at(key) != object.at(field.name)) {
      throw misspelling(fmt::format(R"(it has both "{}" and {}; send one)", field.name, excerpt(key)));
    }
  }
}

void normalise_fields(json& object, const vocabulary& fields) {
  if (!object.is_object()) {
    return;
  }
  std::vector<std::string> unknown_keys;
  for (const auto& [key, value] : object.items()) {
    if (!has_name(fields, key)) {
      unknown_keys.push_back(key);
    }
  }
  for (const known_word& field : fields) {
    normalise_field(object, field, unknown_keys);
  }
}

void normalise_id(json& object, const char* key) {
  if (const auto id = object.find(key); id != object.end() && id->is_number_integer()) {
    *id = id->dump();
  }
}

/// A club's own name or code would leave its players off the radar and out of every total.
void check_tracked_team(const json& player) {
  const auto team = player.find("team");
  if (team != player.end() && team->is_string() && !has_name(known().teams, team->get<std::string>()) &&
      !names_officials(team->get<std::string>()) &&
      std::ranges::count(known().unstated_teams, folded(team->get<std::string>())) == 0) {
    throw misspelling(fmt::format(R"(a tracked player's team is {}; it must be "home", "away" or "neutral")",
                                  excerpt(*team)));
  }
}

void normalise_frame(json& event) {
  if (const auto ball = event.find("ball"); ball != event.end()) {
    normalise_fields(*ball, known().ball_fields);
  }
  if (const auto players = event.find("players"); players != event.end() && players->is_array()) {
    for (json& player : *players) {
      normalise_fields(player, known().player_fields);
      normalise_id(player, "id");
      normalise_value(player, "team", known().teams);
      check_tracked_team(player);
    }
  }
}

void normalise_event(json& event) {
  normalise_fields(event, known().common_fields);
  if (!event.contains("seq")) {
    normalise_fields(event, known().naming_fields);
  }
  normalise_value(event, "type", known().types);
  if (is_named(event)) {
    normalise_id(event, "id");
    normalise_id(event, "ref");
  }
  const auto type = event.find("type");
  if (type == event.end() || !type->is_string() || !is_known_type(type->get<std::string>())) {
    return;
  }
  const vocabulary& fields = known().fields_by_type.at(type->get<std::string>());
  normalise_fields(event, fields);
  for (const auto& [key, words] : {std::pair{"team", &known().teams},
                                   {"colour", &known().colours},
                                   {"period", &known().periods},
                                   {"state", &known().var_states}}) {
    if (has_name(fields, key)) {
      normalise_value(event, key, *words);
    }
  }
  for (const char* key : {"player", "off", "on"}) {
    if (has_name(fields, key)) {
      normalise_id(event, key);
    }
  }
  if (const json own = event.value("own_goal", json());
      has_name(fields, "own_goal") && !own.is_null() && !own.is_boolean()) {
    throw misspelling(R"("own_goal" must be true or false)");
  }
  if (event.at("type") == "tracking") {
    normalise_frame(event);
  }
}

}  // namespace

std::string normalise_spelling(json& event) {
  try {
    normalise_event(event);
    return {};
  } catch (const misspelling& refusal) {
    return refusal.what();
  }
}

bool is_named(const json& event) {
  return !event.contains("seq") && event.contains("source") && event.contains("id");
}

bool is_known_type(std::string_view type) {
  return has_name(known().types, type);
}

bool is_known_field(const std::string& type, std::string_view key) {
  return has_name(known().common_fields, key) || has_name(known().naming_fields, key) ||
         (is_known_type(type) && has_name(known().fields_by_type.at(type), key));
}

bool names_officials(const std::string& team) {
  return std::ranges::count(known().official_teams, folded(team)) > 0;
}

}  // namespace touchline::overlay
