#include "edge/routes/key_frame_handler.h"

#include "edge/access.h"
#include "edge/delivery/availability.h"
#include "edge/routes/player_quirks.h"
#include "media/key_frame.h"
#include "media/unsupported.h"
#include "model/tracks.h"

namespace touchline::edge {
namespace {

constexpr std::size_t frames_kept = 128;

}  // namespace

void key_frame_handler::send(const http::response_handle& reply, const shared_bytes& frame) {
  if (!frame) {
    reply.problem(404, "That segment has no key frame in this track. Use the names in iframes.m3u8.");
    return;
  }
  spare_.add(frame->size(), [reply, frame](bool may_send) {
    may_send ? reply.respond({.content_type = "video/mp4", .headers = http::no_store, .tail = frame})
             : refuse_for_link(reply);
  });
}

void key_frame_handler::get(const session_request& request, std::uint64_t number) {
  const feed::match& match = request.match;
  if (const availability state = availability_of(match, number, edge_.feed.current());
      state != availability::present) {
    refuse(request.reply, state, match);
    return;
  }
  const model::seal& sealed = match.find(number)->sealed;
  const model::catalogue& choices = match.info.choices();
  const render::source_key key{.match = match.info.id(),
                               .sequence = sealed.number(),
                               .track = request.track,
                               .slate = is_blacked_out(match, request.country),
                               .encrypts_bands = choices.has_protection() && choices.pixels() &&
                                                 quirks_of(request.http).decrypts_every_slice};
  const auto kept = std::ranges::find(recent_, key, &decltype(recent_)::value_type::first);
  if (kept != recent_.end()) {
    send(request.reply, kept->second);
  } else if (model::is_gap(sealed, request.track) || model::is_separate_audio(sealed, request.track)) {
    send(request.reply, nullptr);
  } else {
    cache_.read_plain(
        key, [this, key, reply = request.reply, country = request.country](const auto& segment) {
          if (!segment.empty()) {
            send(reply, cut(key, segment));
          } else if (cache_.has_no_slate(key)) {
            refuse_blacked_out(reply, country);
          } else {
            reply.problem(503, "This machine could not get that segment's video. Ask the next URL.");
          }
        });
  }
}

shared_bytes key_frame_handler::cut(const render::source_key& key, const render::buffer_chain& segment) {
  std::string whole;
  whole.reserve(http::size_of(segment));
  for (const shared_bytes& piece : segment) {
    whole += *piece;
  }
  shared_bytes frame;
  try {
    frame = share(media::key_frame_of(whole));
  } catch (const media::unsupported&) {
    frame = nullptr;
  }
  if (recent_.size() == frames_kept) {
    recent_.pop_front();
  }
  return recent_.emplace_back(key, std::move(frame)).second;
}

}  // namespace touchline::edge
