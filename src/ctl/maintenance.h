// What an operator does to a running cluster, through the origins. Every step can be repeated, so a command
// that was interrupted is simply run again. A step that fails throws, naming the cause and the mend.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "ctl/cluster_file.h"
#include "http/http_client.h"
#include "util/json.h"

namespace touchline::ctl {

using name_list = std::vector<std::string>;

struct maintenance_limits {
  millis timeout_ms = 300'000;     // for each wait
  millis for_viewers_ms = 45'000;  // longer than the 30 s after which a silent viewer's place is freed
};

class maintenance {
 public:
  /// Whether to wait for the shards and deliveries of a machine that has fallen silent. The others may need
  /// it to be removed before they can recover its shards.
  enum class silent_machines : std::uint8_t { awaited, left };

  maintenance(cluster_file file, maintenance_limits limits);

  util::json status() { return ask("GET", "/v1/status"); }
  /// The machines behind these names of machines and sites.
  name_list machines(const name_list& names);
  /// Those of the map in this state, in order of id.
  name_list machines_in_state(std::string_view state);
  bool is_removed(const std::string& machine);
  /// Repeats a request for as long as no origin answers it, as during an election.
  void persist(const std::function<void()>& request) const;

  /// Returns when they keep no shard. The count is of viewers who would not be moved, such as stock players.
  std::uint64_t drain(const name_list& names, silent_machines silent = silent_machines::awaited);
  /// The same for machines that are about to be restarted. One keeps its shards if they have nowhere to go,
  /// and can do without it. It drops from the list those that they cannot, or that someone else has taken
  /// out.
  std::uint64_t drain_for_restart(name_list& machines);
  /// Returns when they are healthy and active, and every shard is whole.
  void undrain(const name_list& names);
  /// The same, after drain_for_restart(). It leaves any that someone else has taken out meanwhile, and names
  /// the rest.
  name_list undo_drain(const name_list& machines);
  /// Drains them first, and gives the same count.
  std::uint64_t remove(const name_list& names);
  /// The sites and nodes of the map.
  cluster::cluster_map roster();
  /// Tells the origins of the sites and nodes that the settings file has gained, and names the new edges.
  name_list publish(const cluster::cluster_map& roster);

  /// Returns when every origin and etcd member has answered since the call, and is healthy, so that one may
  /// be stopped.
  void await_origin_hosts();
  /// Those of the map, or those in this state.
  name_list origins_in_state(std::optional<std::string_view> state = {});
  /// Returns when those origins have started, have their copy of every segment, and are members of etcd.
  void await_origins(const name_list& names);
  /// Returns when its member has left etcd. It also marks the settings, and takes it out of that
  /// cluster.json.
  void remove_origin(const std::string& name, const std::filesystem::path& cluster_json);
  void await_whole_shards();
  /// Waits as undrain() does, for every edge that has been neither drained nor removed. It changes nothing.
  void await_all_in_service();
  /// Returns when all these nodes are healthy. `check` runs for as long as one is not, and may throw.
  void await_nodes(const name_list& names, const std::function<void()>& check) const;
  /// These origins are asked nothing more.
  void pass_over(const name_list& origins);
  /// The same as await_all_in_service() for these new edges. One in a drained site need only be healthy.
  void await_added(name_list edges);

 private:
  static constexpr millis request_timeout_ms = 4000;

  static std::string health_blocker(const std::string& name, const std::string& url, std::string_view target,
                                    const http::http_client_options& client);
  /// It persists, once the cluster has been seen to run.
  util::json ask(std::string_view verb, const std::string& target, std::string_view body = {});
  /// The list is made again for each poll, since someone else may remove one meanwhile.
  void await_origin_hosts(const std::function<name_list()>& awaited);
  void await_copies(const std::function<name_list()>& awaited);
  std::string origin_hosts_blocker(const name_list& origins, const std::function<millis()>& waited_ms);
  std::uint64_t await_viewers(const name_list& machines, silent_machines silent);
  void await_health(const name_list& machines);
  void await_service(const name_list& machines);
  /// Gives the entries of those whose shards have nowhere to go.
  std::vector<util::json> await_moves(const name_list& machines, silent_machines silent);
  void await_handover(const name_list& machines, silent_machines silent);
  /// It undoes no command that is given later.
  void send_command(const name_list& names, std::string_view what);
  /// For a restart. False if another command has come since its drain began.
  bool send_unless_overtaken(const std::string& machine, std::string_view what);
  /// Throws if this edge answers, and has older keys.
  void require_keys(const util::json& entry, std::uint32_t generation) const;
  static std::string etcd_blocker(const name_list& members, const util::json& status, millis within_ms);
  std::vector<util::json> entries(const name_list& machines);
  /// Sets `viewers` to those of these drained machines. If it cannot, it says why.
  std::string drain_blocker(const name_list& machines, silent_machines silent, std::uint64_t& viewers);
  /// For a machine that the origins cannot hear, and that may hold deliveries. It throws if waiting is no
  /// use.
  std::string unheard_blocker(const std::string& machine);
  /// Polls until `blocker` gives empty text. Gives the last blocker if time runs out.
  static std::string poll_until_clear(millis limit_ms, const std::function<std::string()>& blocker);
  void await(const std::function<std::string()>& blocker) const;

  cluster_file file_;
  cluster_file origins_;  // only they answer for the map
  maintenance_limits limits_;
  bool answered_ = false;
  std::uint64_t drained_epoch_ = 0;  // what the undoing of a drain_for_restart() follows
};

}  // namespace touchline::ctl
