// The content of an `hvcC` box (ISO 14496-15, 8.3.3). These functions throw `unsupported`.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "media/hevc/parameter_sets.h"

namespace touchline::media::hevc {

/// Its NAL units of one type. None is empty.
std::vector<std::string_view> units_in(std::string_view configuration, nal_type type);

/// Each PPS, with its SPS. There is at least one.
std::vector<parameter_sets> read_configuration(std::string_view configuration);

std::string resize_configuration(std::string_view configuration, const new_size& size);

}  // namespace touchline::media::hevc
