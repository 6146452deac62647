// What the player behind a request needs, where that differs from what HLS and HTTP ask for.
#pragma once

#include "http/messages.h"

namespace touchline::edge {

/// When a player survives a reset, and asks for the segment again. A reset is the only way to take back a
/// segment that the kernel has. journal/bugs/stale-choices-crossed-a-full-link.md has what each player did.
enum class reset_tolerance : std::uint8_t {
  always,
  before_first_byte,  // it parses a segment as it comes
  never,              // it also skips the segment, or hangs if the network loses the reset
};

struct player_quirks {
  /// It keeps the rendition that it starts with, and ignores any later EXT-X-MAP.
  bool keeps_init = false;
  /// It takes every commentary whose init is enabled for a default, whatever the master says.
  bool reads_default_from_init = false;
  /// In live DASH, it takes a segment's place in the timeline for its number.
  bool counts_segments = false;
  /// It never fails over. It takes every variant for a rung, and would use other sites with nothing wrong. No
  /// form of playlist stops that and still lets video.js fail over.
  bool takes_one_url = false;
  /// If it starts nearer the newest segment than it usually does, it runs dry before each reload, and skips
  /// rather than fall further behind.
  bool needs_full_list = false;
  /// The players in a browser cannot be told apart, so each gets what any of them needs.
  bool in_browser = false;
  /// It is a page's script, and not the browser's or the television's own player.
  bool in_page = false;
  reset_tolerance survives_reset = reset_tolerance::always;
  /// It finds the slices of an encrypted picture by itself, whatever `senc` says, so none may be clear.
  bool decrypts_every_slice = false;
  /// It says so with `keys=clearkey`, since nothing else tells hls.js from Shaka.
  bool needs_clear_key = false;
  bool accepts_gzip = false;
};

player_quirks quirks_of(const http::request& request);

}  // namespace touchline::edge
