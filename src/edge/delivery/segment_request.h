// One GET {n}.m4s that has been admitted and not yet answered, or the next part of a streamed one.
#pragma once

#include "edge/access.h"
#include "edge/delivery/answer_deadlines.h"
#include "edge/delivery/content.h"
#include "edge/delivery/segment_stream.h"
#include "edge/delivery/viewer_table.h"
#include "edge/routes/player_quirks.h"
#include "feed/follower.h"
#include "http/response_handle.h"
#include "model/tracks.h"
#include "render/object_key.h"

namespace touchline::edge {

/// What was asked for, and by what kind of player. It is fixed once the request is held, but that a stream
/// goes on to its next part.
struct segment_ask {
  http::response_handle reply;
  viewer_slot* viewer = nullptr;
  const feed::match* match = nullptr;
  std::string query;      // for a redirect
  millis arrived_ms = 0;  // at this host
  millis wait_ends_ms = 0;
  segment_number number = 0;
  track_id track = 0;
  std::uint16_t part = 0;  // counted from 1; 0 is the whole segment
  bool has_wait = false;
  reset_tolerance survives_reset = reset_tolerance::always;
  bool decrypts_every_slice = false;  // as in player_quirks, if the match is protected
  bool rewound = false;               // see is_rewound(). It gets only what live viewers leave.
  std::uint8_t hops = 0;  // times that machines have redirected it, for want of a lease or of room
  bool head_only = false;
  country_code country;
  cdn_use cdn = cdn_use::cannot;
  std::shared_ptr<segment_stream> stream;  // null unless its part is one of a streamed response
};

struct segment_request : segment_ask {
  /// The steps of segment_handler.h at which a request can wait.
  enum class step : std::uint8_t {
    await_lease,   // the segment exists, and the viewer's preferences are being confirmed
    await_object,  // the cache has it as a waiter
    send,          // its response is ready, and waits behind those who can still be on time
  };

  step now = step::await_object;

  // What it waits for.
  content shows;
  bool ads_failed = false;    // so it gets the match
  bool clean_failed = false;  // so it gets the cards
  bool redraws = false;       // as in render::source_key
  bool by_cdn = false;        // the answer says where its video is, in place of holding it

  // Its place among the others.
  bool early = false;         // it came before the segment did
  bool beside_burst = false;  // it exists, but is not among the live pictures that the link has yet to carry
  bool in_turn = false;       // it takes one of its viewer's turns
  bool left_behind = false;   // its viewer waits at the live edge, and only for what is spare

  [[nodiscard]] bool segment_exists() const { return match->has_come(number, part); }
  [[nodiscard]] std::shared_ptr<const feed::held_seal> seal() const {
    return part == 0 ? match->find(number) : match->find_or_open(number);
  }
  [[nodiscard]] bool is_audio() const { return model::is_separate_audio(match->newest_seal(), track); }
  [[nodiscard]] render::object_key key_for(const content& shown) const {
    return {{match->info.id(), number, track, part, redraws, shown.slate,
             decrypts_every_slice && has_bands_in(shown), shown.ads, by_cdn && takes_boxes() && shown.variant,
             shown.clean},
            variant_in(shown)};
  }
  [[nodiscard]] render::object_key key() const { return key_for(shows); }
  /// At a CDN its overlay is a box, which the edge sends and the player puts in front of the plain segment.
  [[nodiscard]] bool takes_boxes() const {
    return cdn != cdn_use::by_url && !is_audio() && !match->info.choices().pixels();
  }
  /// All of its media is the CDN's, so it waits only until this edge has the source, as a miss will need.
  [[nodiscard]] bool only_points() const { return by_cdn && !takes_boxes(); }
  /// The one under which the cache and the queue know it, even if it waits for plain.
  [[nodiscard]] static combination variant_in(const content& shown) {
    return shown.variant.value_or(
        combination{.picture = shown.clean ? picture_choice::clean : picture_choice::cards});
  }
  [[nodiscard]] combination variant() const { return variant_in(shows); }
  [[nodiscard]] bool has_bands_in(const content& shown) const;
  [[nodiscard]] bool has_bands() const { return has_bands_in(shows); }
  /// A first part draws the bands. The later ones only repeat them, unless they are asked to redraw.
  [[nodiscard]] bool may_repeat_bands() const { return part > 1 && has_bands(); }
  /// A slate lasts to the end of a segment, since the real parts would not decode after it.
  [[nodiscard]] bool needs_slate() const {
    return is_blacked_out(*match, country) || (part > 1 && viewer->last_slate == number);
  }
  /// Its segment has closed without its part, or that part has nothing for its track.
  [[nodiscard]] bool lacks_part() const;
  /// It is for the whole of that segment, or for what is known to be its last part.
  [[nodiscard]] bool completes(const feed::held_seal& held) const {
    return part == 0 || (number < match->next() && part >= held.sealed.parts_size());
  }
  [[nodiscard]] bool is_mid_stream() const { return stream && stream->begun(); }
  /// The parts of its segment that the player has had from this machine. Only for a request for a part.
  [[nodiscard]] parts_sent& earlier_parts() const { return stream ? stream->sent.parts : *viewer->parts; }
  /// Its part needs no drawing in that variant, since the player has those bands.
  [[nodiscard]] bool repeats_bands_of(std::optional<combination> shown) const {
    return may_repeat_bands() && earlier_parts().has_bands_of({number, part, shown});
  }
  [[nodiscard]] millis wait_left_ms(millis now_ms) const {
    return std::max<millis>(wait_ends_ms - now_ms, 0);
  }
  /// Since its segment reached the site, or 0 if it waits for a part that has not.
  [[nodiscard]] millis age_ms(millis now_ms) const;
  /// No answer can be in time any more, or its viewer has given up.
  [[nodiscard]] bool lost(millis now_ms) const;
  /// Until the segment is sealed, the newest seal is the best guess. It lasts until the feed next changes.
  [[nodiscard]] const model::seal& seal_or_guess() const;
  [[nodiscard]] answer_deadlines::waiting waiting(millis now_ms) const {
    return {wait_ends_ms, segment_exists(), now == step::await_object, age_ms(now_ms), now == step::send};
  }
};

}  // namespace touchline::edge
