#include "rehearsal/checker/descriptor_check.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <simdjson.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>

#include "media/parts.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

using element = simdjson::dom::element;

template <class Value>
std::optional<Value> member(simdjson::simdjson_result<element> found) {
  Value value{};
  return found.get(value) == simdjson::SUCCESS ? std::optional(value) : std::nullopt;
}

bool present(element object, std::string_view key) {
  return member<element>(object[key]).has_value();
}

std::optional<violation> check_identity(element root, const descriptor_context& context) {
  const auto number = member<std::uint64_t>(root["segment"]);
  if (number && number != context.published.number()) {
    return violation{topic::sequence, fmt::format("its descriptor is that of segment {}", *number)};
  }
  if (!number || member<std::string_view>(root["match"]) != context.match ||
      member<std::int64_t>(root["time"]) != context.published.own_time_ms()) {
    return violation{topic::bytes, fmt::format("its descriptor should name match {} and time {}",
                                               context.match, context.published.own_time_ms())};
  }
  return std::nullopt;
}

std::optional<violation> read_choice(element root, const name_table& names,
                                     std::optional<combination>& choice) {
  const auto plain = member<bool>(root["plain"]);
  if (plain == true) {
    const bool bare = !present(root, "language") && !present(root, "stats") && !present(root, "sponsor") &&
                      !present(root, "layer");
    return bare ? std::nullopt
                : std::optional(violation{topic::bytes, "it is plain, but has choices or a layer"});
  }
  const auto text = [&](std::string_view key) { return member<std::string_view>(root[key]).value_or(""); };
  choice = names.find({text("language"), text("stats"), text("sponsor"), text("picture")});
  if (!plain || !choice || !present(root, "layer")) {
    return violation{topic::bytes, "its descriptor lacks `plain`, `layer` or choices from the catalogue"};
  }
  return std::nullopt;
}

bool same_fields(element listed, const known_incident& known) {
  return std::ranges::all_of(known.fields, [&](const auto& field) {
    const auto value = member<element>(listed[field.first]);
    return value && simdjson::minify(*value) == field.second;
  });
}

/// `shown` is every incident in the segment's prefix.
std::optional<violation> check_list(element root, std::span<const known_incident> shown,
                                    std::uint64_t new_above) {
  constexpr std::ptrdiff_t always_listed = 5;
  const auto events = member<simdjson::dom::array>(root["events"]);
  if (!events) {
    return violation{topic::bytes, "its descriptor has no list of events"};
  }
  const auto needed = std::min(std::ranges::upper_bound(shown, new_above, {}, &known_incident::seq),
                               shown.end() - std::min(always_listed, std::ssize(shown)));
  auto next = shown.begin();
  std::ptrdiff_t needed_listed = 0;
  for (const element listed : *events) {
    const std::uint64_t seq = member<std::uint64_t>(listed["seq"]).value_or(0);
    next = std::ranges::find(next, shown.end(), seq, &known_incident::seq);
    if (next == shown.end()) {
      return violation{topic::events,
                       fmt::format("it lists event {} out of order or from beyond its prefix", seq)};
    }
    if (!same_fields(listed, *next)) {
      return violation{topic::events,
                       fmt::format("it lists event {} with other fields than were published", seq)};
    }
    needed_listed += next++ >= needed ? 1 : 0;
  }
  if (needed_listed != shown.end() - needed) {
    return violation{topic::events,
                     fmt::format("it should list every incident from event {} on", needed->seq)};
  }
  return std::nullopt;
}

/// The radar gives positions to a tenth of a metre.
bool on_radar(element root, const wire::position& at) {
  const auto shown = at.player().empty() ? root["layer"]["ball"] : root["layer"][at.team()][at.player()];
  const auto near = [&](std::size_t axis, double published) {
    return std::abs(member<double>(shown.at(axis)).value_or(INFINITY) - published) < 0.051;
  };
  return near(0, at.x()) && near(1, at.y());
}

/// Of the stats layers, these two can be checked without repeating the servers' arithmetic.
std::optional<violation> check_layer(element root, std::uint64_t feed_seq, const wire::segment& published) {
  const auto stats = member<std::string_view>(root["stats"]);
  const auto agrees = [&](std::string_view team) {
    return member<std::uint64_t>(root["layer"][team]) == member<std::uint64_t>(root["score"][team]);
  };
  if (stats == "score" && !(agrees("home") && agrees("away"))) {
    return violation{topic::events, "its score layer has another score"};
  }
  const auto after = std::ranges::upper_bound(published.frames(), feed_seq, {}, &wire::frame::seq);
  if (stats == "radar" && after != published.frames().begin() &&
      !std::ranges::all_of((after - 1)->positions(), std::bind_front(on_radar, root))) {
    return violation{
        topic::events,
        fmt::format("its radar does not show event {}, the last frame in its prefix", (after - 1)->seq())};
  }
  return std::nullopt;
}

std::optional<violation> check_events(element root, std::uint64_t feed_seq,
                                      const descriptor_context& context) {
  const wire::segment& published = context.published;
  if (feed_seq < published.min_feed_seq() || feed_seq > published.max_feed_seq()) {
    return violation{topic::events, fmt::format("its feed_seq must be from {} to {}",
                                                published.min_feed_seq(), published.max_feed_seq())};
  }
  const auto& all = context.facts.incidents();
  const std::span shown(all.begin(), std::ranges::upper_bound(all, feed_seq, {}, &known_incident::seq));
  const std::uint64_t home = shown.empty() ? 0 : shown.back().home;
  const std::uint64_t away = shown.empty() ? 0 : shown.back().away;
  if (member<std::uint64_t>(root["score"]["home"]) != home ||
      member<std::uint64_t>(root["score"]["away"]) != away) {
    return violation{topic::events, fmt::format("the score at its feed_seq is {}-{}", home, away)};
  }
  if (member<std::uint64_t>(root["banner"]["seq"]) > feed_seq) {
    return violation{topic::events, "its banner is of an event beyond its prefix"};
  }
  std::optional<violation> wrong = check_list(root, shown, context.previous_feed_seq);
  return wrong ? wrong : check_layer(root, feed_seq, published);
}

}  // namespace

descriptor_verdict check_descriptor(std::string_view descriptor, const descriptor_context& context) {
  static thread_local simdjson::dom::parser parser;
  const auto root = member<element>(parser.parse(descriptor.data(), descriptor.size()));
  const auto feed_seq = root ? member<std::uint64_t>((*root)["feed_seq"]) : std::nullopt;
  descriptor_verdict verdict{.feed_seq = feed_seq.value_or(0)};
  verdict.wrong = feed_seq ? check_identity(*root, context)
                           : violation{topic::bytes, "its descriptor is not JSON with a feed_seq"};
  if (!verdict.wrong) {
    verdict.wrong = read_choice(*root, context.names, verdict.choice);
    verdict.clean = member<std::string_view>((*root)["picture"]) == "clean";
    verdict.has_news =
        present(*root, "banner") || present(*root, "var_text") || present(*root, "lower_third");
  }
  if (!verdict.wrong && context.check_events) {
    verdict.wrong = check_events(*root, verdict.feed_seq, context);
  }
  if (verdict.wrong) {
    constexpr std::size_t quoted_bytes = 900;
    verdict.wrong->detail += fmt::format(": {}", descriptor.substr(0, quoted_bytes));
  }
  return verdict;
}

bool proof_holds(std::string_view base, std::string_view descriptor, std::uint32_t rounds,
                 std::string_view proof) {
  std::string derived(32, '\0');
  return PKCS5_PBKDF2_HMAC(base.data(), static_cast<int>(base.size()),
                           reinterpret_cast<const unsigned char*>(descriptor.data()),
                           static_cast<int>(descriptor.size()), static_cast<int>(rounds), EVP_sha256(),
                           static_cast<int>(derived.size()),
                           reinterpret_cast<unsigned char*>(derived.data())) == 1 &&
         util::to_hex(derived) == proof;
}

bool part_proofs_hold(std::string_view base, std::string_view descriptor, std::uint32_t cost,
                      std::uint32_t planned, std::string_view proofs) {
  const std::vector<std::string_view> parts = media::split_parts(base, planned);
  const std::vector<std::string> listed = absl::StrSplit(std::string(proofs), ',');
  bool hold = listed.size() == parts.size();
  for (std::uint32_t index = 0; hold && index < parts.size(); ++index) {
    hold = proof_holds(parts[index], descriptor, std::max(media::part_share(cost, index, planned), 1U),
                       listed[index]);
  }
  return hold;
}

}  // namespace touchline::rehearsal
