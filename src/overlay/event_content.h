// What an event says. Validation and the tracker share this one reader, so they cannot disagree.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "overlay/state.pb.h"
#include "util/json.h"

namespace touchline::overlay {

struct sighting {
  std::string id;
  side team = no_side;
  spot at;
};

struct tracking_frame {
  std::optional<spot> ball;
  std::vector<sighting> players;
};

/// An event of an unknown type has neither a frame nor an incident.
struct event_content {
  std::optional<tracking_frame> frame;
  std::optional<incident> happening;  // without its seq and time
  std::string error;                  // if not empty, the other two mean nothing
};

event_content read_content(const util::json& object);

}  // namespace touchline::overlay
