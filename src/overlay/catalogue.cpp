#include "overlay/catalogue.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "overlay/events.h"
#include "overlay/layers.h"
#include "util/json.h"

namespace touchline::overlay {
namespace {

using util::json;
using name_list = google::protobuf::RepeatedPtrField<std::string>;

bool is_name(const std::string& text) {
  return !text.empty() && text.size() <= max_name_bytes && std::ranges::none_of(text, absl::ascii_iscntrl);
}

/// The shape of a BCP 47 tag. Whether the language exists is not our business.
bool is_language(const std::string& text) {
  const std::vector<std::string> subtags = absl::StrSplit(text, '-');
  const auto sound = [](const std::string& subtag) {
    return !subtag.empty() && subtag.size() <= 8 && std::ranges::all_of(subtag, absl::ascii_isalnum);
  };
  return is_name(text) && std::ranges::all_of(subtags, sound) && absl::ascii_isalpha(text.front());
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
};

constexpr list_rule language_rule{"languages", "language", is_language, R"(a BCP 47 tag, such as "es-MX")",
                                  true};
constexpr list_rule stats_rule{"stats", "stats", is_stats,
                               "none, score, possession, distance, speed, radar or player:ID", false};
constexpr list_rule sponsor_rule{"sponsors", "sponsor", is_name,
                                 "a name of 1 to 128 bytes with no control characters", false};

/// Enough of a user's value to recognise it by.
std::string excerpt(const json& value) {
  return util::dump(value.is_string() ? json(value.get<std::string>().substr(0, max_name_bytes)) : value)
      .substr(0, 2 * max_name_bytes);
}

std::string read_list(const json& object, const list_rule& rule, name_list& out) {
  const auto list = object.find(rule.list_key);
  if (list == object.end() || !list->is_array() || list->empty() || list->size() > max_catalogue_entries) {
    return fmt::format(R"("{}" must be a list of 1 to {} entries)", rule.list_key, max_catalogue_entries);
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

std::string read_cost(const json& object, model::catalogue& out) {
  const json cost = object.value("cost", json(default_cost));
  if (!cost.is_number_unsigned() || cost < 1 || cost > max_cost) {
    return fmt::format(R"("cost" must be a whole number of rounds, from 1 to {})", max_cost);
  }
  out.set_cost(cost.get<std::uint32_t>());
  return {};
}

/// Malformed outranks outside the catalogue, whichever member each is in.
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
    constexpr int most_suggested = 12;
    result.status = 422;
    result.error = fmt::format(
        "{} {} is not in this match's catalogue; choose from: {}{}", rule.choice_key, excerpt(*value),
        fmt::join(names.begin(), names.begin() + std::min(names.size(), most_suggested), ", "),
        names.size() > most_suggested ? " and more" : "");
  }
  return found == names.end() ? 0 : static_cast<std::uint16_t>(found - names.begin());
}

}  // namespace

parsed_catalogue parse_catalogue(std::string_view body) {
  const auto object = util::parse_json(body);
  if (!object || !object->is_object()) {
    return {.error = R"(the catalogue must be a JSON object with "languages", "stats" and "sponsors")"};
  }
  model::catalogue choices;
  for (const std::string& error :
       {read_list(*object, language_rule, *choices.mutable_languages()),
        read_list(*object, stats_rule, *choices.mutable_stats()),
        read_list(*object, sponsor_rule, *choices.mutable_sponsors()), read_cost(*object, choices)}) {
    if (!error.empty()) {
      return {.error = error};
    }
  }
  return {.choices = std::move(choices)};
}

std::string catalogue_json(const model::catalogue& choices) {
  return util::dump({{"languages", choices.languages()},
                     {"stats", choices.stats()},
                     {"sponsors", choices.sponsors()},
                     {"cost", choices.cost()}});
}

bool same_catalogue(const model::catalogue& a, const model::catalogue& b) {
  return catalogue_json(a) == catalogue_json(b);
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
  result.choice.sponsor = read_choice(*object, sponsor_rule, choices.sponsors(), result);
  return result;
}

std::string choice_members(const model::catalogue& choices, combination choice) {
  return fmt::format(R"("language":{},"stats":{},"sponsor":{})",
                     util::dump(choices.languages(choice.language)), util::dump(choices.stats(choice.stats)),
                     util::dump(choices.sponsors(choice.sponsor)));
}

}  // namespace touchline::overlay
