#include "ads/plan.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "ads/ad_urls.h"
#include "ads/breaks.h"
#include "ads/pod.h"
#include "model/territories.h"
#include "overlay/input/labels.h"

namespace touchline::ads {
namespace {

using overlay::excerpt;
using util::json;

constexpr std::uint32_t max_weight = 1'000'000;
constexpr std::uint32_t max_requests_per_s = 1'000'000;
/// Each seal of a break repeats the plan.
constexpr std::size_t max_plan_bytes = std::size_t{32} << 10;

/// Gives `add` each text of a list, if the member is there. `add` says whether the text is `allowed`.
template <class Add>
std::string read_list(const json& object, const char* key, std::string_view allowed, const Add& add) {
  if (!object.contains(key)) {
    return "";
  }
  if (!object[key].is_array() || object[key].empty()) {
    return fmt::format("`{}` is a list with at least one entry, or is left out.", key);
  }
  for (const json& each : object[key]) {
    if (!each.is_string() || !add(each.get_ref<const std::string&>())) {
      return fmt::format("`{}` has {}, which is not {}.", key, excerpt(each), allowed);
    }
  }
  return "";
}

std::string add_to_plan(model::catalogue& choices, const json& entry) {
  if (auto error = overlay::check_keys(entry, "an ad", {"creative", "weight", "countries", "languages"});
      !error.empty()) {
    return error;
  }
  model::advertising& all = *choices.mutable_advertising();
  model::planned_ad ad;
  std::uint32_t weight = 1;
  std::string error = overlay::first_error(
      {overlay::read_text(entry, "creative", overlay::name_rule, *ad.mutable_name()),
       overlay::read_count(entry, "weight", "shares", max_weight, weight),
       read_list(entry, "countries", R"(a country's code, such as "GB")",
                 [&ad](const std::string& text) {
                   const auto country = model::parse_country(text);
                   ad.add_countries(std::string(country.value_or(country_code{}).text()));
                   return country.has_value();
                 }),
       read_list(entry, "languages", "one of the match's languages", [&](const std::string& text) {
         const auto& known = choices.languages();
         const auto found = std::find_if(known.begin(), known.end(), [&text](const std::string& each) {
           return absl::EqualsIgnoreCase(each, text);
         });
         ad.add_languages(static_cast<std::uint32_t>(found - known.begin()));
         return found != known.end();
       })});
  if (!error.empty()) {
    return error;
  }
  if (!find_creative(all, ad.name())) {
    return fmt::format("There is no creative {}. Upload it first, with PUT /creatives/{{id}}.",
                       excerpt(ad.name()));
  }
  if (std::any_of(all.plan().begin(), all.plan().end(),
                  [&ad](const auto& each) { return each.name() == ad.name(); })) {
    return fmt::format("The creative {} is listed twice. Give it one entry.", excerpt(ad.name()));
  }
  ad.set_weight(weight);
  *all.add_plan() = std::move(ad);
  return "";
}

std::string read_server(const json& asked, model::ad_server& server) {
  if (auto error = overlay::check_keys(asked, "`vast`", {"url", "requests_per_s", "hosts"}); !error.empty()) {
    return error;
  }
  std::uint32_t rate = 0;
  std::string error = overlay::first_error(
      {overlay::read_text(asked, "url", overlay::link_rule, *server.mutable_url()),
       overlay::read_count(asked, "requests_per_s", "requests", max_requests_per_s, rate),
       read_list(asked, "hosts", R"(a host such as "ads.example.com" or "*.example.com")",
                 [&server](const std::string& text) {
                   const std::string wildcard = text.starts_with("*.") ? "*." : "";
                   server.add_hosts(wildcard + host_of("https://" + text.substr(wildcard.size())));
                   return text != wildcard && absl::EqualsIgnoreCase(*server.hosts().rbegin(), text);
                 })});
  if (error.empty() && (host_of(server.url()).empty() || rate == 0)) {
    return "`vast` needs a `url`, with no password in it, and the `requests_per_s` that the server can take.";
  }
  server.set_requests_per_s(rate);
  if (!may_fetch(server, server.url())) {
    server.add_hosts(host_of(server.url()));
  }
  return error;
}

double seconds(const model::advertising& all, std::uint32_t slots) {
  return std::round(slots * all.slot_s() * 1000) / 1000;
}

}  // namespace

std::string put_plan(model::catalogue& choices, std::string_view body) {
  if (body.size() > max_plan_bytes) {
    return fmt::format("A plan is at most {} KiB.", max_plan_bytes >> 10);
  }
  const json plan = util::parse_json(body).value_or(nullptr);
  if (!plan.is_object()) {
    return "a plan must be a JSON object, but " + overlay::why_not_an_object(body);
  }
  const json listed = plan.value("ads", json::array());
  if (!listed.is_array()) {
    return R"(Send a plan such as {"ads": [{"creative": "boots", "weight": 2}]}.)";
  }
  std::string error = overlay::check_keys(plan, "the plan", {"ads", "vast"});
  model::advertising& all = *choices.mutable_advertising();
  all.clear_plan();
  all.set_planned(true);
  const std::optional before = all.has_server() ? std::optional(all.server()) : std::nullopt;
  if (before) {
    all.mutable_server()
        ->Clear();  // it stays present, so that edges go on reading the decisions that it made
  }
  if (error.empty() && plan.contains("vast")) {
    error = read_server(plan["vast"], *all.mutable_server());
  }
  if (before && (before->url() != all.server().url() ||
                 !std::ranges::is_permutation(before->hosts(), all.server().hosts()))) {
    all.set_server_revision(all.server_revision() + 1);
  }
  for (const json& entry : listed) {
    error = error.empty() ? add_to_plan(choices, entry) : error;
  }
  return error;
}

std::variant<millis, std::string> parse_break(std::string_view body) {
  const json asked = util::parse_json(body).value_or(nullptr);
  const double duration_s =
      asked.size() == 1 && asked.contains("duration_s") && asked["duration_s"].is_number()
          ? asked["duration_s"].get<double>()
          : 0;
  if (duration_s < 1 || duration_s * 1000 > max_break_ms) {
    return fmt::format(R"(Send only the break's length, from 1 to {} seconds: {{"duration_s": 120}}.)",
                       max_break_ms / 1000);
  }
  return millis{std::llround(duration_s * 1000)};
}

json creative_json(const model::advertising& all, const model::creative& one) {
  return {{"creative", one.name()}, {"duration_s", seconds(all, one.slots())}, {"bytes", one.bytes()}};
}

json break_json(const model::advertising& all) {
  const model::ad_break& pause = all.latest_break();
  if (pause.number() == 0) {
    return nullptr;
  }
  return {{"break", pause.number()},
          {"duration_s", seconds(all, pause.slots())},
          {"first_segment", pause.first_segment()},
          {"end_segment", pause.end_segment()}};
}

json advertising_json(const model::catalogue& choices) {
  const model::advertising& all = choices.advertising();
  json shown{{"creatives", json::array()},
             {"ads", all.planned() ? json::array() : json()},
             {"latest_break", break_json(all)}};
  if (const model::ad_server& server = all.server(); !server.url().empty()) {
    shown["vast"] = {{"url", server.url()},
                     {"requests_per_s", server.requests_per_s()},
                     {"hosts", std::vector<std::string>(server.hosts().begin(), server.hosts().end())}};
  }
  for (const model::creative& one : all.creatives()) {
    if (!is_withdrawn(one)) {
      shown["creatives"].push_back(creative_json(all, one));
    }
  }
  for (const model::planned_ad& ad : all.plan()) {
    json entry{{"creative", ad.name()}, {"weight", ad.weight()}};
    for (const std::string& country : ad.countries()) {
      entry["countries"].push_back(country);
    }
    for (const std::uint32_t language : ad.languages()) {
      entry["languages"].push_back(choices.languages(static_cast<int>(language)));
    }
    shown["ads"].push_back(std::move(entry));
  }
  return shown;
}

}  // namespace touchline::ads
