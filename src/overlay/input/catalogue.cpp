#include "overlay/input/catalogue.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "model/replay.h"
#include "overlay/input/labels.h"
#include "overlay/input/looks.h"
#include "overlay/input/picture_choices.h"
#include "overlay/input/protection.h"
#include "overlay/input/sponsors.h"
#include "overlay/layers.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

using util::json;
using name_list = google::protobuf::RepeatedPtrField<std::string>;

constexpr std::uint32_t max_declared_segment_s = 60;
constexpr std::uint32_t max_declared_kbit_s = 1'000'000;

/// The shape of a BCP 47 tag. The language need not exist.
bool is_language(const std::string& text) {
  const std::vector<std::string> subtags = absl::StrSplit(text, '-');
  const auto valid = [](const std::string& subtag) {
    return !subtag.empty() && subtag.size() <= 8 && std::ranges::all_of(subtag, absl::ascii_isalnum);
  };
  return is_name(text) && std::ranges::all_of(subtags, valid) && absl::ascii_isalpha(text.front());
}

bool is_stats(const std::string& text) {
  return is_name(text) && is_layer(text);
}

struct list_rule {
  const char* list_key;    // in a catalogue
  const char* choice_key;  // in a viewer's preferences
  bool (*allows)(const std::string&);
  const char* allowed;
  bool ignores_case;
  std::size_t least_entries = 1;
};

constexpr list_rule language_rule{"languages", "language", is_language, R"(a BCP 47 tag, such as "es-MX")",
                                  true};
constexpr list_rule stats_rule{"stats", "stats", is_stats,
                               "none, score, possession, distance, speed, radar, player:ID or figure:NAME",
                               false};
constexpr list_rule sponsor_rule{"sponsors", "sponsor", is_name, name_rule.allowed, false, 0};

std::string read_list(const json& object, const list_rule& rule, name_list& out) {
  const auto list = object.find(rule.list_key);
  if (list == object.end() || !list->is_array() || list->size() < rule.least_entries ||
      list->size() > max_catalogue_entries) {
    return fmt::format(R"("{}" must be a list of {} to {} entries)", rule.list_key, rule.least_entries,
                       max_catalogue_entries);
  }
  absl::flat_hash_set<std::string> seen;
  for (const json& entry : *list) {
    std::string name = entry.is_string() ? entry.get<std::string>() : "";
    if (!rule.allows(name)) {
      return fmt::format(R"("{}" has {}, which is not {})", rule.list_key, excerpt(entry), rule.allowed);
    }
    if (!seen.insert(rule.ignores_case ? absl::AsciiStrToLower(name) : name).second) {
      return fmt::format(R"("{}" has {} twice; list it once)", rule.list_key, excerpt(entry));
    }
    out.Add(std::move(name));
  }
  return {};
}

std::string read_billing(const json& object, model::catalogue& out) {
  const json name = object.value("billing", json("acknowledged"));
  out.set_bills_deliveries(name == "delivered");
  return out.bills_deliveries() || name == "acknowledged"
             ? ""
             : fmt::format(R"("billing" is {}, but must be "acknowledged" or "delivered")", excerpt(name));
}

std::string read_compositor(const json& object, model::catalogue& out) {
  const json name = object.value("compositor", json("metadata"));
  out.set_pixels(name == "pixels");
  return out.pixels() || name == "metadata"
             ? ""
             : fmt::format(R"("compositor" is {}, but must be "pixels" or "metadata")", excerpt(name));
}

/// Once every sponsor is withdrawn they can all be chosen, since a viewer must name one to get plain video.
name_list open_sponsors(const model::catalogue& choices) {
  name_list names;
  for (int index = 0; index < choices.sponsors_size(); ++index) {
    if (!is_withdrawn(choices, index)) {
      *names.Add() = choices.sponsors(index);
    }
  }
  return names.empty() ? choices.sponsors() : names;
}

model::catalogue as_created(model::catalogue choices) {
  const auto added = static_cast<int>(choices.added_sponsors());
  choices.mutable_sponsors()->DeleteSubrange(choices.sponsors_size() - added, added);
  choices.clear_sponsor_records();
  choices.clear_looks();
  return choices;
}

/// A malformed member (400) takes precedence over a value outside the catalogue (422).
std::uint16_t read_choice(const json& object, const list_rule& rule, const name_list& names,
                          parsed_choice& result) {
  const auto value = object.find(rule.choice_key);
  if (value == object.end() || !value->is_string()) {
    result.status = 400;
    result.error = fmt::format(R"("{}" is missing or is not text; send "language", "stats" and "sponsor")",
                               rule.choice_key);
    return 0;
  }
  const auto& wanted = value->get_ref<const std::string&>();
  const auto found = std::find_if(names.begin(), names.end(), [&](const std::string& name) {
    return rule.ignores_case ? absl::EqualsIgnoreCase(name, wanted) : name == wanted;
  });
  if (found == names.end() && result.status == 200) {
    constexpr int max_suggested = 12;
    result.status = 422;
    result.error = fmt::format(
        "{} {} is not in this match's catalogue; choose from: {}{}", rule.choice_key, excerpt(*value),
        fmt::join(names.begin(), names.begin() + std::min(names.size(), max_suggested), ", "),
        names.size() > max_suggested ? " and more" : "");
  }
  return found == names.end() ? 0 : static_cast<std::uint16_t>(found - names.begin());
}

picture_choice read_picture(const json& object, const model::catalogue& choices, parsed_choice& result) {
  const json wanted = object.value("picture", json());
  const auto picture = wanted.is_string() ? picture_named(wanted.get<std::string>()) : std::nullopt;
  if (picture && offers(choices, *picture, true)) {
    return *picture;
  }
  if (!wanted.is_null() && result.status == 200) {
    result.status = wanted.is_string() ? 422 : 400;
    result.error =
        fmt::format(R"(picture {} is not in this match's catalogue; leave it out{})", excerpt(wanted),
                    has_pictures(choices) ? R"(, or choose one of its "pictures")" : "");
  }
  return default_picture(choices);
}

std::string read_rewind(const json& object, model::catalogue& choices) {
  std::uint32_t rewind_s = 0;
  const bool is_valid = read_count(object, "rewind_s", "seconds", model::max_rewind_s, rewind_s).empty() &&
                        (rewind_s == 0 || rewind_s >= model::min_rewind_s);
  choices.set_rewind_s(rewind_s);
  return is_valid ? ""
                  : fmt::format(R"("rewind_s" must be a whole number of seconds, from {} to {})",
                                model::min_rewind_s, model::max_rewind_s);
}

}  // namespace

parsed_catalogue parse_catalogue(std::string_view body) {
  const auto object = util::parse_json(body);
  if (!object || !object->is_object()) {
    return {.error = R"(the catalogue must be a JSON object with "languages", "stats" and "sponsors", but )" +
                     why_not_an_object(body)};
  }
  model::catalogue choices;
  std::uint32_t cost = default_cost;
  std::uint32_t max_segment_s = 0;
  std::uint32_t max_kbit_s = 0;
  std::string error = first_error(
      {check_keys(
           *object, "the catalogue",
           {"languages", "stats", "sponsors", "cost", "teams", "players", "max_segment_s", "max_kbit_s",
            "billing", "compositor", "protection", "rewind_s", "pictures", "ad_free_pictures"}),
       read_list(*object, language_rule, *choices.mutable_languages()),
       read_list(*object, stats_rule, *choices.mutable_stats()),
       read_list(*object, sponsor_rule, *choices.mutable_sponsors()),
       read_count(*object, "cost", "rounds", max_cost, cost),
       read_count(*object, "max_segment_s", "seconds", max_declared_segment_s, max_segment_s),
       read_count(*object, "max_kbit_s", "kilobits a second", max_declared_kbit_s, max_kbit_s),
       read_teams(object->value("teams", json::object()), *choices.mutable_home(), *choices.mutable_away()),
       read_players(object->value("players", json::object()), *choices.mutable_players()),
       read_billing(*object, choices), read_compositor(*object, choices), read_pictures(*object, choices),
       read_protection(*object, choices), read_rewind(*object, choices)});
  if (!error.empty()) {
    return {.error = std::move(error)};
  }
  choices.set_cost(cost);
  choices.set_max_segment_s(max_segment_s);
  choices.set_max_kbit_s(max_kbit_s);
  return {.choices = std::move(choices)};
}

std::string catalogue_json(const model::catalogue& choices) {
  json object = {{"languages", choices.languages()},
                 {"stats", choices.stats()},
                 {"sponsors", open_sponsors(choices)},
                 {"cost", choices.cost()}};
  const model::looks looks = looks_of(choices);
  if (json teams = teams_json(looks); !teams.empty()) {
    object["teams"] = std::move(teams);
  }
  for (const model::player& player : looks.players()) {
    object["players"][player.id()] = player.name();
  }
  if (choices.max_segment_s() != 0) {
    object["max_segment_s"] = choices.max_segment_s();
  }
  if (choices.max_kbit_s() != 0) {
    object["max_kbit_s"] = choices.max_kbit_s();
  }
  if (choices.rewind_s() != 0) {
    object["rewind_s"] = choices.rewind_s();
  }
  if (choices.bills_deliveries()) {
    object["billing"] = "delivered";
  }
  if (choices.pixels()) {
    object["compositor"] = "pixels";
  }
  write_pictures(choices, object);
  if (choices.has_protection()) {
    object["protection"] = protection_json(choices.protection());
  }
  return util::dump(object);
}

bool same_catalogue(const model::catalogue& a, const model::catalogue& b) {
  return catalogue_json(as_created(a)) == catalogue_json(as_created(b)) &&
         std::ranges::equal(a.players(), b.players(), {}, &model::player::short_name,
                            &model::player::short_name) &&
         a.protection().SerializeAsString() == b.protection().SerializeAsString();
}

parsed_choice parse_choice(const model::catalogue& choices, std::string_view body) {
  const auto object = util::parse_json(body);
  if (!object || !object->is_object()) {
    return {.status = 400,
            .error = R"(the body must be a JSON object with "language", "stats" and "sponsor")"};
  }
  parsed_choice result;
  result.choice.language = read_choice(*object, language_rule, choices.languages(), result);
  result.choice.stats = read_choice(*object, stats_rule, choices.stats(), result);
  result.choice.sponsor = object->value("sponsor", json("")).is_null()
                              ? no_sponsor
                              : read_choice(*object, sponsor_rule, choices.sponsors(), result);
  result.choice.picture = read_picture(*object, choices, result);
  if (result.status == 200 && is_withdrawn(choices, result.choice.sponsor)) {
    read_choice(*object, sponsor_rule, open_sponsors(choices), result);
    result.withdrawn = result.status != 200;
  }
  return result;
}

bool in_catalogue(const model::catalogue& choices, combination choice) {
  return choice.picture <= picture_choice::clean && choice.language < choices.languages_size() &&
         choice.stats < choices.stats_size() &&
         (choice.sponsor < choices.sponsors_size() || choice.sponsor == no_sponsor);
}

std::string choice_members(const model::catalogue& choices, combination choice) {
  return fmt::format(R"("language":{},"stats":{},"sponsor":{}{})",
                     util::dump(choices.languages(choice.language)), util::dump(choices.stats(choice.stats)),
                     choice.sponsor == no_sponsor ? "null" : util::dump(choices.sponsors(choice.sponsor)),
                     has_pictures(choices) ? fmt::format(R"(,"picture":"{}")", name_of(choice.picture)) : "");
}

}  // namespace touchline::overlay
