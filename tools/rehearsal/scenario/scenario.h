// One match day, as a scenario file describes it: the network, the match, the audience and what goes wrong.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "ads/breaks.h"
#include "ingest/ladder.h"
#include "publishing/match_generator.h"

namespace touchline::rehearsal {

struct network_settings {
  std::uint32_t sites = 0;
  std::uint32_t machines_per_site = 0;
  std::uint32_t capacity = 0;
  double min_rtt_ms = 10;
  double max_rtt_ms = 80;
  double viewer_rtt_ms = 0;         // to the nearest site
  std::uint32_t origin_rtt_ms = 0;  // if set, each origin is a region, that far from the others
  std::uint32_t packets_s = 0;      // what one edge's host passes; 0 for no limit
  double link_mbit_s = 0;           // what one edge can send; 0 for no limit
  double shared_mbit_s = 0;         // one queue on the way from all edges to viewers; 0 for none
  double shared_queue_ms = 100;
  bool shared_by_nodes = false;  // what edges send to other nodes passes it too
  std::uint32_t other_downloads = 0;
  double min_viewer_mbit_s = 0;  // each viewer has a line of its own in this range, unless these are 0
  double max_viewer_mbit_s = 0;
  bool links_stated = false;  // the edges are told the rates that the links have at the start
  bool https = false;
  std::string cdn;         // what a CDN carries, as under [cdn] in the settings; empty for none
  std::uint32_t cdns = 1;  // of equal weight. A fault hits the first.
};

/// Real video, in place of stand-in bytes.
struct ladder_settings {
  std::vector<ingest::rung>
      rungs;  // in the order of ingest::ladder, each with its rate; empty if there is no ladder
  std::uint32_t commentaries = 2;               // in the catalogue's first languages
  model::video_range range = model::sdr_range;  // of the HEVC rungs
  bool surround = false;                        // the last commentary is 5.1 in E-AC-3
};

/// From rungs as `touchline ingest` takes them. Throws if one is wrong.
std::vector<ingest::rung> plan_rungs(const std::vector<std::string>& rungs);
/// The reverse.
std::vector<std::string> rung_names(const ladder_settings& ladder);

struct audience_point {
  double at_s = 0;
  double viewers = 0;
};

struct audience_settings {
  std::vector<audience_point> viewers;  // never empty; times do not fall
  double site_skew = 0;
  double choice_skew = 1.1;
  double local_taste = 0;
  double changes_per_hour = 6;
  double rendition_changes_per_hour = 120;
  double other_device_share = 0.1;
  double leaves_per_hour = 1;
  double clean_share = 0;  // these two are of those who choose that picture
  double moments_share = 0;
  double playlist_share = 0;
  double one_url_share = 0;
  double slow_share = 0;
  double rewind_share = 0;
  double repeat_ack_share = 0.01;
};

enum class action : std::uint8_t {
  kill,
  wipe,
  rollback,
  pause,
  isolate,
  cut,
  slow,
  clock,
  drain,
  goal,
  scatter,
  herd,
  reconnect,
  crowd,
  stall_video,
  stall_events,
  squeeze,
  ad_break,
};
std::string_view name_of(action what);
/// Whether it is done to machines, rather than by the audience or the publisher.
constexpr bool hits_machines(action what) {
  return what <= action::drain;
}

enum class target_kind : std::uint8_t {
  none,
  busiest_site,
  random_site,
  numbered_site,
  neighbour_site,
  all_sites,
  random_machine,
  busiest_machine,
  some_machines,
  random_origin,
  leader_origin,
  all_origins,
  cdn,
};

struct happening {
  double at_s = 0;
  std::optional<double> for_s;
  action what = action::kill;
  target_kind target = target_kind::none;
  std::uint32_t number = 0;  // of site:N and machines:K
  double share = 0;
  double by_s = 0;
  double viewers = 0;
  double mbit_s = 0;
};

/// As a file spells it.
std::string target_name(const happening& what);

struct scenario {
  std::string name;
  std::uint64_t seed = 0;
  double duration_s = 0;
  network_settings network;
  publishing::match_settings match;
  ladder_settings ladder;
  std::uint32_t other_matches = 0;
  audience_settings audience;
  std::vector<happening> happenings;  // in the file's order
};

/// Second 0 follows this segment. The origins hold an encoder's first until the second shows its pace.
inline segment_number first_timed_segment(const scenario& settings) {
  return settings.ladder.rungs.empty() ? 0 : 1;
}

constexpr double min_break_s = 2;
constexpr double max_break_s = ads::max_break_ms / 1000.0;
/// 0 if it has no ad break.
double longest_break_s(const scenario& settings);

/// The shared queue's rate: that of the latest squeeze that is in force, if one is.
double shared_mbit_s_at(const scenario& settings, double at_s);
/// Of the own line of the viewer with that address. Each doubling within the range is as common as any other.
double viewer_mbit_s_of(const network_settings& network, std::uint32_t address);

/// Whether a happening holds the CDN then, or has only just let it go.
bool cdn_is_down_at(const scenario& settings, double at_s);

/// Throws std::runtime_error, naming `source`, the line, the cause and the mend.
scenario parse_scenario(std::string_view text, const std::string& source);
/// A file's text, with all that it takes from the file that it is `based_on`. Throws likewise.
std::string read_scenario_text(const std::filesystem::path& file);

/// What the command line changes.
struct resizing {
  std::optional<std::uint32_t> sites;
  std::optional<std::uint32_t> machines;
  std::optional<double> density;
  std::optional<double> duration_s;
  std::optional<std::uint32_t> capacity;  // not multiplied by `density`
  std::optional<std::uint32_t> cost;
  std::optional<std::uint32_t> parts;
  std::optional<std::uint64_t> seed;
  std::vector<std::string> ladder;
  std::optional<std::uint32_t> commentaries;
  bool pixels = false;
};

/// Throws if the result cannot be played.
scenario resized(scenario settings, const resizing& to);

/// Index 0 is the scenario itself. Each other match has a fiftieth of its audience, another seed, and no
/// happenings of its own.
scenario match_of(scenario whole, std::uint32_t index);

}  // namespace touchline::rehearsal
