// A frame of the match as an edge sends it to a viewer of the sponsor.
#pragma once

#include <filesystem>
#include <string>

#include "ctl/cluster_file.h"

namespace touchline::reporting {

struct proof_frame {
  std::string jpeg;  // empty if there is none
  std::string caption;
};

// Both throw with the cause.
/// Joins as a viewer, and then ends that session, so that it counts for nothing.
proof_frame fetch_frame(const ctl::cluster_file& cluster, const std::string& match,
                        const std::string& sponsor);
/// The first frame of an image or a recording.
proof_frame frame_of_file(const std::filesystem::path& file);

}  // namespace touchline::reporting
