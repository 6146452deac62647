// What a player of a ladder fetches beside its video, in order and on a connection of its own: each
// rendition's initialisation segment, and the commentary. It asks the machine that serves the video. On an
// error it asks the next of the session's URLs, and on silence it hedges there, by the players' rules.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "player/edge_connection.h"
#include "player/viewer_session.h"

namespace touchline::rehearsal {

class track_fetcher {
 public:
  /// The status is 200, a refusal that no other machine would mend, or 0 after stop().
  using callback = std::function<void(int status, std::string_view body, std::string_view origin)>;

  track_fetcher(player::viewer_group& group, player::viewer_session& session,
                player::viewer_observer& observer)
      : group_(group), session_(session), observer_(observer), timer_(group.loop()) {}

  /// `file` is under the session's URL.
  void fetch(std::string file, callback done);
  /// Gives up all that is waiting, and frees the connections.
  void stop();

 private:
  struct request {
    std::string file;
    callback done;
  };
  using connection = std::unique_ptr<player::edge_connection>;

  void open(connection& line, const std::string& origin);
  void send(const std::string& origin);
  void hedge();
  /// Where to turn from a machine that is silent or has failed: to `next`, if the viewer can afford that, or
  /// else to wherever its video has gone. Empty if it must wait.
  std::string affordable(const std::string& from, const std::string& next);
  void retry_within_budget(const std::string& origin);
  void on_response(const http::client_response& response);
  void retry_at(std::string origin, bool needs_token);
  void follow_to_cdn(const http::url_parts& url);
  void finish(const http::client_response& response);
  /// The URL after this one, going round.
  [[nodiscard]] std::string after(const std::string& origin) const;

  player::viewer_group& group_;
  player::viewer_session& session_;
  player::viewer_observer& observer_;
  connection connection_;
  connection hedge_;
  connection cdn_;
  std::vector<request> waiting_;
  util::timer timer_;
  unsigned failures_ = 0;  // in a row
};

}  // namespace touchline::rehearsal
