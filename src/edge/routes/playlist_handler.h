// What stock HLS players ask for besides segments: playlists, with blocking reload, and the init segment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "edge/edge_context.h"
#include "edge/rewind/long_playlists.h"
#include "edge/rewind/long_timelines.h"
#include "edge/routes/player_quirks.h"
#include "http/shared_text.h"
#include "manifest/segment_list.h"
#include "model/types.h"

namespace touchline::edge {

class playlist_handler {
 public:
  explicit playlist_handler(const edge_context& edge) : edge_(edge) {}

  void master(const session_request& request);
  void live(const session_request& request, manifest::list_content content = {});
  void init(const session_request& request);
  void match_changed(const feed::match& match);
  long_timelines& timelines() { return timelines_; }

 private:
  /// Which media playlist a request wants.
  struct form {
    track_id track = 0;
    manifest::list_content content;
    bool gzip = false;
    bool keeps_init = false;
    bool alternative = false;
    bool clear_key = false;
    bool for_script = false;
    std::uint64_t from = 0;               // none before this one
    std::optional<std::uint64_t> since;   // all from this one, as far as they are kept
    std::optional<segment_number> start;  // of a long playlist
    bool delta = false;
    std::uint64_t until = 0;
    bool lowest = false;  // the CDN has failed its player
  };

  /// `first` is the seal at `start`, or the nearest that is kept.
  void send_master(const session_request& request, combination choice, std::optional<segment_number> start,
                   const model::seal* first);
  [[nodiscard]] manifest::segment_list list(const feed::match& match, const form& wanted, std::size_t most,
                                            std::size_t least) const;
  void send(const http::response_handle& reply, const feed::match& match, const form& wanted, bool move_on);

  edge_context edge_;
  long_timelines timelines_{edge_.clock, edge_.feed};
  long_playlists long_playlists_{edge_.clock, timelines_};
  /// Every viewer of a match gets the same text, by its form and by its greatest and least length.
  absl::flat_hash_map<match_id, std::map<std::tuple<track_id, manifest::list_content, bool, bool, bool, bool,
                                                    std::size_t, std::size_t, bool>,
                                         std::optional<http::shared_text>>>
      playlists_;
};

}  // namespace touchline::edge
