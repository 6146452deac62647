// A host's side of joining and leaving. Its folder holds what the enrolment server has given it. These
// functions can be repeated, and throw the cause of a failure.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <stop_token>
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

/// The folder then has the settings and this host's keys. A host that has joined before keeps its edge unless
/// that has been removed, and goes on with the files that it has if the server does not renew them.
enrolled_edge join_cluster(const std::filesystem::path& folder, const join_order& order);
/// Nothing if the host has never joined.
std::optional<enrolled_edge> enrolled_in(const std::filesystem::path& folder);

/// Until it is stopped, takes the host's keys from the server whenever they change. It does not throw.
void follow_keys(const std::stop_token& stop, const std::filesystem::path& folder);

struct departure {
  std::string edge;
  std::uint64_t viewers = 0;  // who would not be moved. If there are any, it is drained but not removed
};

departure leave_cluster(const std::filesystem::path& folder, bool despite_viewers);

}  // namespace touchline::ctl
