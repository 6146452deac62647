// What DASH players ask for besides segments: the manifest, and the match's clock.
//
// A player is offered its tracks once, as by a master playlist. The manifest's Location names them and the
// viewer's language, so that no reload, at any edge, adds to a period or takes from it.
#pragma once

#include <map>

#include "edge/edge_context.h"
#include "edge/rewind/long_timelines.h"
#include "edge/routes/kept_request.h"
#include "edge/routes/player_quirks.h"
#include "http/shared_text.h"
#include "manifest/dash.h"

namespace touchline::edge {

class dash_handler {
 public:
  dash_handler(const edge_context& edge, long_timelines& timelines);

  void manifest(const session_request& request);
  void clock(const session_request& request) const;

 private:
  /// What the periods depend on, besides the match.
  struct form {
    std::optional<manifest::track_selection> tracks;  // that an earlier manifest offered
    std::uint64_t language = 0;
    bool keeps_init = false;
    bool marks_alternatives = false;
    bool in_browser = false;
    bool counts_segments = false;
    std::optional<segment_number> start;

    auto operator<=>(const form&) const = default;
  };
  struct shared_body {
    manifest::dash_body facts;
    std::vector<http::shared_text> pieces;
  };
  /// With the match's next segment, and whether it has ended.
  using key = std::tuple<match_id, segment_number, bool, form>;
  /// Gets null if the archive could not be read.
  using body_callback = std::function<void(shared_body*)>;

  void answer(const std::shared_ptr<kept_request>& kept, form wanted);
  void with_body(const feed::match& match, const form& wanted, body_callback done);
  [[nodiscard]] manifest::dash_options options_for(const feed::match& match, const form& wanted) const;
  void send(const session_request& request, const form& wanted, shared_body& body) const;
  [[nodiscard]] millis waited_ms(const feed::match& match) const;

  edge_context edge_;
  long_timelines& timelines_;
  util::lru_cache<key, std::shared_ptr<shared_body>> bodies_;
  std::map<key, std::vector<body_callback>> awaited_;
  util::timer sweep_;
};

}  // namespace touchline::edge
