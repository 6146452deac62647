// Numbers the events that come with a source and an id, and tells a repeat from an amendment. What it gives
// out is an ordinary numbered event that says who sent it, so nothing after it knows of ids.
// journal/named-events.md has the reasons.
#pragma once

#include <map>
#include <set>
#include <string>

#include "overlay/input/events.h"
#include "overlay/state.pb.h"
#include "util/json.h"

namespace touchline::overlay {

constexpr int max_sources = 16;

using source_list = google::protobuf::RepeatedPtrField<event_source>;

/// Adds it if need be. Null if there are too many.
event_source* source_named(source_list& sources, const std::string& name);

/// What a source reports on, as bits. A heartbeat has none.
enum subject : std::uint8_t { on_play = 1, on_tracking = 2, on_figures = 4 };
std::uint32_t subjects_of(const event& stored);

/// What is kept of an event for the whole match: only the members that mean something here. Empty for a
/// tracking frame, and for an event that has no source and changes no overlay.
std::string summary_of(const util::json& event);

class event_register {
 public:
  /// It also knows all that `earlier` does, which must outlive it.
  explicit event_register(const event_register* earlier = nullptr) : earlier_(earlier) {}

  /// Takes the summaries of stored events, in order.
  void add(const std::string& summary);
  /// The new events of a named batch, numbered from `next_seq`. They are added here, and to `sources`. Its
  /// `error` names the lines that conflict with earlier events, which hold up none of the others.
  event_batch number(const event_batch& named, std::uint64_t next_seq, source_list& sources);

 private:
  /// Each writer has a series of revisions of its own, since none knows the others'.
  struct event_name {
    std::string source;
    std::string id;
    std::string amended_by;  // empty for the source itself

    auto operator<=>(const event_name&) const = default;
  };

  /// The summary of its latest revision, or null.
  [[nodiscard]] const util::json* find(const event_name& name) const;
  /// False for a repeat. Otherwise it turns the ids that the event names into numbers.
  bool resolve(util::json& event);

  const event_register* earlier_;
  std::map<event_name, util::json> latest_;
  std::set<event_name> disputed_;  // the batch that is being numbered gives these ids to other events
};

}  // namespace touchline::overlay
