#include "overlay/input/packages.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "model/territories.h"
#include "overlay/input/labels.h"
#include "overlay/input/sponsors.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::size_t max_entries = 32;
constexpr std::uint32_t default_rotate_s = 30;
constexpr std::uint32_t default_moment_s = 20;
constexpr std::uint32_t max_turn_s = 3600;
constexpr std::uint32_t max_time_s = 1'000'000;
constexpr std::uint32_t max_weight = 1000;
constexpr std::uint32_t max_goal = 4'000'000'000;

bool starts_moments(const std::string& type) {
  return type == "goal" || type == "card" || type == "substitution" || type == "shootout_kick";
}
constexpr text_rule event_rule{starts_moments, R"("goal", "card", "substitution" or "shootout_kick")"};

std::string read_countries(const json& object, model::package_entry& out) {
  if (!object.contains("countries")) {
    return {};
  }
  if (!object["countries"].is_array() || object["countries"].empty()) {
    return R"("countries" must be a list such as ["GB", "IE"]; leave it out for everywhere)";
  }
  auto parsed = model::parse_territories(util::dump({{"allow", object["countries"]}}));
  if (const auto* error = std::get_if<std::string>(&parsed)) {
    return *error;
  }
  *out.mutable_countries() = std::get<model::territories>(parsed).countries();
  return {};
}

class package_reader {
 public:
  package_reader(const model::catalogue& choices, model::package& out, bool& unknown_sponsor)
      : choices_(choices), out_(out), unknown_sponsor_(unknown_sponsor) {}

  std::string read_list(const json& object, const char* key,
                        std::string (package_reader::*read_rest)(const json&, model::package_entry&) const) {
    const json list = object.value(key, json::array());
    if (!list.is_array() || list.size() > max_entries || !std::ranges::all_of(list, &json::is_object)) {
      return fmt::format(R"("{}" must be a list of up to {} entries such as {{"sponsor": "zest"}})", key,
                         max_entries);
    }
    for (const json& each : list) {
      model::package_entry entry;
      std::uint32_t weight = 1;
      if (std::string error = first_error({read_sponsor(each, entry), (this->*read_rest)(each, entry),
                                           read_count(each, "weight", "parts", max_weight, weight),
                                           read_countries(each, entry)});
          !error.empty()) {
        return error;
      }
      entry.set_weight(weight);
      if (find(entry.sponsor(), entry.after()) != nullptr) {
        return fmt::format(R"("{}" has {} twice; list it once)", key, excerpt(each["sponsor"]));
      }
      out_.mutable_entries()->Add(std::move(entry));
    }
    return {};
  }

  std::string read_turns(const json& object, model::package_entry& entry) const {
    std::uint32_t goal = 0;
    std::uint32_t cap_s = 0;
    std::string error = first_error(
        {check_keys(object, "a package's sponsor", {"sponsor", "weight", "countries", "goal", "cap_s"}),
         read_count(object, "goal", "impressions", max_goal, goal),
         read_count(object, "cap_s", "seconds", max_time_s, cap_s)});
    entry.set_goal(goal);
    entry.set_cap_s(cap_s);
    return first_error({error, check_cap(cap_s, out_.rotate_s())});
  }

  std::string read_moment(const json& object, model::package_entry& entry) const {
    std::uint32_t duration_s = default_moment_s;
    std::string error = first_error(
        {check_keys(object, "a moment", {"sponsor", "after", "duration_s", "weight", "countries"}),
         read_text(object, "after", event_rule, *entry.mutable_after()),
         read_count(object, "duration_s", "seconds", max_turn_s, duration_s)});
    entry.set_duration_s(duration_s);
    if (const model::package_entry* turns = find(entry.sponsor(), "")) {
      entry.set_cap_s(turns->cap_s());
    }
    const bool differs = std::ranges::any_of(out_.entries(), [&](const model::package_entry& other) {
      return other.after() == entry.after() && other.duration_s() != duration_s;
    });
    return first_error(
        {error, entry.after().empty() ? fmt::format(R"(a moment needs "after": {})", event_rule.allowed) : "",
         differs ? R"(moments after one type of event must have the same "duration_s")" : "",
         check_cap(entry.cap_s(), duration_s)});
  }

 private:
  static std::string check_cap(std::uint32_t cap_s, std::uint32_t turn_s) {
    return cap_s == 0 || cap_s >= turn_s
               ? ""
               : fmt::format(
                     R"(a "cap_s" of {} leaves no room for a turn of {} s; raise it, or shorten the turn)",
                     cap_s, turn_s);
  }

  [[nodiscard]] const model::package_entry* find(std::uint32_t sponsor, std::string_view after) const {
    const auto found = std::ranges::find_if(out_.entries(), [&](const model::package_entry& each) {
      return each.sponsor() == sponsor && each.after() == after;
    });
    return found == out_.entries().end() ? nullptr : &*found;
  }

  std::string read_sponsor(const json& object, model::package_entry& entry) {
    const json name = object.value("sponsor", json());
    if (!name.is_string()) {
      return R"(each entry of a package needs a "sponsor", as text)";
    }
    const auto index = index_of(choices_, name.get<std::string>());
    unknown_sponsor_ = !index || is_withdrawn(choices_, *index) || find_package(choices_, *index) != nullptr;
    entry.set_sponsor(index.value_or(0));
    return unknown_sponsor_
               ? fmt::format(
                     "{} is not one of the match's sponsors; check the name, or PUT the sponsor first",
                     excerpt(name))
               : "";
  }

  const model::catalogue& choices_;
  model::package& out_;
  bool& unknown_sponsor_;
};

}  // namespace

std::string read_package(const model::catalogue& choices, std::string_view body, model::package& out,
                         bool& unknown_sponsor) {
  const json object = util::parse_json(body).value_or(nullptr);
  if (!object.is_object()) {
    return "a package must be a JSON object, but " + why_not_an_object(body);
  }
  std::uint32_t rotate_s = default_rotate_s;
  std::uint32_t goals_by_s = 0;
  std::string error =
      first_error({check_keys(object, "a package", {"rotate_s", "sponsors", "moments", "goals_by_s"}),
                   read_count(object, "rotate_s", "seconds", max_turn_s, rotate_s),
                   read_count(object, "goals_by_s", "seconds", max_time_s, goals_by_s)});
  out.set_rotate_s(rotate_s);
  out.set_goals_by_s(goals_by_s);
  package_reader reader(choices, out, unknown_sponsor);
  error = error.empty() ? reader.read_list(object, "sponsors", &package_reader::read_turns) : error;
  error = error.empty() ? reader.read_list(object, "moments", &package_reader::read_moment) : error;
  return error.empty() && out.entries().empty()
             ? R"(a package needs "sponsors", as in [{"sponsor": "zest", "weight": 2}])"
             : error;
}

json package_json(const model::catalogue& choices, const model::package& package) {
  const auto add_numbers = [](json& to,
                              std::initializer_list<std::pair<const char*, std::uint64_t>> numbers) {
    for (const auto& [key, number] : numbers) {
      if (number != 0) {
        to[key] = number;
      }
    }
  };
  json shown;
  add_numbers(shown, {{"rotate_s", package.rotate_s()}, {"goals_by_s", package.goals_by_s()}});
  for (const model::package_entry& entry : package.entries()) {
    json& listed = shown[entry.after().empty() ? "sponsors" : "moments"].emplace_back(texts_json(
        {{"sponsor", choices.sponsors(static_cast<int>(entry.sponsor()))}, {"after", entry.after()}}));
    add_numbers(listed, {{"weight", entry.weight()},
                         {"goal", entry.goal()},
                         {"cap_s", entry.after().empty() ? entry.cap_s() : 0},
                         {"duration_s", entry.duration_s()}});
    if (!entry.countries().empty()) {
      listed["countries"] = entry.countries();
    }
  }
  return shown;
}

}  // namespace touchline::overlay
