#include "overlay/input/looks.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "overlay/input/labels.h"
#include "overlay/input/spelling.h"
#include "overlay/layers.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::size_t max_named_players = 128;
/// Every seal carries them.
constexpr std::size_t max_looks_bytes = std::size_t{64} << 10;

std::string read_team(const json& teams, const char* side, model::team& out) {
  const json team = teams.is_object() ? teams.value(side, json::object()) : json::object();
  return first_error({check_keys(team, fmt::format("the {} team", side), {"name", "short", "colour"}),
                      read_text(team, "name", name_rule, *out.mutable_name()),
                      read_text(team, "short", name_rule, *out.mutable_short_name()),
                      read_text(team, "colour", colour_rule, *out.mutable_colour())});
}

/// `Home: 9` is `home:9`.
std::string player_id(const std::string& typed) {
  const std::size_t colon = typed.find(':');
  const std::string team = colon == std::string::npos ? "" : folded(typed.substr(0, colon));
  return team == "home" || team == "away"
             ? team + ':' + std::string(absl::StripAsciiWhitespace(typed.substr(colon + 1)))
             : std::string(absl::StripAsciiWhitespace(typed));
}

std::string read_player(const std::string& id, const json& given, model::player& out) {
  const json names = given.is_object() ? given : json{{"name", given}};
  out.set_id(player_id(id));
  if (!is_name(id) || !read_text(names, "name", name_rule, *out.mutable_name()).empty() ||
      out.name().empty()) {
    return fmt::format(R"("players" has {}: {}, but each must be {})", excerpt(id), excerpt(given),
                       name_rule.allowed);
  }
  return first_error({check_keys(names, "the player " + excerpt(id), {"name", "short"}),
                      read_text(names, "short", name_rule, *out.mutable_short_name())});
}

/// `broader` is in lower case.
bool covers(const std::string& broader, std::string_view tag) {
  return (absl::AsciiStrToLower(std::string(tag)) + '-').starts_with(broader + '-');
}

std::vector<std::string> phrase_keys(const model::catalogue& choices) {
  std::vector<std::string> keys{"home", "home_short", "away", "away_short"};
  std::ranges::copy(phrasebook_for("en") | std::views::keys, std::back_inserter(keys));
  std::ranges::copy_if(choices.stats(), std::back_inserter(keys), is_figure_layer);
  return keys;
}

std::string read_book(const std::string& language, const json& book, const model::catalogue& choices,
                      model::looks& out) {
  // Plain segments are in English.
  if (language != "en" && std::ranges::none_of(choices.languages(), std::bind_front(covers, language))) {
    return fmt::format(R"("phrases" has {}, which is not one of the match's languages)", excerpt(language));
  }
  const std::vector<std::string> keys = phrase_keys(choices);
  for (const auto& [key, text] : book.items()) {
    if (std::ranges::count(keys, key) == 0) {
      return fmt::format("there is no phrase {}; the phrases are {}", excerpt(key), fmt::join(keys, ", "));
    }
    if (key == "direction" ? text != "ltr" && text != "rtl" : !text.is_string() || !is_name(text)) {
      return fmt::format("the phrase {} is {}, which is not {}", excerpt(key), excerpt(text),
                         key == "direction" ? R"("ltr" or "rtl")" : name_rule.allowed);
    }
    model::phrase& added = *out.add_phrases();
    added.set_language(language);
    added.set_key(key);
    added.set_text(text.get<std::string>());
  }
  return {};
}

std::string read_phrases(const json& phrases, const model::catalogue& choices, model::looks& out) {
  if (!phrases.is_object() || !std::ranges::all_of(phrases, &json::is_object)) {
    return R"("phrases" must give them by language, as in {"cy": {"goal": "Gôl!"}})";
  }
  for (const auto& [language, book] : phrases.items()) {
    if (std::string error = read_book(absl::AsciiStrToLower(language), book, choices, out); !error.empty()) {
      return error;
    }
  }
  std::stable_sort(out.mutable_phrases()->pointer_begin(), out.mutable_phrases()->pointer_end(),
                   [](const auto* a, const auto* b) { return a->language() < b->language(); });
  return {};
}

std::string read_colours(const json& colours, model::looks& out) {
  return first_error({check_keys(colours, R"("colours")", {"panel", "label", "text", "accent"}),
                      read_text(colours, "panel", colour_rule, *out.mutable_panel_colour()),
                      read_text(colours, "label", colour_rule, *out.mutable_label_colour()),
                      read_text(colours, "text", colour_rule, *out.mutable_text_colour()),
                      read_text(colours, "accent", colour_rule, *out.mutable_accent_colour())});
}

std::string check_size(const model::looks& looks) {
  return looks.ByteSizeLong() <= max_looks_bytes
             ? ""
             : fmt::format("names and phrases may total {} KiB; leave some out", max_looks_bytes >> 10);
}

model::looks looks_as_created(const model::catalogue& choices) {
  model::looks looks;
  *looks.mutable_home() = choices.home();
  *looks.mutable_away() = choices.away();
  *looks.mutable_players() = choices.players();
  return looks;
}

}  // namespace

model::looks looks_of(const model::catalogue& choices) {
  return choices.has_looks() ? choices.looks() : looks_as_created(choices);
}

model::looks looks_of(const model::catalogue& choices, const model::seal& sealed) {
  return sealed.has_looks() ? sealed.looks() : looks_as_created(choices);
}

std::string read_teams(const json& teams, model::team& home, model::team& away) {
  return first_error({check_keys(teams, R"("teams")", {"home", "away"}), read_team(teams, "home", home),
                      read_team(teams, "away", away)});
}

std::string read_players(const json& players, google::protobuf::RepeatedPtrField<model::player>& out) {
  if (!players.is_object() || players.size() > max_named_players) {
    return fmt::format(R"("players" must give up to {} names by id, as in {{"h9": "Ana Silva"}})",
                       max_named_players);
  }
  out.Clear();
  for (const auto& [id, given] : players.items()) {
    if (std::string error = read_player(id, given, *out.Add()); !error.empty()) {
      return error;
    }
  }
  std::sort(out.begin(), out.end(), [](const auto& a, const auto& b) { return a.id() < b.id(); });
  const auto twice = std::ranges::adjacent_find(out, {}, &model::player::id);
  return twice == out.end() ? "" : fmt::format(R"("players" has {} twice)", excerpt(twice->id()));
}

std::string put_players(model::looks& looks, std::string_view body) {
  const std::optional<json> players = util::parse_json(body);
  if (!players) {
    return R"(the body must be a JSON object of names by id, such as "home:9", but )" +
           why_not_an_object(body);
  }
  return first_error({read_players(*players, *looks.mutable_players()), check_size(looks)});
}

std::string put_theme(model::looks& looks, const model::catalogue& choices, std::string_view body) {
  const std::optional<json> theme = util::parse_json(body);
  if (!theme || !theme->is_object()) {
    return "the theme must be a JSON object, but " + why_not_an_object(body);
  }
  const model::looks before = std::exchange(looks, looks_as_created(choices));
  *looks.mutable_players() = before.players();
  looks.mutable_home()->set_crest_hash(before.home().crest_hash());
  looks.mutable_away()->set_crest_hash(before.away().crest_hash());
  const auto member = [&theme](const char* key) { return theme->value(key, json::object()); };
  return first_error({check_keys(*theme, "the theme", {"teams", "font", "colours", "phrases"}),
                      read_teams(member("teams"), *looks.mutable_home(), *looks.mutable_away()),
                      read_text(*theme, "font", name_rule, *looks.mutable_font()),
                      read_colours(member("colours"), looks), read_phrases(member("phrases"), choices, looks),
                      check_size(looks)});
}

json players_body(const model::looks& looks) {
  json players = json::object();
  for (const model::player& each : looks.players()) {
    players[each.id()] = each.short_name().empty()
                             ? json(each.name())
                             : json{{"name", each.name()}, {"short", each.short_name()}};
  }
  return players;
}

json theme_body(const model::looks& looks) {
  json theme = texts_json({{"font", looks.font()}});
  theme["teams"] = teams_json(looks);
  theme["colours"] = theme_json(looks);
  theme["colours"].erase("font");
  for (const model::phrase& each : looks.phrases()) {
    theme["phrases"][each.language()][each.key()] = each.text();
  }
  return theme;
}

json teams_json(const model::looks& looks) {
  json teams = json::object();
  for (const auto& [side, team] : {std::pair{"home", &looks.home()}, {"away", &looks.away()}}) {
    json members =
        texts_json({{"name", team->name()}, {"short", team->short_name()}, {"colour", team->colour()}});
    if (!members.empty()) {
      teams[side] = std::move(members);
    }
  }
  return teams;
}

json teams_json(const model::looks& looks, std::string_view match, const phrasebook& book) {
  json teams = teams_json(looks);
  for (const std::string side : {"home", "away"}) {
    for (const auto& [member, key] : {std::pair{"name", side}, {"short", side + "_short"}}) {
      if (const auto phrase = book.find(key); phrase != book.end()) {
        teams[side][member] = json::parse(phrase->second);
      }
    }
    if (const std::string& hash = (side == "home" ? looks.home() : looks.away()).crest_hash();
        !hash.empty()) {
      teams[side]["crest"] =
          fmt::format("/v1/matches/{}/teams/{}/crest?v={}", match, side, util::to_hex(hash));
    }
  }
  return teams;
}

json theme_json(const model::looks& looks) {
  return texts_json({{"font", looks.font()},
                     {"panel", looks.panel_colour()},
                     {"label", looks.label_colour()},
                     {"text", looks.text_colour()},
                     {"accent", looks.accent_colour()}});
}

std::shared_ptr<const phrasebook> phrasebook_for(const model::looks& looks, std::string_view language_tag) {
  const phrasebook& built_in = phrasebook_for(language_tag);
  std::shared_ptr<phrasebook> own;
  for (const model::phrase& each : looks.phrases()) {
    if (covers(each.language(), language_tag)) {
      own = own ? own : std::make_shared<phrasebook>(built_in);
      (*own)[each.key()] = util::dump(each.text());
    }
  }
  return {own, own ? own.get() : &built_in};
}

const model::player* find_player(const model::looks& looks, std::string_view id) {
  const auto found = std::partition_point(looks.players().begin(), looks.players().end(),
                                          [id](const model::player& each) { return each.id() < id; });
  return found == looks.players().end() || found->id() != id ? nullptr : &*found;
}

}  // namespace touchline::overlay
