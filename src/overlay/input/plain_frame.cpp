#include "overlay/input/plain_frame.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "overlay/input/event_time.h"
#include "overlay/input/labels.h"
#include "overlay/input/tracking_units.h"

namespace touchline::overlay {
namespace {

namespace dom = simdjson::dom;

/// As it was written. Its views last until this thread reads another frame.
struct written_position {
  std::string_view id;
  std::string_view team;
  double x = 0;
  double y = 0;
};

struct written_frame {
  std::uint64_t seq = 0;
  std::uint64_t time = 0;
  std::optional<written_position> ball;
  std::vector<written_position> players;
  tracking_frame content;
};

template <class Value>
bool take(const dom::object& object, std::string_view key, Value& into) {
  return object[key].get(into) == simdjson::SUCCESS;
}

std::optional<spot> take_spot(const dom::object& object, written_position& into) {
  return take(object, "x", into.x) && take(object, "y", into.y) ? spot_at(into.x, into.y) : std::nullopt;
}

bool is_plain_id(std::string_view id) {
  return !id.empty() && id.size() <= max_name_bytes && std::ranges::all_of(id, [](char letter) {
    return letter >= ' ' && letter <= '~' && letter != '"' && letter != '\\';
  });
}

bool take_player(const dom::element& listed, written_frame& into) {
  dom::object object;
  written_position& player = into.players.emplace_back();
  if (listed.get(object) != simdjson::SUCCESS || object.size() != 4 || !take(object, "id", player.id) ||
      !is_plain_id(player.id) || !take(object, "team", player.team) ||
      (player.team != "home" && player.team != "away")) {
    return false;
  }
  const side team = player.team == "home" ? home_side : away_side;
  std::optional<spot> at = take_spot(object, player);
  if (!at || std::ranges::any_of(into.content.players, [&](const player_position& other) {
        return other.team == team && other.id == player.id;
      })) {
    return false;
  }
  into.content.players.push_back({std::string(player.id), team, *std::move(at)});
  return true;
}

std::optional<written_frame> read(std::string_view line) {
  thread_local dom::parser parser(max_event_bytes);
  written_frame frame;
  dom::object object;
  dom::array players;
  std::string_view type;
  if (line.empty() || parser.parse(line.data(), line.size()).get(object) != simdjson::SUCCESS ||
      !take(object, "type", type) || type != "tracking" || !take(object, "seq", frame.seq) ||
      !take(object, "time", frame.time) || !take(object, "players", players) ||
      players.size() > max_players_a_frame) {
    return std::nullopt;
  }
  if (dom::object ball; take(object, "ball", ball) && ball.size() == 2) {
    frame.content.ball = take_spot(ball, frame.ball.emplace());
  }
  frame.players.reserve(players.size());
  frame.content.players.reserve(players.size());
  for (const dom::element player : players) {
    if (!take_player(player, frame)) {
      return std::nullopt;
    }
  }
  const bool has_no_other_field = object.size() == (frame.content.ball ? 5U : 4U);
  return has_no_other_field && check_units(frame.content).empty() ? std::optional(std::move(frame))
                                                                  : std::nullopt;
}

/// A repeated frame is compared with its stored text, so these must be the digits that json::dump() writes.
void append_number(std::string& text, double number) {
  std::array<char, 32> digits{};
  text.append(digits.data(), number == std::trunc(number)
                                 ? fmt::format_to(digits.data(), "{}", static_cast<int>(number))
                                 : nlohmann::detail::to_chars(digits.begin(), digits.end(), number));
}

void append_spot(std::string& text, const written_position& position) {
  append_number(text.append(R"("x":)"), position.x);
  append_number(text.append(R"(,"y":)"), position.y);
}

}  // namespace

std::optional<event> parse_plain_frame(std::string_view line) {
  const std::optional<written_frame> frame = read(line);
  if (!frame || frame->seq == 0 || frame->seq > max_exact_integer ||
      !parse_stamp(frame->time).error.empty()) {
    return std::nullopt;
  }
  std::string text = "{";
  text.reserve(line.size());
  if (frame->ball) {
    append_spot(text.append(R"("ball":{)"), *frame->ball);
    text += "},";
  }
  text += R"("players":[)";
  for (const written_position& player : frame->players) {
    text.append(text.ends_with('[') ? R"({"id":")" : R"(,{"id":")").append(player.id);
    append_spot(text.append(R"(","team":")").append(player.team).append(R"(",)"), player);
    text += '}';
  }
  text += fmt::format(R"(],"seq":{},"time":{},"type":"tracking"}})", frame->seq, frame->time);
  return event{frame->seq, static_cast<millis>(frame->time), std::move(text)};
}

std::optional<tracking_frame> read_plain_frame(std::string_view line) {
  std::optional<written_frame> frame = read(line);
  return frame ? std::optional(std::move(frame->content)) : std::nullopt;
}

}  // namespace touchline::overlay
