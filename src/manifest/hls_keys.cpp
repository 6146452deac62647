#include "manifest/hls_keys.h"

#include <fmt/format.h>

#include "media/cenc/drm_systems.h"
#include "util/bytes.h"

namespace touchline::manifest {

std::vector<std::string> key_attributes(const model::content_key& key, key_tags form,
                                        std::string_view session_path) {
  if (form == key_tags::identity) {
    model::drm_signal fetched;
    fetched.set_key_format("identity");
    fetched.set_uri(fmt::format("{}keys/{}", session_path, util::to_hex(key.id())));
    return {media::cenc::key_attributes(fetched, key.id())};
  }
  std::vector<std::string> tags;
  for (const model::drm_signal& signal : key.signals()) {
    tags.push_back(media::cenc::key_attributes(signal, key.id()));
  }
  return tags;
}

}  // namespace touchline::manifest
