#include "auth/member_token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "model/territories.h"
#include "util/bytes.h"
#include "util/json.h"

namespace touchline::auth {
namespace {

using util::json;
using check = std::optional<token_fault>;

constexpr std::size_t max_token_bytes = 8192;
constexpr std::size_t max_shown_bytes = 120;
/// As seconds this is the year 5138, and as milliseconds 1973.
constexpr double max_numeric_date = 1e11;
/// A token is used the moment it is issued, and the provider's clock may be a little ahead.
constexpr double not_before_leeway_s = 60;

struct parsed_token {
  json header;
  json claims;
  std::string_view signed_text;
  std::string signature;
};

template <class... Values>
token_fault fault(fmt::format_string<Values...> cause, Values&&... values) {
  return {fmt::format(cause, std::forward<Values>(values)...)};
}

std::string shown(const json& value) {
  return util::dump(value).substr(0, max_shown_bytes);
}

json field(const json& object, const char* name) {
  return object.value(name, json());
}

std::optional<parsed_token> parse(std::string_view token) {
  if (std::ranges::count(token, '.') != 2) {
    return std::nullopt;
  }
  const auto object_in = [](std::string_view part) {
    return util::parse_json(util::from_base64url(part).value_or("")).value_or(nullptr);
  };
  const std::string_view signed_text = token.substr(0, token.rfind('.'));
  parsed_token parsed{object_in(signed_text.substr(0, signed_text.find('.'))),
                      object_in(signed_text.substr(signed_text.find('.') + 1)), signed_text,
                      util::from_base64url(token.substr(signed_text.size() + 1)).value_or("")};
  return parsed.header.is_object() && parsed.claims.is_object() ? std::optional(std::move(parsed))
                                                                : std::nullopt;
}

check check_secret_signature(const parsed_token& token, const token_rules& rules) {
  if (!rules.settings.jwks_url.empty() && !rules.settings.accept_member_secret) {
    return fault(
        "The member token is signed with HS256, and this service takes only its identity provider's. "
        "Sign in there, or set accept_member_secret under [sign_in].");
  }
  for (const std::string& secret : rules.secrets) {
    if (util::same_secret(util::hmac_sha256(secret, token.signed_text), token.signature)) {
      return std::nullopt;
    }
  }
  return fault("The member token is not signed with this cluster's member secret. Sign in again.");
}

check check_public_signature(const parsed_token& token, const token_rules& rules) {
  const json algorithm = field(token.header, "alg");
  const json key_id = field(token.header, "kid");
  if (rules.settings.jwks_url.empty()) {
    return fault("The member token is signed with {}, which needs jwks_url under [sign_in] in the settings.",
                 shown(algorithm));
  }
  bool named = false;
  for (const public_key& key : rules.public_keys) {
    if (algorithm == key.algorithm && (key_id.is_null() || key.id.empty() || key_id == key.id)) {
      if (key.verifies(token.signed_text, token.signature)) {
        return std::nullopt;
      }
      named |= key_id == key.id;
    }
  }
  if (named) {
    return fault("The member token's signature does not match the key {}. Sign in again.", shown(key_id));
  }
  return token_fault{fmt::format("The identity provider has no {} key with the member token's 'kid', {}, "
                                 "that matches its signature. Sign in again.",
                                 shown(algorithm), shown(key_id)),
                     true};
}

check check_signature(const parsed_token& token, const token_rules& rules) {
  const json algorithm = field(token.header, "alg");
  if (token.header.contains("crit")) {
    return fault("The member token's 'crit' header asks for an extension that is not supported.");
  }
  if (algorithm == "HS256") {
    return check_secret_signature(token, rules);
  }
  if (algorithm == "RS256" || algorithm == "ES256") {
    return check_public_signature(token, rules);
  }
  return fault("The member token's algorithm is {}. Sign it with HS256, RS256 or ES256.", shown(algorithm));
}

/// Access tokens from some providers have no `aud`, and name the application that they were issued to.
const char* audience_claim(const json& claims) {
  for (const char* name : {"aud", "client_id", "azp"}) {
    if (!field(claims, name).is_null()) {
      return name;
    }
  }
  return "aud";
}

/// A provider signs tokens for other services too, so its tokens must name both. The member secret is this
/// cluster's own, so a token under it may leave them out.
check check_parties(const parsed_token& token, const token_rules& rules) {
  const bool required = field(token.header, "alg") != "HS256";
  const cluster::sign_in_settings& wanted = rules.settings;
  const json issuer = field(token.claims, "iss");
  if (!wanted.issuer.empty() && (required || !issuer.is_null()) && issuer != wanted.issuer) {
    return fault("The member token's issuer ('iss') is {}, and this service accepts {}.", shown(issuer),
                 shown(wanted.issuer));
  }
  const char* claim = required ? audience_claim(token.claims) : "aud";
  const json audience = field(token.claims, claim);
  // A value that is not a list iterates as itself.
  if ((required || !audience.is_null()) &&
      (audience.is_object() ||
       std::find(audience.begin(), audience.end(), wanted.audience) == audience.end())) {
    return fault(
        "The member token's audience ('{}') is {}, and this service is {}. Use a token made for "
        "it, or set audience under [sign_in].",
        claim, shown(audience), shown(wanted.audience));
  }
  return std::nullopt;
}

check check_times(const parsed_token& token, const token_rules& rules) {
  const json expiry = field(token.claims, "exp");
  const json not_before = token.claims.value("nbf", json(0));
  for (const auto& [name, time] : {std::pair("exp", expiry), std::pair("nbf", not_before)}) {
    if (!time.is_number()) {
      return fault("The member token's '{}' is {}. It must be a number: Unix time in seconds.", name,
                   time.is_null() ? "missing" : shown(time));
    }
    if (time.get<double>() >= max_numeric_date) {
      return fault("The member token's '{}' is {}, which looks like milliseconds. Give Unix time in seconds.",
                   name, shown(time));
    }
  }
  const double now_s = static_cast<double>(rules.now_ms) / 1000;
  if (expiry.get<double>() <= now_s) {
    return fault("The member token has expired. Sign in again.");
  }
  if (not_before.get<double>() > now_s + not_before_leeway_s) {
    return fault("The member token is not valid yet: its 'nbf' is in the future.");
  }
  return std::nullopt;
}

/// A claim that limits a member to some matches or sponsors.
struct entitlement {
  std::string_view kind;
  const std::string& claim;  // as the settings name it, or empty
  const char* separators;    // between names in one text
  allow_list& into;
};

/// Providers put a namespace in front of a service's own claims, as in `custom:matches`.
std::string usual_claim(const json& claims, std::string_view kind) {
  if (field(claims, std::string(kind).c_str()).is_null()) {
    for (const auto& [name, value] : claims.items()) {
      if (!value.is_null() && std::string_view(name).substr(name.find_last_of(":/") + 1) == kind) {
        return name;
      }
    }
  }
  return std::string(kind);
}

/// Some providers' claims can only be text, which then holds a list in JSON or names between separators.
json names_in_text(const std::string& text, const char* separators) {
  if (json list = util::parse_json(text).value_or(nullptr); list.is_array()) {
    return list;
  }
  json names = json::array();
  const absl::string_view inner = absl::StripSuffix(absl::StripPrefix(text, "["), "]");
  for (const absl::string_view name :
       absl::StrSplit(inner, absl::ByAnyChar(separators), absl::SkipWhitespace())) {
    names.push_back(std::string(absl::StripAsciiWhitespace(name)));
  }
  if (names != json::array({text}) && names.size() < sponsor_filter::max_names) {
    names.push_back(text);  // a sponsor's name may have a comma in it, though not hundreds
  }
  return names;
}

/// Null if there is none. A name that is no claim's may be a path into one, as in `app_metadata.matches`.
json claim_named(const json& claims, const std::string& name) {
  if (claims.contains(name)) {
    return claims.at(name);
  }
  const std::size_t dot = name.rfind('.');
  const json outer = dot == std::string::npos ? json() : claim_named(claims, name.substr(0, dot));
  return outer.is_object() ? field(outer, name.substr(dot + 1).c_str()) : json();
}

check read_entitlement(const json& claims, const entitlement& wanted) {
  const std::string name = wanted.claim.empty() ? usual_claim(claims, wanted.kind) : wanted.claim;
  const json value = claim_named(claims, name);
  if (value.is_null()) {
    return wanted.claim.empty() ? check()
                                : fault(
                                      "The member token has no {}, which this service requires: the {} that "
                                      "the member is allowed.",
                                      shown(name), wanted.kind);
  }
  const json list = value.is_string() ? names_in_text(value, wanted.separators) : value;
  if (!list.is_array() || !std::ranges::all_of(list, &json::is_string)) {
    return fault("The member token's '{}' must be a list of names.", name.substr(0, max_shown_bytes));
  }
  if (std::find(list.begin(), list.end(), "*") == list.end()) {
    wanted.into.emplace(list.begin(), list.end());
  }
  return std::nullopt;
}

check read_screens(const json& claims, member& into) {
  const json given = claim_named(claims, usual_claim(claims, "screens"));
  if (given.is_null()) {
    return std::nullopt;
  }
  const json screens = given.is_string() ? util::parse_json(given.get<std::string>()).value_or(given) : given;
  if (!screens.is_number() || screens < 1 || screens > cluster::highest_session_limit ||
      screens != screens.get<std::uint32_t>()) {
    return fault("The member token's 'screens' is {}. It must be a whole number from 1 to {}.", shown(given),
                 cluster::highest_session_limit);
  }
  into.screens = screens.get<std::uint32_t>();
  return std::nullopt;
}

void read_country(const json& claims, member& into) {
  const json given = claim_named(claims, usual_claim(claims, "country"));
  const std::string text = given.is_string() ? given.get<std::string>() : util::dump(given);
  const auto country = model::parse_country(text);
  into.country = country.value_or(country_code{});
  into.unreadable_country = !country && !given.is_null() && !text.empty();
}

std::variant<member, token_fault> read_member(const json& claims, const token_rules& rules) {
  const std::optional<member_id> id = member_named_in(claims, rules.cluster_id);
  if (!id) {
    return fault("The member token has no 'sub'. It must be the member's id, as text.");
  }
  member found{.id = *id};
  for (const entitlement& each :
       {entitlement{"matches", rules.settings.matches_claim, ", ", found.matches},
        entitlement{"sponsors", rules.settings.sponsors_claim, ",", found.sponsors}}) {
    if (const check failed = read_entitlement(claims, each)) {
      return *failed;
    }
  }
  if (found.sponsors && found.sponsors->size() > sponsor_filter::max_names) {
    return fault("The member token lists over {} sponsors. List fewer.", sponsor_filter::max_names);
  }
  if (const check failed = read_screens(claims, found)) {
    return *failed;
  }
  read_country(claims, found);
  return found;
}

}  // namespace

bool allows(const allow_list& list, std::string_view name) {
  return !list || std::ranges::find(*list, name) != list->end();
}

sponsor_filter filter_of(const allow_list& sponsors) {
  sponsor_filter filter;
  for (const std::string& name : sponsors.value_or(std::vector<std::string>())) {
    filter.add(name);
  }
  if (sponsors && sponsors->empty()) {
    filter.allow_none();
  }
  return filter;
}

std::variant<member, token_fault> read_member_token(std::string_view token, const token_rules& rules) {
  if (token.empty()) {
    return fault("There is no member token. Send it as 'Authorization: Bearer TOKEN'.");
  }
  if (token.size() > max_token_bytes) {
    return fault("The member token is over {} bytes. Leave out the claims that are not needed.",
                 max_token_bytes);
  }
  const std::optional<parsed_token> parsed = parse(token);
  if (!parsed) {
    return fault("The member token is not a JWT: three parts in base64url, joined by dots. Sign in again.");
  }
  for (const auto step : {check_signature, check_parties, check_times}) {
    if (const check failed = step(*parsed, rules)) {
      return *failed;
    }
  }
  return read_member(parsed->claims, rules);
}

std::optional<member_id> member_named_in(const json& claims, std::string_view cluster_id) {
  const json subject = claims.is_object() ? field(claims, "sub") : json();
  const std::string number = subject.is_number_integer() ? util::dump(subject) : "";
  const std::string text = subject.is_string() ? subject.get<std::string>() : number;
  if (text.empty()) {
    return std::nullopt;
  }
  const std::string digest = util::hmac_sha256(cluster_id, text);
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(digest.data())) | 1U;
}

}  // namespace touchline::auth
