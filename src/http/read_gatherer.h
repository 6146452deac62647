// Players' long polls come one at a time, and waking for each costs more than reading it. So after one has
// been held, clients do not wake the loop for a few milliseconds, and the polls that follow are read
// together. A response ends the pause and puts off the next, so a client that asks again at once never meets
// one. See journal/roofline.md.
#pragma once

#include "io/loop.h"

namespace touchline::http {

class read_gatherer {
 public:
  /// The most that this adds to the wait of any request.
  static constexpr millis pause_ms = 10;

  explicit read_gatherer(io::loop& owner) : owner_(owner), pause_(owner) {}
  read_gatherer(const read_gatherer&) = delete;
  read_gatherer& operator=(const read_gatherer&) = delete;
  ~read_gatherer() { end_pause(); }

  void long_poll_held() {
    if (!pause_.pending() && owner_.now_ms() - responded_ms_ > asks_again_within_ms) {
      owner_.mute_clients(true);
      pause_.once(pause_ms, [this] { owner_.mute_clients(false); });
    }
  }

  void responded() {
    responded_ms_ = owner_.now_ms();
    end_pause();
  }

 private:
  static constexpr millis asks_again_within_ms = 2;

  void end_pause() {
    if (pause_.pending()) {
      pause_.stop();
      owner_.mute_clients(false);
    }
  }

  io::loop& owner_;
  util::timer pause_;
  millis responded_ms_ = 0;
};

}  // namespace touchline::http
