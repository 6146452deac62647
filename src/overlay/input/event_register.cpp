#include "overlay/input/event_register.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <stdexcept>

#include "overlay/input/event_content.h"
#include "overlay/input/event_spelling.h"
#include "overlay/input/labels.h"
#include "util/bytes.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::size_t fingerprint_bytes = 8;
/// A tracker may send each player, and the ball, in a frame of their own.
constexpr int max_frames_a_stamp = max_players_a_frame + 1;

struct conflict : std::runtime_error {
  using runtime_error::runtime_error;
};

/// That of its first revision.
json first_seq(const json& summary) {
  return summary.value("amends", summary.at("seq"));
}

json revision_of(const json& event) {
  return event.value("revision", json(0));
}

std::string content_of(json event) {
  for (const char* key : {"seq", "amends", "revision"}) {
    event.erase(key);
  }
  return summary_of(event);
}

std::string as_stored(const std::string& summary) {
  nlohmann::json event = nlohmann::json::parse(summary);
  event[stored_source_key] = event.at("source");
  return event.dump();
}

/// A match has too many frames to remember their ids. But a source sends them in order of time.
bool take_frame(event_source& source, const event& frame) {
  std::string fingerprint = util::sha256(frame.canonical).substr(0, fingerprint_bytes);
  if (frame.time_ms > source.frame_ms()) {
    source.set_frame_ms(frame.time_ms);
    source.clear_frames();
  }
  if (frame.time_ms < source.frame_ms() || std::ranges::count(source.frames(), fingerprint) != 0 ||
      source.frames_size() >= max_frames_a_stamp) {
    return false;
  }
  source.add_frames(std::move(fingerprint));
  return true;
}

void report(std::span<const std::string> conflicts, event_batch& into) {
  constexpr std::size_t max_named = 5;
  if (!conflicts.empty()) {
    into.status = 409;
    into.error = fmt::to_string(fmt::join(conflicts.first(std::min(conflicts.size(), max_named)), ". "));
  }
  if (conflicts.size() > max_named) {
    into.error += fmt::format(". {} more lines conflict", conflicts.size() - max_named);
  }
}

}  // namespace

event_source* source_named(source_list& sources, const std::string& name) {
  if (const auto found = std::ranges::find(sources, name, &event_source::name); found != sources.end()) {
    return &*found;
  }
  if (sources.size() >= max_sources) {
    return nullptr;
  }
  event_source* added = sources.Add();
  added->set_name(name);
  return added;
}

std::uint32_t subjects_of(const event& stored) {
  if (stored.summary.empty()) {
    return on_tracking;
  }
  const std::string type = json::parse(stored.summary).at("type");
  if (type == "figures") {
    return on_figures;
  }
  return is_known_type(type) ? on_play : 0;
}

std::string summary_of(const json& event) {
  const std::string type = event.at("type");
  if (type == "tracking" || !(is_known_type(type) || event.contains("source") || event.contains("amends"))) {
    return {};
  }
  nlohmann::json kept;
  for (const auto& [key, value] : event.items()) {
    if (!value.is_null() && is_known_field(type, key)) {
      kept[key] = value;
    }
  }
  return kept.dump();
}

void event_register::add(const std::string& summary) {
  json event = util::parse_json(summary).value_or(nullptr);
  if (event.is_object() && event.value("source", json()).is_string() &&
      event.value("id", json()).is_string()) {
    const json writer = event.value("amended_by", json());
    const event_name name{event["source"], event["id"], writer.is_string() ? writer.get<std::string>() : ""};
    latest_[name] = std::move(event);
  }
}

const json* event_register::find(const event_name& name) const {
  for (const event_register* each = this; each != nullptr; each = each->earlier_) {
    if (const auto found = each->latest_.find(name); found != each->latest_.end()) {
      return &found->second;
    }
  }
  return nullptr;
}

bool event_register::resolve(json& event) {
  for (const json& id : {event.at("id"), event.value("ref", json())}) {
    if (id.is_string() && disputed_.contains({event.at("source"), id})) {
      throw conflict(fmt::format("it is not clear which event {} names", excerpt(id)));
    }
  }
  const json* original = find({event.at("source"), event.at("id")});
  const json* before = find({event.at("source"), event.at("id"), event.value("amended_by", "")});
  if (event.at("type") == "retract") {
    const json* target = find({event.at("source"), event.at("ref")});
    if (target == nullptr) {
      throw conflict(fmt::format(R"("ref" is {}, but this source has sent no event with that id)",
                                 excerpt(event.at("ref"))));
    }
    event["ref"] = first_seq(*target);
  }
  if (original == nullptr) {
    if (event.contains("amended_by")) {
      throw conflict(fmt::format("{} has sent no event with the id {} to amend", excerpt(event.at("source")),
                                 excerpt(event.at("id"))));
    }
    return true;
  }
  if (before != nullptr && revision_of(event) <= revision_of(*before)) {
    if (revision_of(event) == revision_of(*before) && content_of(event) != content_of(*before)) {
      if (!before->contains("amends")) {
        disputed_.insert({event.at("source"), event.at("id")});
      }
      throw conflict(fmt::format(R"(another event has the id {}; to amend it, send a "revision" above {})",
                                 excerpt(event.at("id")), excerpt(revision_of(*before))));
    }
    return false;
  }
  if (original->at("type") == "period" && event.at("type") != "period") {
    throw conflict("a period cannot be taken back; amend it to the period that is running, with its time");
  }
  event["amends"] = first_seq(*original);
  return true;
}

event_batch event_register::number(const event_batch& named, std::uint64_t next_seq, source_list& sources) {
  event_batch numbered;
  std::vector<std::string> conflicts;
  for (std::size_t index = 0; index < named.events.size(); ++index) {
    const event& line = named.events[index];
    const bool is_frame = line.summary.empty();
    json object = is_frame ? json() : json::parse(line.summary);
    try {
      event_source* source = source_named(sources, line.source);
      if (source == nullptr) {
        throw conflict(
            fmt::format("a match may have {} sources; give a feed the same name each time", max_sources));
      }
      if (!(is_frame ? take_frame(*source, line) : resolve(object))) {
        continue;
      }
    } catch (const conflict& cause) {
      conflicts.push_back(fmt::format("line {}: {}", named.lines[index], cause.what()));
      continue;
    }
    const std::uint64_t seq = next_seq + numbered.events.size();
    object["seq"] = seq;
    // This runs on an origin's loop, so a frame is not parsed again.
    const std::string summary = is_frame ? "" : summary_of(object);
    const std::string text =
        is_frame ? fmt::format(R"({{"seq":{},{})", seq, line.canonical.substr(1)) : as_stored(summary);
    numbered.events.push_back({seq, line.time_ms, text, summary, line.source});
    numbered.lines.push_back(named.lines[index]);
    if (!is_frame) {
      add(numbered.events.back().summary);
    } else if (const auto glitch = named.glitches.find(line.seq); glitch != named.glitches.end()) {
      numbered.glitches.emplace(seq, glitch->second);
    } else {
      numbered.last_sound_frame = seq;
    }
  }
  report(conflicts, numbered);
  return numbered;
}

}  // namespace touchline::overlay
