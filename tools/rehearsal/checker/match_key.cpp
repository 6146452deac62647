#include "rehearsal/checker/match_key.h"

#include <algorithm>

#include "media/boxes.h"
#include "media/cenc/encryption.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "util/bytes.h"

namespace touchline::rehearsal {
namespace {

namespace cenc = media::cenc;

constexpr millis key_timeout_ms = 1000;

bool is_protected(const cenc::subsample_map& map) {
  return map.empty() || map.front().protected_bytes > 0;
}

}  // namespace

std::string match_key::file() const {
  return "keys/" + util::to_hex(id_);
}

void match_key::fetch(std::string_view origin, const std::string& session_path,
                      const http::http_client_options& options) {
  const auto get = [&](const std::string& name) {
    const http::fetched answer =
        http::fetch(origin, {.target = session_path + "/" + name, .timeout_ms = key_timeout_ms}, options);
    return answer.status == 200 ? answer.body : "";
  };
  const std::string init = get("init.mp4");
  // After the type of `tenc` come eight bytes, the key's id, the size of its IV and the IV.
  media::field_reader fields(std::string_view(init).substr(std::min(init.find("tenc"), init.size())));
  id_ = fields.skip(12).rest().substr(0, cenc::block_bytes);
  const cenc::cipher_key found{
      get(file()), std::string(fields.skip(cenc::block_bytes + 1).rest().substr(0, cenc::block_bytes))};
  if (found.key.size() == cenc::block_bytes && found.iv.size() == cenc::block_bytes) {
    secret_ = found;
  }
}

std::string match_key::decrypt(std::string_view segment) const {
  try {
    const cenc::sample_table table = cenc::read_tables(segment)[1];
    return secret_ && !table.empty() && std::ranges::all_of(table, is_protected)
               ? cenc::decrypt_segment(segment, *secret_)
               : "";
  } catch (const media::unsupported&) {
    return "";
  }
}

std::string match_key::protect(std::string_view init) const {
  model::content_key key;
  key.set_id(id_);
  key.set_iv(secret_ ? secret_->iv : "");
  return cenc::protect_init(init, key);
}

std::string as_decrypted(std::string_view segment) {
  return media::protect_samples(segment, [](std::uint32_t /*track_id*/, std::span<char> /*sample*/) {
    return std::optional<cenc::subsample_map>();
  });
}

}  // namespace touchline::rehearsal
