// Who fits. This one function answers that for admission (limits.h), for seats and the CDN (seating.h), and
// for `touchline plan`. journal/who-fits.md has the reasons.
//
// It goes down a list of viewers by seniority, and gives each what it needs until a budget runs out. A
// reservation is a newcomer at the end of the list, so it can never take the place of one who is watching.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>

#include "util/types.h"

namespace touchline::edge {

constexpr double unlimited = std::numeric_limits<double>::infinity();

/// What a viewer needs, or what there is to give, in one segment period.
struct amounts {
  double link_bytes = 0;
  /// Of a link whose rate is being corrected. That is measured in viewers, of whom each needs one at most.
  double link_places = 0;
  double loop_ms = 0;
  double arrival_ms = 0;       // of the loop, in the period in which a lost site's viewers arrive
  double reconnecting_ms = 0;  // of the loop, in a period in which everyone needs new connections
  double compositing_ms = 0;
};
constexpr amounts no_budget{unlimited, unlimited, unlimited, unlimited, unlimited, unlimited};

/// The lowest is served first.
struct seniority {
  bool leaving = false;
  millis watching_since_ms = 0;
  millis here_since_ms = 0;
  std::uint32_t tie = 0;

  auto operator<=>(const seniority&) const = default;
};

/// One viewer, or many who are alike.
struct claim {
  seniority rank;
  double viewers = 1;
  amounts each;
  bool can_use_cdn = false;
  bool movable = false;
};

enum class level : std::uint8_t {
  own,    // it is served here, on time
  cdn,    // the same, with its video from the CDN
  move,   // it is sent to another edge that has room, and until then gets what is spare
  spare,  // it gets what the others leave
};

struct fit {
  /// Where one kind of budget runs out.
  struct end {
    double viewers = unlimited;     // for whom it is enough. It may end inside a claim.
    std::optional<seniority> rank;  // of the first claim that it does not cover

    [[nodiscard]] bool covers(const seniority& other) const { return !rank || other < *rank; }
  };

  end loop;
  end compositing;
  end link;           // for those who cannot use the CDN
  end measured_link;  // likewise
  end link_with_cdn;  // for those who can

  /// Also for a viewer who has come since the list was made.
  [[nodiscard]] level level_of(const claim& viewer) const;
};

/// The claims are in order of rank. Late video is worse than video from the CDN, so those who can use it get
/// only what the others leave of `bytes_before_cdn`.
fit who_fits(std::span<const claim> claims, const amounts& budget, double bytes_before_cdn = 0);

}  // namespace touchline::edge
