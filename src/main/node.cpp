// `touchline node`: one process of the cluster, whatever its role.
#include "edge/node.h"

#include <cmath>
#include <csignal>

#include "backup/restore_backup.h"
#include "cluster/config/key_reloader.h"
#include "cluster/data_folder.h"
#include "cluster/link_policy.h"
#include "cluster/map_check.h"
#include "cluster/node_context.h"
#include "cluster/store_follower.h"
#include "feed/subscriber/saved_feed.h"
#include "main/command.h"
#include "origin/etcd/etcd_member.h"
#include "origin/node.h"
#include "rpc/mesh.h"
#include "util/cores.h"
#include "util/log.h"

namespace touchline::cli {
namespace {

/// Origins are taken to stand together in the middle of the sites.
std::pair<double, double> position_of(const cluster::cluster_map& map, const cluster::node_entry& node) {
  if (node.role() == cluster::edge) {
    const cluster::site_entry& site = map.sites(static_cast<int>(node.site()));
    return {site.x(), site.y()};
  }
  std::pair<double, double> middle;
  for (const cluster::site_entry& site : map.sites()) {
    middle.first += site.x() / map.sites_size();
    middle.second += site.y() / map.sites_size();
  }
  return middle;
}

millis one_way_ms(const cluster::map_view& view, node_id peer) {
  const auto [from_x, from_y] = position_of(view.map(), view.node(view.self()));
  const auto [to_x, to_y] = position_of(view.map(), view.node(peer));
  return std::lround(std::hypot(to_x - from_x, to_y - from_y) / 2);
}

rpc::mesh_options mesh_options(const cluster::node_settings& settings, const cluster::map_view& view) {
  rpc::mesh_options options{.self = settings.self, .listen = settings.peer_listen};
  options.keys = [&settings] { return std::span(settings.secrets.link_keys); };
  options.admits = [&view](node_id peer) { return cluster::is_admitted(view, peer); };
  options.may_send = [&view](node_id peer, rpc::channel on) { return cluster::may_send(view, peer, on); };
  options.store = settings.owner.store;
  options.address_of = [&view](node_id peer) {
    return view.knows(peer) ? std::optional(view.node(peer).peer_address()) : std::nullopt;
  };
  options.own_address =
      rpc::address_hash(settings.roster.nodes(static_cast<int>(settings.self)).peer_address());
  options.has_left = std::bind_front(&cluster::is_former_address, std::cref(view));
  if (settings.emulate_distance) {
    options.delay_ms_to = [&view](node_id peer) { return view.knows(peer) ? one_way_ms(view, peer) : 0; };
  }
  return options;
}

/// Runs an edge or an origin until a signal stops it, or it learns of another store, which it then returns.
std::optional<cluster::store_id> run_in_store(cluster::node_settings settings) {
  cluster::require_keeper(settings.data_dir, settings.name, settings.self);
  backup::note_start(settings.data_dir);
  io::loop loop;
  bool signalled = false;
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&] {
      signalled = true;
      loop.stop();
    });
  }
  std::optional<cluster::store_id> next;
  const cluster::store_change change_store = [&](cluster::store_id store) {
    next = store;
    loop.stop();
  };
  const bool is_origin = settings.role == cluster::process_role::origin;
  cluster::map_view view(
      settings.self,
      is_origin ? settings.roster
                : feed::with_last_origins(settings.roster, settings.data_dir, settings.owner.cluster_id));
  const cluster::key_reloader keys(loop, settings, view);
  view.watch([&settings] { cluster::mark_keeper(settings.data_dir, settings.name, settings.self); });
  cluster::store_follower follower(view, settings.owner.store, change_store);
  rpc::mesh_options options = mesh_options(settings, view);
  cluster::peer_stores named;
  if (is_origin) {  // it follows only etcd
    options.on_hello = [&named](node_id peer, cluster::store_id theirs) { named[peer] = theirs; };
  } else {
    options.on_hello = std::bind_front(&cluster::store_follower::heard, &follower);
  }
  const auto peers = rpc::make_mesh(loop, options);
  cluster::cluster_clock time(loop);
  const cluster::node_context context{settings, loop, *peers, view, time};
  is_origin ? origin::run(context, named, change_store) : edge::run(context);
  return signalled ? std::nullopt : next;
}

int run_node(cluster::node_settings settings) {
  log::set_node(settings.name);
  if (settings.role == cluster::process_role::etcd) {
    return origin::run_etcd_member(settings);
  }
  if (!settings.pinned_to.empty()) {
    util::keep_to_cores(settings.pinned_to);
  }
  settings.owner = cluster::open_data_folder(settings.data_dir, settings.owner.cluster_id);
  while (const std::optional<cluster::store_id> next = run_in_store(settings)) {
    log::info("the node starts again, in the cluster's store", {{"store", cluster::store_text(*next)}});
    settings.owner.store = *next;
    cluster::reassign_data_folder(settings.data_dir, settings.owner);
  }
  return 0;
}

action declare_node(CLI::App& app) {
  struct options {
    std::string settings;
    std::string name;
    std::string data_dir;
  };
  auto given = std::make_shared<options>();
  app.add_option("--settings", given->settings, "The cluster's settings file")->required();
  app.add_option("--name", given->name, "Which of its nodes to be")->required();
  app.add_option("--data-dir", given->data_dir,
                 "Where nodes keep their folders, instead of the file's data_dir");
  app.footer("Example:\n  touchline node --settings /etc/touchline/touchline.toml --name s0-m3");
  return [given] {
    return run_node(cluster::load_node_settings(given->settings, given->name, given->data_dir));
  };
}

const command node_command("node", "Run one edge, origin or etcd member in the foreground", declare_node);

}  // namespace
}  // namespace touchline::cli
