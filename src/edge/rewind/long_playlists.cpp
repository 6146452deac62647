#include "edge/rewind/long_playlists.h"

#include "admin/numbers.h"
#include "edge/delivery/availability.h"
#include "manifest/long_list.h"
#include "model/replay.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_text_bytes = std::size_t{8} << 20;

}  // namespace

bool read_start(const session_request& request, std::optional<segment_number>& start) {
  const auto named = request.http.parameter("start");
  if (!named) {
    return true;
  }
  const auto number = admin::parse_number(*named);
  if (!number || *number > UINT32_MAX) {
    request.reply.problem(400, "'start' is the number of the segment to play from, such as 0.");
    return false;
  }
  start = static_cast<segment_number>(*number);
  return true;
}

std::optional<segment_number> start_of(const feed::match& match, std::optional<segment_number> asked) {
  return asked || model::is_replay(match.info) ? std::optional(std::min(asked.value_or(0), newest(match)))
                                               : std::nullopt;
}

long_playlists::long_playlists(util::scheduler& clock, long_timelines& timelines)
    : timelines_(timelines), texts_(clock, max_text_bytes), sweep_(clock, util::priority::upkeep) {
  sweep_.every(segment_period_ms, [this] { texts_.drop_unused_for(segment_period_ms); });
}

void long_playlists::get(const feed::match& match, form wanted, callback done) {
  wanted.delta = wanted.delta && wanted.until == UINT32_MAX && manifest::can_skip(match);
  const key now{match.info.id(), match.next(), match.open_parts(), match.info.ended_ms() != 0, wanted};
  if (const auto* kept = texts_.find(now)) {
    done(kept->get());
    return;
  }
  std::vector<callback>& waiting = awaited_[now];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) {
    return;
  }
  timelines_.read(
      match, {wanted.start, wanted.delta ? 0 : wanted.until, wanted.until != UINT32_MAX},
      [this, &match, wanted, now](const feed::match* longer) {
        std::shared_ptr<http::shared_text> text;
        if (longer != nullptr) {
          manifest::segment_list list =
              wanted.delta ? manifest::list_changes(match, wanted.track, longer->seals.front()->sealed)
                           : manifest::list_all(*longer, wanted.track, &match.newest_seal());
          list.has_its_start = longer->seals.front()->sealed.number() == wanted.start;
          list.for_script = wanted.for_script;
          list.can_skip = manifest::can_skip(match);
          std::string printed = manifest::media_playlist(
              manifest::derived_list(std::move(list), wanted.content), wanted.alternative, wanted.keys);
          const std::size_t bytes = printed.capacity();
          text = std::make_shared<http::shared_text>(std::move(printed));
          texts_.put(now, text, bytes);
        }
        const auto answered = awaited_.extract(now);
        for (const callback& each : answered.mapped()) {
          each(text.get());
        }
      });
}

}  // namespace touchline::edge
