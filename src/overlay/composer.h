// A segment's overlay, as a pure function of (sealed segment, combination): the same bytes on every node.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/types.h"
#include "feed/feed.pb.h"

namespace touchline::overlay {

/// Prepared once for a segment. Its methods may be called from many threads at once.
class composer {
 public:
  composer(const feed::match_info& match, const feed::seal& sealed, shared_bytes base);
  ~composer();

  /// emsg(overlay) followed by the base. This is the expensive call. `choice` must be in the catalogue.
  [[nodiscard]] std::string composite(combination choice) const;
  /// The same with the plain descriptor, at one round.
  [[nodiscard]] std::string plain() const;

 private:
  struct prepared;
  std::unique_ptr<const prepared> prepared_;
};

/// Appends emsg(viewer) holding this JSON. It runs once a viewer a segment, so it allocates nothing.
void append_viewer_box(std::string& out, const feed::seal& sealed, std::string_view viewer_json);

}  // namespace touchline::overlay
