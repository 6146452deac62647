// What an origin knows of the feed, for the code that ships it to the sites.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::feed {

struct match_head {
  model::match_info info;
  segment_number first = 0;         // the oldest within retention
  segment_number next = 0;          // one past the newest
  std::string init_hash;            // the newest initialisation segment; empty if there is none
  std::uint64_t init_revision = 0;  // the same at every origin; rises with each new initialisation segment
  std::shared_ptr<const model::seal> open;  // segment `next`, if some of its parts have come
};

class source {
 public:
  virtual ~source() = default;

  /// Whether this origin may vouch for its heads: it has read them linearizably a moment ago.
  [[nodiscard]] virtual bool current() const = 0;
  /// When the last such read was sent, by the monotonic clock. It holds every write confirmed before then.
  [[nodiscard]] virtual std::optional<millis> confirmed_ms() const = 0;
  /// Every match, ended and deleted ones too.
  [[nodiscard]] virtual std::vector<match_head> heads() const = 0;
  [[nodiscard]] virtual std::optional<match_head> head(match_id match) const = 0;
  /// Null outside [first, next).
  [[nodiscard]] virtual std::shared_ptr<const model::seal> find(match_id match,
                                                                segment_number number) const = 0;
  /// A base or an initialisation segment, from memory, disk or another origin; null if it cannot be had.
  /// `done` may run before this returns.
  virtual void read(std::string_view hash, std::function<void(shared_bytes)> done) = 0;
  /// Runs as soon as a head has changed.
  virtual void watch(std::function<void(match_id)> on_change) = 0;
};

}  // namespace touchline::feed
