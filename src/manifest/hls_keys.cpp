#include "manifest/hls_keys.h"

#include <fmt/format.h>

#include "util/bytes.h"

namespace touchline::manifest {
namespace {

std::string attributes(std::string_view uri, std::string_view key_format) {
  return fmt::format(R"(METHOD=SAMPLE-AES,URI="{}",KEYFORMAT="{}",KEYFORMATVERSIONS="1")", uri, key_format);
}

}  // namespace

std::vector<std::string> key_attributes(const model::content_key& key, key_tags form,
                                        std::string_view session_path) {
  const std::string id = util::to_hex(key.id());
  if (form == key_tags::identity) {
    return {attributes(fmt::format("{}keys/{}", session_path, id), "identity")};
  }
  std::vector<std::string> tags;
  for (const model::drm_signal& signal : key.signals()) {
    // Widevine's own attribute spares a player from reading its `pssh` box.
    tags.push_back(attributes(signal.uri(), signal.key_format()) +
                   (signal.key_format().starts_with("urn:uuid:") ? ",KEYID=0x" + id : ""));
  }
  return tags;
}

}  // namespace touchline::manifest
