// The changes that operators and silence make to the nodes of the cluster map. Each can be repeated, since a
// compare-and-set may run twice or lose its race. The map still has the epoch before the change.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "cluster/revocation_pages.h"
#include "model/types.h"

namespace touchline::origin {

/// Why a change was not made: an HTTP status, then the cause and the mend. The map is left as it was.
struct map_refusal {
  int status = 0;
  std::string detail;
  bool overtaken = false;  // a later command is the cause
};

enum class map_scope : std::uint8_t { machine, site };
/// A `drain_for_restart` counts as no command. So an undrain that follows the same epoch undoes only that.
enum class map_command : std::uint8_t { drain, drain_for_restart, undrain, remove };

/// As origin_sessions::is_intact.
using intact_test = std::function<bool(shard_id, node_id)>;

/// `follows` is the newest epoch that the operator knew of. If a later command has named the same machines,
/// or a later roster has been sent, these change nothing: 409, unless there was nothing to change.
std::optional<map_refusal> apply_command(cluster::cluster_map& map, map_command command, map_scope scope,
                                         std::string_view name, std::uint64_t follows,
                                         const intact_test& is_intact);
std::optional<map_refusal> apply_roster(cluster::cluster_map& map, const cluster::cluster_map& roster,
                                        std::uint64_t follows);
std::optional<map_refusal> apply_revocation(cluster::cluster_map& map, const cluster::revocation_pages& pages,
                                            std::span<const member_id> members, bool revoked,
                                            std::uint64_t follows, millis now_ms = 0);

/// Appends the roster's further sites and nodes. A new machine is dead and `unstarted` until it is heard of,
/// so that nothing is handed to it or planned around it too soon.
std::optional<map_refusal> extend(cluster::cluster_map& map, const cluster::cluster_map& roster);

/// How long ago a machine was last heard of; nothing if it never was.
using silence_of = std::function<std::optional<millis>(node_id)>;

/// Marks silent machines dead, and dead ones that are heard active. Only the last `watched_ms` count as
/// silence. A draining machine stays so, and is marked `silent`.
void update_liveness(cluster::cluster_map& map, const silence_of& silence_ms, millis watched_ms);

}  // namespace touchline::origin
