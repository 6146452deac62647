#include "edge/served_gap.h"

#include <ranges>

#include "feed/blobs/base_reader.h"
#include "manifest/periods.h"
#include "manifest/track_source.h"
#include "media/fragment_builder.h"
#include "media/init_format.h"
#include "media/retiming.h"
#include "media/silence.h"
#include "model/tracks.h"
#include "render/source_encryption.h"

namespace touchline::edge {
namespace {

constexpr std::uint32_t us_per_s = 1'000'000;

/// By the picture's timestamps.
struct span_us {
  std::int64_t start = 0;
  std::int64_t end = 0;
};

span_us span_of(const model::seal& sealed, int part) {
  const auto in_us = [](millis time_ms) { return media::rescale(time_ms, 1000, us_per_s); };
  const auto after = [&](int parts) {
    auto time_us = static_cast<std::uint64_t>(in_us(manifest::media_start_ms(sealed)));
    for (const model::part& each : sealed.parts() | std::views::take(parts)) {
      time_us += model::duration_us(each, 0);
    }
    return static_cast<std::int64_t>(time_us);
  };
  return part == 0 ? span_us{after(0), in_us(manifest::media_end_ms(sealed))}
                   : span_us{after(part - 1), after(part)};
}

/// Its frames lie on one grid for the whole match, so each stretch begins where the last one ended.
shared_bytes silence_in(span_us span, const media::init_format& picture, const media::init_format& sound) {
  if (picture.streams.empty() || sound.streams.empty() ||
      media::silent_frame(sound.streams[0].aac_channels).empty()) {
    return nullptr;
  }
  const media::stream_format& stream = sound.streams[0];
  const auto frame_at = [&](std::int64_t time_us) {
    // Timestamps are the publisher's, and may be anything, so the sum wraps round.
    std::uint64_t ticks = media::rescale(time_us, us_per_s, stream.timescale);
    ticks += media::rescale(picture.streams[0].edit, picture.streams[0].timescale, stream.timescale);
    ticks += (media::aac_frame_samples / 2) - stream.edit;
    return std::max<std::int64_t>(static_cast<std::int64_t>(ticks), 0) / media::aac_frame_samples;
  };
  constexpr std::uint64_t max_frames = 10'000;
  const std::uint64_t frames =
      std::clamp<std::uint64_t>(frame_at(span.end) - frame_at(span.start), 1, max_frames);
  return share(media::build_fragment(
      1, std::array{
             media::sample_run{.track_id = stream.track_id,
                               .decode_time = frame_at(span.start) * media::aac_frame_samples,
                               .duration = frames * media::aac_frame_samples,
                               .samples = std::vector(frames, media::silent_frame(stream.aac_channels))}}));
}

}  // namespace

void answer_gap(const edge_context& edge, const feed::match& match,
                const std::shared_ptr<const feed::held_seal>& held, const render::source_key& wanted,
                const http::response_handle& reply) {
  const model::seal& sealed = held->sealed;
  const manifest::track_source source = manifest::source_of(sealed, wanted.track, match.newest_seal());
  if (source.of != manifest::track_source::type::silence) {
    reply.problem(404, "The encoder sent nothing for this track and number. Go on to the next.");
    return;
  }
  const auto send = render::encrypting(
      edge.feed, match.info.choices(), held, source.init_hash, wanted.part, [reply](shared_bytes bytes) {
        if (bytes) {
          reply.respond({.content_type = "audio/mp4", .headers = http::no_store, .tail = std::move(bytes)});
        } else {
          reply.problem(503, "This machine could not make that segment's sound. Ask the next URL.");
        }
      });
  feed::read_joined(edge.feed, {sealed.init_hash()},
                    [&feed = edge.feed, send, hash = source.init_hash,
                     span = span_of(sealed, wanted.part)](const shared_bytes& picture) {
                      feed::read_joined(feed, {hash}, [=](const shared_bytes& sound) {
                        send(picture && sound
                                 ? silence_in(span, media::read_format(*picture), media::read_format(*sound))
                                 : nullptr);
                      });
                    });
}

}  // namespace touchline::edge
