// Replaces a secret in three steps, so that at every moment each node accepts what every other uses:
//
//   start   the new value is accepted, and the old one is still used
//   switch  the new value is used, and the old one is still accepted
//   finish  the old value is refused
//
// A step edits the operator's keys and the hosts' folders. It throws, changing nothing, unless every node has
// taken up the step before it. A step that was interrupted is completed by the next call.
#pragma once

#include <cstdint>
#include <string>

#include "ctl/cluster_file.h"

namespace touchline::ctl {

/// These two rotate a certificate authority and all that it has signed.
constexpr std::string_view etcd_authority = "etcd";
constexpr std::string_view https_authority = "https";

enum class rotation_step : std::uint8_t { start, switch_over, finish };

/// What is made under it, a session's URL, is in use until its match has closed.
inline bool lasts_a_match(std::string_view secret) {
  return secret == "session_key";
}

struct rotation_request {
  std::string secret;  // as secrets.json names it, or an authority
  rotation_step step = rotation_step::start;
  std::string value;   // for a start; random if empty
  bool force = false;  // skips the checks, for a secret that has leaked or a node that is down
};

/// `cluster_json` is the file itself. Its tokens follow the switch.
void rotate(const std::filesystem::path& cluster_json, const rotation_request& request);

}  // namespace touchline::ctl
