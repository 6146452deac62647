#include "origin/keys/key_supplier.h"

#include "cluster/key_wrap.h"
#include "media/cenc/cbcs.h"
#include "media/cenc/drm_systems.h"
#include "util/bytes.h"

namespace touchline::origin {

namespace cenc = media::cenc;

std::optional<model::content_key> key_supplier::offer(const model::match_info& /*match*/,
                                                      const model::content_key& /*current*/) {
  if (secrets_.wrapping_keys.empty()) {
    return std::nullopt;
  }
  model::content_key key;
  key.set_id(util::random_bytes(cenc::block_bytes));
  key.set_iv(util::random_bytes(cenc::block_bytes));
  key.set_wrapped(cluster::wrap_key(secrets_, util::random_bytes(cenc::block_bytes)));
  *key.add_signals() = cenc::signal_of(cenc::clear_key, key.id());
  return key;
}

bool key_supplier::can_unwrap(const model::content_key& key) const {
  return cluster::unwrap_key(secrets_, key.wrapped()).has_value();
}

}  // namespace touchline::origin
