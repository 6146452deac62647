// A player on one connection. It joins, asks for each segment as soon as it has the one before, and on an
// error or on silence asks the next URL for the same number.
// Invariant: numbers are asked for in order, each until it is delivered.
// A viewer must outlive the running of its group's loop; leave() frees its connection.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "model/types.h"
#include "player/viewer_session.h"

namespace touchline::player {

/// Nothing if it is not an HLS media playlist whose segments are named by consecutive numbers.
std::optional<playlist_span> read_playlist(std::string_view text);

enum class player_kind : std::uint8_t {
  live,   // holds a request at the live edge, with the receipts riding on it
  stock,  // polls the playlist, stays behind it, forgets redirects and posts its receipts
};

/// How far a stock player stays behind the newest listed segment.
constexpr segment_number stock_lag_segments = 3;

class viewer {
 public:
  viewer(viewer_group& group, viewer_observer& observer, player_kind kind);

  void join(std::string_view member_token, const choice_names& names);
  /// Plays from URLs that need no join.
  void attach(const std::vector<std::string>& urls, segment_number next);
  /// With a goodbye it acknowledges all that it holds and frees its place. Either way, receipts that it has
  /// already sent are repeated until they are confirmed.
  void leave(bool goodbye);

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
  };

  void try_join();
  void join_answered(const http::client_response& answer);
  bool accept_join(std::string_view body);

  void ask_soon();
  void ask_after(millis delay_ms);
  void ask();
  void ask_segment(millis unread_ms);
  void ask_playlist();
  template <void (viewer::*Answered)(const http::client_response&)>
  void send(const http::client_request& request) {
    sent_ms_ = group_.loop().wall_ms();
    in_flight_ = true;
    connection_->send(request, [this](const http::client_response& answer) {
      in_flight_ = false;
      timer_.stop();
      (this->*Answered)(answer);
    });
  }
  void connect(const std::string& origin);
  void segment_answered(const http::client_response& answer);
  void playlist_answered(const http::client_response& answer);
  void take_segment(const http::client_response& answer);
  void take_refusal(const http::client_response& answer);
  void retry();

  viewer_group& group_;
  viewer_observer& observer_;
  viewer_session session_;
  std::unique_ptr<http::http_connection> connection_;
  std::string connected_to_;
  std::string detour_;  // where a stock player has been sent, for one request
  std::unique_ptr<join_request> join_;
  util::timer timer_;
  millis asked_ms_ = 0;
  millis sent_ms_ = 0;
  millis due_ms_ = 0;  // when the next segment, or a stock player's next poll, is expected
  millis stall_ms_ = 0;
  segment_number next_ = 0;
  segment_number playable_end_ = 0;  // stock players only
  unsigned failures_ = 0;            // in a row
  player_kind kind_;
  stage stage_ = stage::joining;
  bool stall_reading_ = false;
  bool in_flight_ = false;
};

}  // namespace touchline::player
