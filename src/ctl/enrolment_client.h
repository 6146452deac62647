// A host's side of joining and leaving. Its folder holds what the enrolment server has given it. Both
// functions can be repeated, and throw the cause of a failure.
#pragma once

#include <filesystem>
#include <string>

namespace touchline::ctl {

struct join_order {
  std::string url;  // of the enrolment server
  std::string token;
  std::string host;
  std::string public_url;  // may be empty
};

struct enrolled_edge {
  std::string name;
  std::string host;
};

/// The folder then has the settings and this host's keys. If its edge has not left, nobody is asked.
enrolled_edge join_cluster(const std::filesystem::path& folder, const join_order& order);

/// Returns the edge's name, once it has been drained and removed.
std::string leave_cluster(const std::filesystem::path& folder);

}  // namespace touchline::ctl
