// Keeps a running node's secrets as its keys folder has them, so that a rotation needs no restart.
#pragma once

#include "cluster/config/settings.h"
#include "cluster/map_view.h"
#include "util/scheduler.h"

namespace touchline::cluster {

/// Replaces `settings.secrets` in place, with the session keys bound to the node's store and to the map's
/// `restore_id`. A file that cannot be used leaves the secrets as they are, except in the constructor, which
/// throws.
class key_reloader {
 public:
  key_reloader(util::scheduler& clock, node_settings& settings, map_view& view);

 private:
  void reload_if_changed();
  void bind_session_keys();

  node_settings& settings_;
  const map_view& view_;
  std::vector<std::string> unbound_keys_;
  std::string loaded_digest_;
  util::timer timer_;
};

}  // namespace touchline::cluster
