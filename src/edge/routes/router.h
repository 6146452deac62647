// Sends each request at an edge to the code that answers it, once its token and its match have been checked.
#pragma once

#include "admin/routes.h"
#include "auth/sign_in.h"
#include "edge/delivery/segment_handler.h"
#include "edge/delivery/standby_handler.h"
#include "edge/routes/dash_handler.h"
#include "edge/routes/join_handler.h"
#include "edge/routes/key_frame_handler.h"
#include "edge/routes/lingering_players.h"
#include "edge/routes/playlist_handler.h"
#include "edge/routes/request_throttle.h"
#include "edge/routes/session_gate.h"
#include "edge/routes/session_routes.h"
#include "edge/routes/territory_gate.h"

namespace touchline::edge {

class router {
 public:
  struct handlers {
    segment_handler& segments;
    standby_handler& standbys;
    playlist_handler& playlists;
    join_handler& joins;
    session_routes& sessions;
    territory_gate& territories;
    /// For all that is neither a join nor under a session's URL.
    std::function<void(const http::request&, const http::response_handle&)> other;
  };

  router(const edge_context& edge, auth::sign_in& members, handlers to)
      : edge_(edge), members_(members), to_(std::move(to)), gate_(edge) {}

  void handle(const http::request& request, http::response_handle reply);

  [[nodiscard]] std::uint32_t lingering() const { return lingering_.count(); }

 private:
  void join(const http::request& request, std::string_view match, http::response_handle reply);
  void of_session(const http::request& request, std::string_view rest, http::response_handle reply);
  void check_and_dispatch(const session_request& request, std::string_view resource);
  void segment(session_request request, std::string_view name);
  void playlist(const session_request& request, manifest::list_content content);
  void of_track(session_request request, std::string_view rest);
  void of_subtitles(const session_request& request, std::string_view rest);
  void dispatch(const session_request& request, std::string_view resource);
  void dispatch_get(const session_request& request, std::string_view resource);

  edge_context edge_;
  auth::sign_in& members_;
  handlers to_;
  session_gate gate_;
  request_throttle throttle_{edge_, to_.segments};
  key_frame_handler key_frames_{edge_, to_.segments.cache(), to_.segments.spare()};
  dash_handler dash_{edge_, to_.playlists.timelines()};
  lingering_players lingering_{edge_};
};

}  // namespace touchline::edge
