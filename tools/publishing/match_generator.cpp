#include "publishing/match_generator.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>
#include <stdexcept>

#include "media/parts.h"
#include "publishing/play_simulation.h"
#include "util/bytes.h"

namespace touchline::publishing {
namespace {

constexpr std::array languages{"en", "es", "pt", "fr", "de", "it", "ar",    "zh",    "ja",    "hi",
                               "ko", "nl", "tr", "pl", "ru", "sv", "es-MX", "pt-BR", "en-GB", "fr-CA"};
constexpr std::array layers{"score",     "none",      "radar",      "possession", "speed",     "distance",
                            "player:h9", "player:a9", "player:h10", "player:a10", "player:h7", "player:a7"};
constexpr std::array sponsors{"aurora",  "kestrel", "meridian", "halcyon", "juniper", "cobalt", "solstice",
                              "harbour", "quartz",  "lantern",  "zephyr",  "marlin",  "ember",  "tundra",
                              "saffron", "vertex",  "willow",   "pioneer", "onyx",    "cascade"};

/// The usual names first, and then made-up ones.
template <class Names>
void fill(google::protobuf::RepeatedPtrField<std::string>& list, std::size_t count, const Names& usual,
          std::string_view made_up_prefix) {
  for (std::size_t index = 0; index < count; ++index) {
    list.Add(index < usual.size() ? usual.at(index) : fmt::format("{}{}", made_up_prefix, index + 1));
  }
}

void describe(model::team& team, const char* name, const char* short_name, const char* colour) {
  team.set_name(name);
  team.set_short_name(short_name);
  team.set_colour(colour);
}

std::string player_members(std::size_t player, std::string_view key) {
  return fmt::format(R"("{}":"{}","team":"{}")", key, player_id(player), is_home(player) ? "home" : "away");
}

/// To a centimetre, and never -0.
std::string position_members(point at) {
  const auto rounded = [](double metres) { return (std::round(metres * 100) / 100) + 0.0; };
  return fmt::format(R"("x":{},"y":{})", rounded(at.real()), rounded(at.imag()));
}

/// It is written in its canonical form, since reading it back would cost more than all else that a feed does.
overlay::event tracking_event(std::uint64_t seq, millis stamp_ms, const play_simulation& pitch) {
  std::string text = fmt::format(R"({{"ball":{{{}}},"players":[)", position_members(pitch.ball()));
  for (std::size_t player = 0; player < players_in_all; ++player) {
    text += fmt::format("{}{{{},{}}}", player == 0 ? "" : ",", player_members(player, "id"),
                        position_members(pitch.position(player)));
  }
  return {seq, stamp_ms, text + fmt::format(R"(],"seq":{},"time":{},"type":"tracking"}})", seq, stamp_ms)};
}

std::string goal_members(std::size_t player) {
  return R"("type":"goal",)" + player_members(player, "player");
}

void mark_parts(std::string& bytes, std::uint32_t parts) {
  std::size_t offset = 0;
  for (std::uint32_t index = 0; index < parts; ++index) {
    const std::uint32_t size = media::part_share(static_cast<std::uint32_t>(bytes.size()), index, parts);
    const auto size_field = std::bit_cast<std::array<char, 4>>(htonl(size));
    bytes.replace(offset, min_part_bytes, std::string(size_field.begin(), size_field.end()) + "mdat");
    offset += size;
  }
}

/// Two sponsors by weight, one with a cap of two turns, and one with the goal if there is any.
void make_package(model::catalogue& choices, int index, const match_settings& settings) {
  model::sponsor& record = *choices.add_sponsor_records();
  record.set_index(index);
  record.set_name(fmt::format("package-{}", index + 1));
  choices.set_sponsors(index, record.name());
  record.mutable_package()->set_rotate_s(settings.rotate_s);
  const auto add = [&](const char* name, std::uint32_t weight) {
    model::package_entry* entry = record.mutable_package()->add_entries();
    entry->set_sponsor(choices.sponsors_size());
    entry->set_weight(weight);
    choices.add_sponsors(fmt::format("{}-{}", name, index + 1));
    return entry;
  };
  add("heavy", 2);
  add("light", 1);
  add("capped", 3)->set_cap_s(2 * settings.rotate_s);
  if (settings.package_goal != 0) {
    add("steered", 1)->set_goal(settings.package_goal);
  }
}

}  // namespace

void require_room_for_parts(const match_settings& settings) {
  if (settings.parts > 1 && settings.min_segment_bytes < settings.parts * min_part_bytes) {
    throw std::runtime_error(fmt::format("{} parts need segments of {} bytes or more", settings.parts,
                                         settings.parts * min_part_bytes));
  }
}

model::catalogue generate_catalogue(const match_settings& settings) {
  model::catalogue choices;
  fill(*choices.mutable_languages(), settings.languages, languages, "en-x-");
  fill(*choices.mutable_stats(), settings.stats, layers, "player:h");
  fill(*choices.mutable_sponsors(), settings.sponsors, sponsors, "sponsor-");
  for (int index = 0; std::cmp_less(index, settings.packages); ++index) {
    make_package(choices, index, settings);
  }
  choices.set_cost(settings.cost);
  choices.set_rewind_s(settings.rewind_s);
  if (settings.encrypted) {
    choices.mutable_protection();
  }
  if (settings.pixels) {
    choices.set_pixels(true);
    describe(*choices.mutable_home(), "Harbour Town", "HAR", "#ff4d5e");
    describe(*choices.mutable_away(), "Upland", "UPL", "#58a6ff");
  }
  if (settings.pictures) {
    for (const auto each : {picture_choice::cards, picture_choice::moments, picture_choice::clean}) {
      choices.add_pictures(static_cast<std::uint32_t>(each));
    }
  }
  return choices;
}

std::string synthetic_base(const match_settings& settings, segment_number number) {
  const std::uint64_t key = util::stable_hash(number, settings.seed);
  const auto [least, most] = std::minmax(settings.min_segment_bytes, settings.max_segment_bytes);
  std::string bytes(least + key % (most - least + 1), '\0');
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof key) {
    const std::uint64_t word = util::stable_hash(offset, key);
    std::memcpy(&bytes[offset], &word, std::min(sizeof word, bytes.size() - offset));
  }
  if (settings.parts > 1) {
    mark_parts(bytes, settings.parts);
  }
  return bytes;
}

class match_generator::state {
 public:
  explicit state(const match_settings& settings)
      : settings_(settings),
        pitch_(settings.seed, settings.incidents_per_minute),
        random_(util::stable_hash("reporting", settings.seed)) {}

  void begin(std::uint64_t next_seq, millis start_ms) {
    next_seq_ = next_seq;
    start_ms_ = start_ms;
    if (settings_.pixels) {
      reports_.emplace(start_ms, pending_report{start_ms, R"("type":"period","period":"first_half")"});
    }
  }

  std::vector<overlay::event> until(millis match_ms) {
    std::vector<overlay::event> events;
    while (now_ms() <= match_ms) {
      send_frames(events);
      send_reports(events);
      for (const play_incident& incident : pitch_.step()) {
        report(incident);
      }
    }
    return events;
  }

  void add_goal() { reports_.emplace(now_ms(), pending_report{now_ms(), goal_members(pitch_.carrier())}); }

 private:
  struct pending_report {
    millis stamp_ms = 0;
    std::string members;
    bool to_be_retracted = false;
  };

  [[nodiscard]] millis now_ms() const { return start_ms_ + pitch_.elapsed_ms(); }
  bool chance(double share) { return std::uniform_real_distribution()(random_) < share; }
  millis between(millis least, millis most) { return std::uniform_int_distribution(least, most)(random_); }

  overlay::event numbered(millis stamp_ms, const std::string& members) {
    return overlay::parse_event(fmt::format(R"({{"seq":{},"time":{},{}}})", next_seq_++, stamp_ms, members))
        .value();
  }

  void send_frames(std::vector<overlay::event>& events) {
    const double frames_due = static_cast<double>(pitch_.elapsed_ms()) * settings_.tracking_hz / 1000;
    for (; settings_.tracking_hz > 0 && static_cast<double>(frames_sent_) <= frames_due; ++frames_sent_) {
      events.push_back(tracking_event(next_seq_++, now_ms(), pitch_));
    }
  }

  void send_reports(std::vector<overlay::event>& events) {
    while (!reports_.empty() && reports_.begin()->first <= now_ms()) {
      const pending_report due = std::move(reports_.extract(reports_.begin()).mapped());
      events.push_back(numbered(due.stamp_ms, due.members));
      if (due.to_be_retracted) {
        const millis then_ms = now_ms() + between(20'000, 120'000);
        reports_.emplace(
            then_ms, pending_report{then_ms, fmt::format(R"("type":"retract","ref":{})", events.back().seq)});
      }
    }
  }

  void report(const play_incident& incident) {
    constexpr double red_share = 0.08;
    pending_report pending{.stamp_ms = now_ms()};
    if (incident.goal) {
      pending.members = goal_members(incident.player);
      pending.to_be_retracted = chance(settings_.retracted_goal_share);
    } else {
      pending.members = fmt::format(R"("type":"card","colour":"{}",{})", chance(red_share) ? "red" : "yellow",
                                    player_members(incident.player, "player"));
    }
    const millis late_ms = chance(settings_.late_incident_share) ? between(500, 8000) : 0;
    reports_.emplace(now_ms() + late_ms, std::move(pending));
  }

  match_settings settings_;
  play_simulation pitch_;
  std::mt19937_64 random_;
  std::multimap<millis, pending_report> reports_;  // by when each enters the feed
  std::uint64_t next_seq_ = 1;
  std::uint64_t frames_sent_ = 0;
  millis start_ms_ = 0;
};

match_generator::match_generator(const match_settings& settings)
    : state_(std::make_unique<state>(settings)) {}

match_generator::~match_generator() = default;

void match_generator::begin(std::uint64_t next_seq, millis start_ms, millis /*played_ms*/) {
  state_->begin(next_seq, start_ms);
}

std::vector<overlay::event> match_generator::until(millis match_ms) {
  return state_->until(match_ms);
}

void match_generator::add_goal() {
  state_->add_goal();
}

}  // namespace touchline::publishing
