// Media playlists for players that have asked for a `start`. A delta update costs the same however long the
// playlist is, since it needs only the first seal and the newest few.
#pragma once

#include "edge/edge_context.h"
#include "edge/rewind/long_timelines.h"
#include "http/shared_text.h"
#include "manifest/hls.h"

namespace touchline::edge {

/// False if it has refused the request. `start` stays empty if the request names none.
bool read_start(const session_request& request, std::optional<segment_number>& start);
/// Where a new player starts, unless that is the live edge. A replay starts at its beginning.
std::optional<segment_number> start_of(const feed::match& match, std::optional<segment_number> asked);

class long_playlists {
 public:
  struct form {
    segment_number start = 0;
    segment_number until = UINT32_MAX;
    bool delta = false;
    track_id track = 0;
    manifest::list_content content;
    bool alternative = false;
    manifest::key_tags keys = manifest::key_tags::identity;
    bool for_script = false;

    auto operator<=>(const form&) const = default;
  };
  /// Gets null if the archive could not be read.
  using callback = std::function<void(http::shared_text*)>;

  long_playlists(util::scheduler& clock, long_timelines& timelines);

  /// The match must have a seal. `done` may run before this returns.
  void get(const feed::match& match, form wanted, callback done);

 private:
  /// With how far the match has got: its next segment, that one's parts, and whether it has ended.
  using key = std::tuple<match_id, segment_number, int, bool, form>;

  long_timelines& timelines_;
  util::lru_cache<key, std::shared_ptr<http::shared_text>> texts_;
  std::map<key, std::vector<callback>> awaited_;
  util::timer sweep_;
};

}  // namespace touchline::edge
