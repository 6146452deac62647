// Reads a scenario file strictly: every key is known, of the right type and within its range.
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <sstream>
#include <stdexcept>

#include "cluster/origin_timings.h"
#include "media/parts.h"
#include "model/replay.h"
#include "rehearsal/scenario/scenario.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

constexpr double max_viewers = 1e8;
constexpr double max_seconds = 86400;
constexpr double min_mbit_s = 0.01;
constexpr double max_mbit_s = 1e6;
constexpr double usual_break_s = 30;
constexpr double max_clock_step_s = 1e9;

constexpr std::array<std::string_view, 18> action_names = {
    "kill", "wipe",    "rollback", "pause",     "isolate", "cut",         "slow",         "clock",   "drain",
    "goal", "scatter", "herd",     "reconnect", "crowd",   "stall_video", "stall_events", "squeeze", "break"};

constexpr std::array<std::pair<std::string_view, target_kind>, 10> named_targets = {{
    {"site:busiest", target_kind::busiest_site},
    {"site:random", target_kind::random_site},
    {"site:neighbour", target_kind::neighbour_site},
    {"site:all", target_kind::all_sites},
    {"machine:random", target_kind::random_machine},
    {"machine:busiest", target_kind::busiest_machine},
    {"origin:random", target_kind::random_origin},
    {"origin:leader", target_kind::leader_origin},
    {"origin:all", target_kind::all_origins},
    {"cdn", target_kind::cdn},
}};

[[noreturn]] void refuse(const toml::source_region& where, std::string_view why) {
  throw std::runtime_error(
      fmt::format("{}, line {}: {}", where.path ? *where.path : "", where.begin.line, why));
}

template <class Number>
Number number_in(const toml::node& node, std::string_view key, double min, double max) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  constexpr bool whole = std::is_integral_v<Number>;
  if (!value || std::isnan(*value) || *value < min || *value > max ||
      (whole && *value != std::floor(*value))) {
    refuse(node.source(), fmt::format("`{}` must be a {}number from {} to {}, without quotes", key,
                                      whole ? "whole " : "", min, max));
  }
  return static_cast<Number>(*value);
}

const toml::array& pair_at(const toml::node& node, std::string_view key, std::string_view form) {
  if (!node.is_array() || node.as_array()->size() != 2) {
    refuse(node.source(), fmt::format("`{}` takes the form {}", key, form));
  }
  return *node.as_array();
}

/// One table, whose keys are all named up front.
class section {
 public:
  section(const toml::node& node, std::string title, const std::vector<std::string_view>& keys)
      : table_(node.as_table()), title_(std::move(title)) {
    if (table_ == nullptr) {
      refuse(node.source(), fmt::format("{} must be a table", title_));
    }
    for (const auto& [key, value] : *table_) {
      if (std::ranges::find(keys, key.str()) == keys.end()) {
        refuse(key.source(),
               fmt::format("{} has no key {:?}; its keys are {}", title_, key.str(), fmt::join(keys, ", ")));
      }
    }
  }

  [[nodiscard]] const toml::node* find(std::string_view key) const { return table_->get(key); }
  [[nodiscard]] const toml::node& at(std::string_view key) const {
    if (find(key) == nullptr) {
      refuse(table_->source(), fmt::format("{} needs `{}`; add it", title_, key));
    }
    return *find(key);
  }
  [[nodiscard]] std::string text(std::string_view key) const {
    if (!at(key).is_string()) {
      refuse(at(key).source(), fmt::format("`{}` must be text in quotes", key));
    }
    return at(key).as_string()->get();
  }
  void flag(std::string_view key, bool& value) const {
    if (const toml::node* node = find(key); node != nullptr && !node->is_boolean()) {
      refuse(node->source(), fmt::format("`{}` must be true or false, without quotes", key));
    }
    value = (*table_)[key].value_or(value);
  }
  template <class Number>
  void required(std::string_view key, Number& value, double min, double max) const {
    value = number_in<Number>(at(key), key, min, max);
  }
  template <class Number>
  void optional(std::string_view key, Number& value, double min, double max) const {
    if (find(key) != nullptr) {
      required(key, value, min, max);
    }
  }
  template <class Number>
  void range(std::string_view key, Number& low, Number& high, double min, double max) const {
    const toml::node* node = find(key);
    if (node != nullptr && node->is_array()) {
      const toml::array& both = pair_at(*node, key, "[least, most]");
      low = number_in<Number>(both[0], key, min, max);
      high = number_in<Number>(both[1], key, static_cast<double>(low), max);
    } else if (node != nullptr) {
      low = high = number_in<Number>(*node, key, min, max);
    }
  }

 private:
  const toml::table* table_;
  std::string title_;
};

void read_network(const toml::node& node, network_settings& network) {
  const section table(node, "[network]",
                      {"sites", "machines_per_site", "capacity", "rtt_ms", "viewer_rtt_ms", "origin_rtt_ms",
                       "link_mbit_s", "packets_s", "shared_mbit_s", "shared_queue_ms", "shared_by_nodes",
                       "other_downloads", "cdn", "cdns", "links_stated", "viewer_mbit_s", "https"});
  table.required("sites", network.sites, 1, 1000);
  table.required("machines_per_site", network.machines_per_site, 1, 1000);
  table.required("capacity", network.capacity, 1, max_viewers);
  table.range("rtt_ms", network.min_rtt_ms, network.max_rtt_ms, 0, 10000);
  table.optional("viewer_rtt_ms", network.viewer_rtt_ms, 0, 10000);
  table.optional("origin_rtt_ms", network.origin_rtt_ms, 0, cluster::max_origin_rtt_ms);
  table.optional("link_mbit_s", network.link_mbit_s, 0, max_mbit_s);
  table.optional("shared_mbit_s", network.shared_mbit_s, 0, max_mbit_s);
  table.optional("shared_queue_ms", network.shared_queue_ms, 0, 10000);
  table.flag("shared_by_nodes", network.shared_by_nodes);
  table.optional("other_downloads", network.other_downloads, 0, 100);
  if (network.shared_mbit_s == 0 && (network.shared_by_nodes || network.other_downloads > 0)) {
    refuse(node.source(), "`shared_by_nodes` and `other_downloads` need a queue; add `shared_mbit_s`");
  }
  table.flag("links_stated", network.links_stated);
  if (network.links_stated && network.link_mbit_s == 0 && network.shared_mbit_s == 0) {
    refuse(node.source(), "`links_stated` needs a rate to state; add `link_mbit_s` or `shared_mbit_s`");
  }
  table.range("viewer_mbit_s", network.min_viewer_mbit_s, network.max_viewer_mbit_s, min_mbit_s, max_mbit_s);
  if (network.max_viewer_mbit_s > 0 && network.shared_mbit_s == 0) {
    network.shared_mbit_s = max_mbit_s;  // the lines begin at the shared queue, which then never fills
  }
  table.optional("packets_s", network.packets_s, 0, 1'000'000);
  if (network.packets_s > 0 && (network.link_mbit_s > 0 || network.shared_mbit_s > 0)) {
    refuse(node.source(), "`packets_s` cannot be combined with a limit in Mbit/s; leave one of them out");
  }
  table.flag("https", network.https);
  if (table.find("cdn") != nullptr || table.find("cdns") != nullptr) {
    table.optional("cdns", network.cdns, 1, 8);
    network.cdn = table.text("cdn");
    if (network.cdn != "overflow" && network.cdn != "video" && network.cdn != "all") {
      refuse(table.at("cdn").source(), R"(`cdn` is "overflow", "video" or "all")");
    }
  }
}

std::vector<ingest::rung> read_ladder(const toml::node& node) {
  if (!node.is_array() || node.as_array()->empty()) {
    refuse(node.source(), R"(`ladder` lists heights, each perhaps with its kbit/s: [720, "360:500"])");
  }
  std::vector<std::string> rungs;
  for (const toml::node& each : *node.as_array()) {
    rungs.push_back(each.is_string() ? each.as_string()->get()
                                     : std::to_string(number_in<int>(each, "ladder", 0, 10000)));
  }
  try {
    return plan_rungs(rungs);
  } catch (const std::runtime_error& error) {
    refuse(node.source(), error.what());
  }
}

void read_match(const toml::node& node, scenario& settings) {
  publishing::match_settings& match = settings.match;
  const section table(node, "[match]",
                      {"segment_bytes",
                       "cost",
                       "parts",
                       "languages",
                       "stats",
                       "sponsors",
                       "packages",
                       "rotate_s",
                       "package_goal",
                       "tracking_hz",
                       "incidents_per_minute",
                       "late_incident_share",
                       "retracted_goal_share",
                       "feed_lead_ms",
                       "other_matches",
                       "ladder",
                       "commentaries",
                       "pixels",
                       "encrypted",
                       "hdr",
                       "surround"});
  table.range("segment_bytes", match.min_segment_bytes, match.max_segment_bytes, 1, 8 << 20);
  table.optional("cost", match.cost, 1, 1e8);
  table.optional("parts", match.parts, 1,
                 static_cast<double>(std::clamp<std::size_t>(
                     match.min_segment_bytes / publishing::min_part_bytes, 1, media::max_parts)));
  table.optional("languages", match.languages, 1, 1000);
  table.optional("stats", match.stats, 1, 1000);
  table.optional("sponsors", match.sponsors, 1, 1000);
  table.optional("packages", match.packages, 0, std::min(static_cast<double>(match.sponsors), 16.0));
  table.optional("rotate_s", match.rotate_s, 2, 3600);
  table.optional("package_goal", match.package_goal, 1, 1'000'000'000);
  table.optional("tracking_hz", match.tracking_hz, 0, 1000);
  table.optional("incidents_per_minute", match.incidents_per_minute, 0, 6000);
  table.optional("late_incident_share", match.late_incident_share, 0, 1);
  table.optional("retracted_goal_share", match.retracted_goal_share, 0, 1);
  table.optional("feed_lead_ms", match.feed_lead_ms, -60000, 60000);
  table.optional("other_matches", settings.other_matches, 0, 100);
  if (const toml::node* ladder = table.find("ladder")) {
    settings.ladder.rungs = read_ladder(*ladder);
  }
  table.optional("commentaries", settings.ladder.commentaries, 0, 15);
  if (const toml::node* hdr = table.find("hdr");
      hdr != nullptr &&
      !model::video_range_Parse(hdr->value_or(std::string()) + "_range", &settings.ladder.range)) {
    refuse(hdr->source(), R"(`hdr` is "hlg" or "pq")");
  }
  table.flag("surround", settings.ladder.surround);
  table.flag("pixels", match.pixels);
  table.flag("encrypted", match.encrypted);
}

std::vector<audience_point> read_curve(const toml::node& node) {
  constexpr std::string_view form = "[[second, viewers], ...], with the seconds in order";
  if (!node.is_array() || node.as_array()->empty()) {
    refuse(node.source(), fmt::format("`viewers` takes the form {}", form));
  }
  std::vector<audience_point> curve;
  for (const toml::node& each : *node.as_array()) {
    const toml::array& point = pair_at(each, "viewers", form);
    const double earliest_s = curve.empty() ? 0 : curve.back().at_s;
    curve.push_back({.at_s = number_in<double>(point[0], "second", earliest_s, max_seconds),
                     .viewers = number_in<double>(point[1], "viewers", 0, max_viewers)});
  }
  return curve;
}

void read_audience(const toml::node& node, audience_settings& audience) {
  const section table(
      node, "[audience]",
      {"viewers", "site_skew", "choice_skew", "local_taste", "changes_per_hour", "other_device_share",
       "leaves_per_hour", "playlist_share", "one_url_share", "slow_share", "rewind_share", "repeat_ack_share",
       "rendition_changes_per_hour", "clean_share", "moments_share"});
  audience.viewers = read_curve(table.at("viewers"));
  table.optional("site_skew", audience.site_skew, 0, 100);
  table.optional("choice_skew", audience.choice_skew, 0, 100);
  table.optional("local_taste", audience.local_taste, 0, 1);
  table.optional("changes_per_hour", audience.changes_per_hour, 0, 36000);
  table.optional("rendition_changes_per_hour", audience.rendition_changes_per_hour, 0, 1800);
  table.optional("other_device_share", audience.other_device_share, 0, 1);
  table.optional("leaves_per_hour", audience.leaves_per_hour, 0, 3600);
  table.optional("clean_share", audience.clean_share, 0, 1);
  table.optional("moments_share", audience.moments_share, 0, 1);
  if (audience.clean_share + audience.moments_share > 1) {
    refuse(node.source(), "`clean_share` and `moments_share` add up to more than 1");
  }
  table.optional("playlist_share", audience.playlist_share, 0, 1);
  table.optional("one_url_share", audience.one_url_share, 0, 1);
  table.optional("slow_share", audience.slow_share, 0, 1);
  table.optional("rewind_share", audience.rewind_share, 0, 1);
  table.optional("repeat_ack_share", audience.repeat_ack_share, 0, 1);
}

void read_target(const section& table, const network_settings& network, happening& each) {
  const std::string text = table.text("target");
  const toml::source_region& where = table.at("target").source();
  const auto* named =
      std::ranges::find(named_targets, text, &std::pair<std::string_view, target_kind>::first);
  const bool numbered = absl::SimpleAtoi(text.substr(text.find(':') + 1), &each.number);
  if (named != named_targets.end()) {
    each.target = named->second;
  } else if (numbered && text.starts_with("site:")) {
    each.target = target_kind::numbered_site;
  } else if (numbered && text.starts_with("machines:")) {
    each.target = target_kind::some_machines;
    if (each.number == 0 || each.number > network.machines_per_site) {
      refuse(where, fmt::format("machines:K needs K from 1 to {}", network.machines_per_site));
    }
  } else {
    refuse(
        where,
        fmt::format("{:?} is not a target; use site:busiest, site:random, site:N, site:neighbour, site:all, "
                    "machine:random, machine:busiest, machines:K, origin:random, origin:leader, "
                    "origin:all or cdn",
                    text));
  }
  if (each.target == target_kind::cdn &&
      (network.cdn.empty() || (each.what != action::kill && each.what != action::pause))) {
    refuse(where, "the CDN can be the target of kill or pause, if [network] has `cdn`");
  }
  if (each.target == target_kind::all_sites && each.what == action::crowd) {
    refuse(where, "a crowd joins at one site; to grow the audience everywhere, change `viewers`");
  }
  if (each.target >= target_kind::random_origin &&
      (each.what == action::crowd || each.what == action::drain)) {
    refuse(where,
           fmt::format("{} needs a site or machines as its target, not an origin", name_of(each.what)));
  }
}

action read_action(const toml::node& node) {
  const section table(node, "[[happening]]",
                      {"at_s", "do", "target", "for_s", "share", "viewers", "by_s", "mbit_s"});
  const std::string text = table.text("do");
  const auto* found = std::ranges::find(action_names, text);
  if (found == action_names.end()) {
    refuse(table.at("do").source(),
           fmt::format("{:?} is not a happening; use one of {}", text, fmt::join(action_names, ", ")));
  }
  return static_cast<action>(found - action_names.begin());
}

happening read_happening(const toml::node& node, const scenario& settings) {
  happening each{.what = read_action(node)};
  const bool instant = each.what >= action::goal && each.what <= action::reconnect;
  const bool has_target = hits_machines(each.what) || each.what == action::crowd;
  const bool shared = instant || each.what == action::slow;
  std::vector<std::string_view> keys = {"at_s", "do"};
  for (const auto& [key, taken] :
       {std::pair{"for_s", !instant}, std::pair{"target", has_target}, std::pair{"share", shared},
        std::pair{"viewers", each.what == action::crowd}, std::pair{"by_s", each.what == action::clock},
        std::pair{"mbit_s", each.what == action::squeeze}}) {
    if (taken) {
      keys.emplace_back(key);
    }
  }
  const section table(node, fmt::format("the happening {}", name_of(each.what)), keys);
  table.required("at_s", each.at_s, 0, settings.duration_s);
  if (each.what == action::ad_break) {
    table.optional("for_s", each.for_s.emplace(usual_break_s), min_break_s, max_break_s);
  } else if (table.find("for_s") != nullptr) {
    table.required("for_s", each.for_s.emplace(), 0, max_seconds);
  }
  if (has_target) {
    read_target(table, settings.network, each);
  }
  if (shared) {
    table.required("share", each.share, 0, 1);
  }
  if (each.what == action::clock) {
    table.required("by_s", each.by_s, -max_clock_step_s, max_clock_step_s);
  }
  if (each.what == action::crowd) {
    table.required("viewers", each.viewers, 0, max_viewers);
  }
  if (each.what == action::squeeze) {
    table.required("mbit_s", each.mbit_s, min_mbit_s, max_mbit_s);
    if (settings.network.shared_mbit_s == 0) {
      refuse(node.source(), "a squeeze needs a queue; add `shared_mbit_s` to [network]");
    }
  }
  return each;
}

scenario read_scenario(const toml::table& file) {
  const section top(file, "a scenario",
                    {"name", "seed", "duration_s", "network", "match", "audience", "happening"});
  scenario settings{.name = top.text("name")};
  const toml::node& seed = top.at("seed");
  if (!seed.is_integer() || seed.as_integer()->get() < 0) {
    refuse(seed.source(), "`seed` must be a whole number, 0 or more, without quotes");
  }
  settings.seed = settings.match.seed = static_cast<std::uint64_t>(seed.as_integer()->get());
  top.required("duration_s", settings.duration_s, 1, max_seconds);
  read_network(top.at("network"), settings.network);
  read_audience(top.at("audience"), settings.audience);
  settings.match.rewind_s = settings.audience.rewind_share > 0 ? model::max_rewind_s : 0;
  if (const toml::node* match = top.find("match")) {
    read_match(*match, settings);
  }
  if (const toml::node* list = top.find("happening")) {
    if (!list->is_array()) {
      refuse(list->source(), "write each happening under [[happening]], with two pairs of brackets");
    }
    for (const toml::node& each : *list->as_array()) {
      settings.happenings.push_back(read_happening(each, settings));
    }
  }
  return settings;
}

toml::table parse_toml(std::string_view text, const std::string& source) {
  try {
    return toml::parse(text, std::string_view(source));
  } catch (const toml::parse_error& error) {
    refuse(error.source(), fmt::format("this is not valid TOML in UTF-8: {}", error.description()));
  }
}

void add_missing_keys(toml::table& own, const toml::table& base) {
  for (const auto& [key, value] : base) {
    toml::node& kept = own.insert(key, value).first->second;
    if (kept.is_table() && value.is_table()) {
      for (const auto& [inner_key, inner_value] : *value.as_table()) {
        kept.as_table()->insert(inner_key, inner_value);
      }
    }
  }
}

}  // namespace

std::string_view name_of(action what) {
  return action_names.at(static_cast<std::size_t>(what));
}

std::string target_name(const happening& what) {
  const auto* named =
      std::ranges::find(named_targets, what.target, &std::pair<std::string_view, target_kind>::second);
  return named != named_targets.end()
             ? std::string(named->first)
             : fmt::format("{}:{}", what.target == target_kind::numbered_site ? "site" : "machines",
                           what.number);
}

scenario parse_scenario(std::string_view text, const std::string& source) {
  return read_scenario(parse_toml(text, source));
}

std::string read_scenario_text(const std::filesystem::path& file) {
  constexpr std::size_t max_files = 10;
  std::vector<toml::table> chain;
  std::filesystem::path next = file;
  chain.push_back(parse_toml(util::read_file(next), next));
  while (const toml::node* base = chain.back().get("based_on")) {
    next = next.parent_path() / base->value_or<std::string>("");
    if (!std::filesystem::is_regular_file(next) || chain.size() == max_files) {
      refuse(base->source(), "`based_on` must name another scenario file, from this file's folder");
    }
    chain.back().erase("based_on");
    chain.push_back(parse_toml(util::read_file(next), next));
  }
  // Each is checked in turn, while its own keys still know their lines.
  for (read_scenario(chain.back()); chain.size() > 1; read_scenario(chain.back())) {
    add_missing_keys(chain[chain.size() - 2], chain.back());
    chain.pop_back();
  }
  return (std::ostringstream() << chain.front()).str();
}

}  // namespace touchline::rehearsal
