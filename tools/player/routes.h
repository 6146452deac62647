// A session's URLs, as origins (http://host:port): which one serves the viewer, and in what order the others
// are tried. web/routes.js is the same for browsers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/types.h"

namespace touchline::player {

/// How a request's `from` names a machine.
inline std::string_view host_of(std::string_view origin) {
  return origin.substr(origin.rfind('/') + 1);
}

/// Whether a redirect leads to the CDN, and not to another edge.
inline bool is_at_cdn(std::string_view url) {
  return url.find("/v1/shared/") != std::string_view::npos;
}

class routes {
 public:
  /// In the join's order. `site` is empty if the join did not say.
  void add(std::string origin, std::string site);
  [[nodiscard]] std::size_t count() const { return listed_.size(); }
  [[nodiscard]] const std::string& origin(std::size_t index) const { return listed_.at(index).origin; }

  /// The machine that serves the viewer. After a redirect it need not be one of the join's.
  [[nodiscard]] const std::string& current() const { return current_.origin; }
  void move_to(std::string_view origin);
  /// The current machine has answered, and is one of the URLs from now on. `site` is empty if it did not say.
  void served(std::string_view site);
  /// Takes "URL SITE, URL SITE", as Touchline-Fallbacks has it. Those that are new come last.
  void learn(std::string_view entries);
  /// The same for one entry, which then comes first.
  void prefer(std::string_view entry);
  void mark_failed(std::string_view origin, millis now_ms);

  /// The other URLs, in the order to try. Those that may share a fault with the current one, or with
  /// one that failed lately, come last. One that has failed itself stays behind its equals.
  [[nodiscard]] std::vector<std::string> fallbacks(millis now_ms) const;
  /// Marks the current machine as failed, and moves to the first fallback.
  void fail_over(millis now_ms);
  /// Moves to the next URL, whatever has failed, as a player that keeps no history does.
  void rotate();
  /// The URL that follows this one, going round.
  [[nodiscard]] const std::string& after(std::string_view origin) const;

 private:
  struct route {
    std::string origin;
    std::string site;

    [[nodiscard]] bool shares_faults_with(const route& other) const {
      return origin == other.origin || (!site.empty() && site == other.site);
    }
  };
  struct failure {
    route where;
    millis at_ms = 0;
  };

  [[nodiscard]] static route parse(std::string_view entry);
  [[nodiscard]] route find(std::string_view origin) const;

  std::vector<route> listed_;
  route current_;
  std::vector<failure> failures_;  // oldest first, one for each origin
  std::size_t rotation_ = 0;
};

}  // namespace touchline::player
