// A player. It joins, and asks for each segment once it has the one before and any Touchline-Pause is over.
// On an error it asks the next URL for the same number; what it does on silence depends on its kind.
// Invariant: numbers are asked for in order, each until it is delivered or skipped, unless it seeks. A viewer
// must outlive the running of its group's loop; leave() frees its connection.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "model/types.h"
#include "player/hedger.h"
#include "player/viewer_session.h"

namespace touchline::player {

/// Nothing if it is not an HLS media playlist whose segments are named by consecutive numbers.
std::optional<playlist_span> read_playlist(std::string_view text);

/// Where a track's files are under the session's URL: empty, or ending in a slash.
std::string track_folder(track_id track);

enum class player_kind : std::uint8_t {
  live,      // holds a request at the live edge, with the receipts riding on it, and hedges on silence
  released,  // the same by the first release's rules: it abandons a silent request
  stock,     // polls the playlist, stays behind it, forgets redirects and posts its receipts
};

/// How far a stock player stays behind the newest listed segment.
constexpr segment_number stock_lag_segments = 3;

class viewer : private hedger::owner {
 public:
  viewer(viewer_group& group, viewer_observer& observer, player_kind kind);

  void join(std::string_view member_token, const choice_names& names);
  /// For a stock player, before it joins. It knows only the join's `playlist`, and after a failure can only
  /// connect to that URL again. A shared URL leads where joins do: to each of the observer's origins in turn.
  void use_only_playlist_url() { reconnections_ = 0; }
  /// Plays from URLs that need no join.
  void attach(const std::vector<std::string>& urls, segment_number next);
  /// With a goodbye it acknowledges all that it holds and frees its place. Either way, receipts that it has
  /// already sent are repeated until they are confirmed.
  void leave(bool goodbye);

  /// The rendition to play from the next request on. Track 0 is the first. After this call the viewer also
  /// takes a lower one from an edge whose link is full.
  void set_track(track_id track) {
    track_ = track;
    takes_any_rendition_ = true;
  }
  /// For the observer, when it is told that a segment is too old. The viewer then goes on from this one.
  void skip_to(segment_number next) { next_ = next; }
  /// For the observer, when it is given a segment. The viewer goes back to that one, fills its buffer, and
  /// then plays on in real time.
  void rewind_to(segment_number start);
  void return_to_live(segment_number next);
  /// As if the network had dropped the connection.
  void lose_connection();
  /// From the next request on, for this long, it either does not read the answer or does not ask.
  void stall(millis for_ms, bool stop_reading);

  [[nodiscard]] bool watching() const { return stage_ == stage::watching; }
  viewer_session& session() { return session_; }

 private:
  enum class stage : std::uint8_t { joining, watching, ended };
  struct join_request {
    std::string headers;
    std::string body;
    std::vector<std::string> named_edges;  // by the last refusal and not yet tried, the next one last
    std::optional<millis> retry_after_ms;  // of that refusal
  };
  struct rewind {
    segment_number start = 0;
    millis at_ms = 0;
    bool has_playlist = false;
  };
  using response_handler = void (viewer::*)(const http::client_response&);

  void begin_join();
  void send_join(const std::string& origin);
  void join_answered(const http::client_response& response);
  void note_join_refusal(const http::client_response& response);
  void retry_join();
  bool accept_join(std::string_view body);

  void request_soon();
  void request_after(millis delay_ms);
  void request_next();
  void request_live_segment(millis unread_ms);
  void request_stock_segment();
  void request_playlist();
  /// Makes any open connection to that origin the viewer's own, the standby's included. False if there is
  /// none.
  bool find_connection(const std::string& origin);
  void connect(const std::string& origin);
  /// Connects a live player to its machine. With no token for a dial it goes back to an edge that it still
  /// has a connection to. False if there is none.
  bool connect_within_budget();
  void connect_stock();
  template <response_handler Handler>
  void send(const http::client_request& request) {
    connection_->send(request, [this](const http::client_response& response) {
      timer_.stop();
      (this->*Handler)(response);
    });
  }
  void disconnect();

  void live_request_answered(const http::client_response& response);
  void segment_answered(const http::client_response& response);
  void playlist_answered(const http::client_response& response);
  /// A 200 with all its video, or a 204.
  void take_answer(const http::client_response& response, bool from_cdn);
  void take_segment(const http::client_response& response, bool from_cdn);
  void take_failure(const http::client_response& response);
  /// Chooses where to ask next, when a connection that had worked has broken.
  void recover_from_break();
  void fail_over();
  void heed_move(const http::client_response& response);
  void retry(bool redirected);

  // viewer_cdn.cpp
  [[nodiscard]] std::string_view cdn_parameter() const;
  /// `from_edge` has whatever goes in front of the video.
  void fetch_from_cdn(std::string_view url, const http::client_response& from_edge);
  void cdn_failed(int status);

  std::unique_ptr<edge_connection> open_connection(std::string origin) override;
  [[nodiscard]] std::string_view session_path() const override { return session_.path(); }
  std::string& segment_target(millis wait_ms) override;
  void hedge_won(std::unique_ptr<edge_connection> connection, const http::client_response& response) override;
  void request_died() override;

  viewer_group& group_;
  viewer_observer& observer_;
  http::http_client_options http_;  // with this viewer's own TLS sessions
  viewer_session session_;
  timeouts timeouts_;
  released_timeouts released_timeouts_;
  hedger hedger_;
  std::unique_ptr<edge_connection> connection_;
  std::unique_ptr<edge_connection> cdn_;
  millis avoids_cdn_until_ms_ = 0;
  std::string detour_;       // where a stock player has been sent, for one request
  std::string broken_from_;  // the machine that it has left for its standby, without dialling it again
  std::optional<unsigned> reconnections_;  // of a player that has only one URL
  std::unique_ptr<join_request> join_;
  std::optional<rewind> rewound_;
  util::timer timer_;
  request_history history_;             // of the next segment
  std::optional<millis> wait_ends_ms_;  // of the open request, if its answer says how prompt the machine is
  millis wanted_wall_ms_ = 0;           // when the player first wanted the next segment
  millis patient_until_ms_ = 0;         // by Touchline-Wait
  millis next_poll_ms_ = 0;             // stock players only
  millis stall_ms_ = 0;
  segment_number next_ = 0;
  segment_number playable_end_ = 0;  // stock players only
  unsigned failures_ = 0;            // in a row
  unsigned redirects_ = 0;           // since an edge last served it
  track_id track_ = 0;
  connection_source source_ = connection_source::dialled;  // of the open request's connection
  player_kind kind_;
  stage stage_ = stage::joining;
  bool sent_on_ = false;  // an edge has called for the next request, so its dial needs no token
  bool takes_any_rendition_ = false;
  bool has_cdn_ = false;  // as the join says
  bool wants_stream_ = false;
  bool stall_reading_ = false;
};

}  // namespace touchline::player
