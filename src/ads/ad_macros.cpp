#include "ads/ad_macros.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>

#include "ads/ad_urls.h"
#include "util/bytes.h"

namespace touchline::ads {
namespace {

constexpr std::string_view unknown_macro = "-1";
/// Macros make a URL at most about this much longer, however many it has.
constexpr std::size_t max_macro_bytes = 16 << 10;

/// Those of IAB's list that have no value here, or only for some URLs.
constexpr auto valueless_macros = std::to_array<std::string_view>({"ADCATEGORIES",
                                                                   "ADCOUNT",
                                                                   "ADPLAYHEAD",
                                                                   "ADSERVINGID",
                                                                   "APIFRAMEWORKS",
                                                                   "APPBUNDLE",
                                                                   "ASSETURI",
                                                                   "BLOCKEDADCATEGORIES",
                                                                   "BREAKMAXADLENGTH",
                                                                   "BREAKMAXADS",
                                                                   "BREAKMAXDURATION",
                                                                   "BREAKMINADLENGTH",
                                                                   "CLICKPOS",
                                                                   "CLIENTUA",
                                                                   "CONTENTCAT",
                                                                   "CONTENTID",
                                                                   "CONTENTPLAYHEAD",
                                                                   "CONTENTURI",
                                                                   "DSAPARAMS",
                                                                   "DSAPUBRENDER",
                                                                   "DSAREQUIRED",
                                                                   "ERRORCODE",
                                                                   "EXTENSIONS",
                                                                   "GDPRCONSENT",
                                                                   "GPPSECTIONID",
                                                                   "GPPSTRING",
                                                                   "IFA",
                                                                   "IFATYPE",
                                                                   "INVENTORYSTATE",
                                                                   "LATLONG",
                                                                   "LIMITADTRACKING",
                                                                   "MEDIAMIME",
                                                                   "MEDIAPLAYHEAD",
                                                                   "OMIDPARTNER",
                                                                   "PAGEURL",
                                                                   "PLAYBACKMETHODS",
                                                                   "PLAYERCAPABILITIES",
                                                                   "PLAYERSIZE",
                                                                   "PLAYERSTATE",
                                                                   "PODSEQUENCE",
                                                                   "REASON",
                                                                   "REGULATIONS",
                                                                   "STOREID",
                                                                   "STOREURL",
                                                                   "UNIVERSALADID",
                                                                   "VERIFICATIONVENDORS"});

std::string encoded_or_unknown(std::string_view text) {
  return text.empty() ? std::string(unknown_macro) : util::percent_encoded(text);
}

/// A UUID that every edge gives the session's requests and beacons for that break.
std::string transaction_id(const macro_values& values) {
  const std::uint64_t high = util::stable_hash(values.session, values.break_number);
  const std::uint64_t low = util::stable_hash(values.session, high);
  return fmt::format("{:08x}-{:04x}-4{:03x}-8{:03x}-{:012x}", high >> 32, (high >> 16) & 0xffff, high & 0xfff,
                     low >> 52, low & 0xffff'ffff'ffff);
}

extra_macros viewer_macros(const macro_values& values) {
  const std::string page_host = host_of(values.device.page_origin);
  return {{"SESSION", values.session},
          {"COUNTRY", values.country},
          {"LANGUAGE", values.language},
          {"BREAK", std::to_string(values.break_number)},
          {"ADTYPE", "video"},
          {"BREAKPOSITION", "2"},  // mid-roll
          {"CACHEBUSTING", std::to_string(10'000'000 + (util::random_u64() % 90'000'000))},
          {"CLICKTYPE", "0"},  // not clickable
          {"DEVICEIP", encoded_or_unknown(values.device.address)},
          {"DEVICEUA", encoded_or_unknown(values.device.user_agent)},
          {"DOMAIN", encoded_or_unknown(
                         page_host.ends_with(']') ? page_host : page_host.substr(0, page_host.rfind(':')))},
          {"PLACEMENTTYPE", "1"},  // in-stream
          {"SERVERSIDE", "2"},     // a server decides to send it, with no signal from the player
          {"SERVERUA", util::percent_encoded(server_user_agent())},
          {"TIMESTAMP", absl::FormatTime("%Y-%m-%dT%H%%3A%M%%3A%E3SZ", absl::FromUnixMillis(values.now_ms),
                                         absl::UTCTimeZone())},
          {"TRANSACTIONID", transaction_id(values)},
          {"VASTVERSIONS", "2,3,5,6,7,8,11,12,13,14"}};  // AdCOM's numbers for 2.0 to 4.2, and their wrappers
}

/// Removes the bracket from the front of the text, in either of its forms.
bool take_bracket(std::string_view& text, char bracket, const char* escaped) {
  const std::size_t length =
      text.starts_with(bracket)
          ? 1
          : 3 * static_cast<std::size_t>(absl::StartsWithIgnoreCase({text.data(), text.size()}, escaped));
  text.remove_prefix(length);
  return length > 0;
}

/// The name of the macro that the text begins with, and the text after it.
std::optional<std::pair<std::string_view, std::string_view>> leading_macro(std::string_view text) {
  if (!take_bracket(text, '[', "%5B")) {
    return std::nullopt;
  }
  const std::string_view name = text.substr(0, text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ"));
  text.remove_prefix(name.size());
  return take_bracket(text, ']', "%5D") ? std::optional(std::pair(name, text)) : std::nullopt;
}

std::optional<std::string_view> macro_value(const extra_macros& known, std::string_view name) {
  if (const auto found = known.find(name); found != known.end()) {
    return found->second;
  }
  return std::ranges::count(valueless_macros, name) > 0 ? std::optional(unknown_macro) : std::nullopt;
}

}  // namespace

std::string device::headers() const {
  std::string lines;
  const auto add = [&lines](std::string_view name, const std::string& value) {
    lines += value.empty() ? "" : fmt::format("{}: {}\r\n", name, value);
  };
  add("X-Device-IP", address);
  add("X-Forwarded-For", address);  // for servers from before VAST 4.1
  add("X-Device-User-Agent", user_agent);
  add("X-Device-Referer", page_origin.empty() ? "" : page_origin + "/");
  add("X-Device-Accept-Language", accept_language);
  add("X-Device-Requested-With", requested_with);
  return lines;
}

std::string_view server_user_agent() {
  return "touchline/" TOUCHLINE_VERSION;
}

std::string with_macros(std::string_view url, const macro_values& values, const extra_macros& extra) {
  extra_macros known = extra;
  known.merge(viewer_macros(values));
  std::string filled;
  for (std::size_t added = 0; !url.empty();) {
    const auto macro = leading_macro(url);
    if (const auto value = macro ? macro_value(known, macro->first) : std::nullopt; macro && value) {
      added += value->size();
      filled += added <= max_macro_bytes ? *value : unknown_macro;
      url = macro->second;
    } else {
      filled += url.front();
      url.remove_prefix(1);
    }
  }
  std::string escaped;
  for (const unsigned char letter : filled) {
    escaped += absl::ascii_isgraph(letter) ? std::string(1, static_cast<char>(letter))
                                           : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

std::string macro_list(const std::vector<std::string>& entries) {
  std::string joined;
  for (const std::string& each : entries) {
    joined += (joined.empty() ? "" : ",") + util::percent_encoded(each);
  }
  return joined.empty() ? std::string(unknown_macro) : joined;
}

std::string macro_timecode(millis at_ms) {
  return absl::FormatTime("%H%%3A%M%%3A%E3S", absl::FromUnixMillis(at_ms), absl::UTCTimeZone());
}

}  // namespace touchline::ads
