// FFmpeg 5 keeps the first initialisation section of an fMP4 playlist, and misreads the segments of a later
// one that has other settings. This looks at each file before FFmpeg does.
#pragma once

#include <map>
#include <string>

#include "transcoder/av.h"

namespace touchline::ingest {

class init_watch {
 public:
  /// FFmpeg opens all the sections of one playlist into one variable, whose address stands for the playlist.
  using playlist = AVIOContext* const*;

  [[nodiscard]] bool knows(playlist which) const { return settings_.contains(which); }
  /// Reads on from `head`, the first box header of a file, for as long as that may be such a section.
  void examine(playlist which, std::string head, AVIOContext& rest);
  /// A section has had other settings than the first of its playlist.
  [[nodiscard]] bool has_changed() const { return changed_; }

  static constexpr int header_bytes = 8;

 private:
  std::map<playlist, std::string> settings_;
  bool changed_ = false;
};

}  // namespace touchline::ingest
