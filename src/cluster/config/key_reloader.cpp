#include "cluster/config/key_reloader.h"

#include <algorithm>
#include <fstream>
#include <utility>

#include "cluster/config/secrets_file.h"
#include "cluster/data_folder.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::cluster {
namespace {

constexpr millis check_period_ms = 1000;

/// Older keys would bring retired secrets back. No other node can object if they all get those.
void require_no_older(const std::filesystem::path& record, std::uint32_t generation) {
  std::uint32_t newest = 0;
  std::ifstream(record) >> newest;
  if (generation < newest) {
    throw std::runtime_error(fmt::format(
        "secrets.json is older than the keys that this node has had. Copy them from the newest copy of the "
        "cluster's folder. If that is lost, delete {}, and rotate every secret that has been retired since",
        record.string()));
  }
  try {
    if (generation > newest) {
      util::write_file(record, std::to_string(generation));
    }
  } catch (const std::system_error& error) {  // a full disk must not hold up a rotation
    log::warn("the generation of the keys could not be saved", {{"cause", error.what()}});
  }
}

}  // namespace

key_reloader::key_reloader(util::scheduler& clock, node_settings& settings, map_view& view)
    : settings_(settings), view_(view), timer_(clock) {
  reload_if_changed();
  view.watch([this] { bind_session_keys(); });
  util::gauge("touchline_keys_generation_at_start", "The generation of the keys that this node started with.")
      .Set(settings_.secrets.generation);
  timer_.every(check_period_ms, [this] {
    try {
      reload_if_changed();
    } catch (const std::exception& error) {
      log::warn("keeping the old keys", {{"cause", error.what()}});
    }
  });
}

void key_reloader::bind_session_keys() {
  unbound_keys_.resize(settings_.secrets.session_keys.size());  // the old one may have been dropped
  std::ranges::transform(
      unbound_keys_, settings_.secrets.session_keys.begin(), [this](const std::string& key) {
        return key_for_store(key_for_store(key, settings_.owner.store), view_.map().restore_id());
      });
}

void key_reloader::reload_if_changed() {
  std::string digest = util::sha256(util::read_file(secrets_file::path_in(settings_.keys_dir)));
  if (digest == loaded_digest_) {
    return;
  }
  const secrets_file file = secrets_file::read(settings_.keys_dir);
  if (file.cluster_id() != settings_.owner.cluster_id) {
    throw std::runtime_error("secrets.json now belongs to another cluster; put this cluster's back");
  }
  keys loaded = file.for_node(settings_.self);
  require_no_older(keys_generation_file(settings_.data_dir, file.cluster_id()), loaded.generation);
  settings_.secrets = std::move(loaded);
  unbound_keys_ = settings_.secrets.session_keys;
  bind_session_keys();
  loaded_digest_ = std::move(digest);
  util::gauge("touchline_keys_generation", "The generation of the keys in use, which each rotation raises.")
      .Set(settings_.secrets.generation);
  log::info("keys loaded", {{"generation", settings_.secrets.generation}});
}

}  // namespace touchline::cluster
