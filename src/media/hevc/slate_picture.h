// Replaces HEVC pictures with a slate, as h264/slate_picture.h does. It is a plain dark ground, since few
// HEVC streams allow the raw samples that the sign is drawn with.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "media/hevc/slices.h"

namespace touchline::media::hevc {

/// Its functions throw `unsupported`.
class slate_writer {
 public:
  /// Takes the content of an `hvcC` box.
  explicit slate_writer(std::string_view configuration);

  /// An intra picture draws the slate, and any other repeats what its references hold. Captions are left out.
  void operator()(std::string_view sample, std::string& out) const;

 private:
  std::string configuration_;
  parameter_sets stream_;
  written_rows ground_;
  written_rows skipped_;
};

}  // namespace touchline::media::hevc
