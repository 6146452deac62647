// What stock HLS players ask for besides segments: playlists, with blocking reload, and the init segment.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "edge/edge_context.h"
#include "model/types.h"

namespace touchline::edge {

class playlist_handler {
 public:
  explicit playlist_handler(const edge_context& edge) : edge_(edge) {}

  void master(const session_request& request);
  void live(const session_request& request);
  void init(const session_request& request);
  void match_changed(const feed::match& match);

 private:
  /// Which segments a request wants listed.
  struct extent {
    std::uint64_t from = 0;              // none before this one
    std::optional<std::uint64_t> since;  // all from this one, as far as they are kept
  };

  struct player_quirks {
    bool is_ffmpeg = false;
    bool takes_one_url = false;
    bool in_browser = false;
  };

  void mark_stock_player(const session_request& request) const;
  /// Runs `answer` once that segment or part has come, or the match has ended. Otherwise it answers 503.
  void hold_until(const feed::match& match, std::uint64_t segment, std::optional<std::uint64_t> part,
                  const http::response_handle& reply, std::function<void()> answer);
  void send_master(const http::response_handle& reply, const session_claims& session,
                   const feed::match& match, player_quirks player);
  void send(const http::response_handle& reply, const feed::match& match, track_id track, bool keeps_init,
            extent listed);
  [[nodiscard]] std::string_view language_of(const session_claims& session, const feed::match& match) const;

  edge_context edge_;
  /// Every viewer of a match gets the same text, by track, by whether its player keeps its first init, and by
  /// its greatest and least length.
  absl::flat_hash_map<match_id,
                      absl::flat_hash_map<std::tuple<track_id, bool, std::size_t, std::size_t>, shared_bytes>>
      playlists_;
};

}  // namespace touchline::edge
