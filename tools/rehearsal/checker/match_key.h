// The content key of an encrypted rehearsal. Answers are decrypted by their own tables, as a player would,
// and are then checked like clear ones.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "http/http_client.h"
#include "media/cenc/cbcs.h"

namespace touchline::rehearsal {

class match_key {
 public:
  match_key() = default;
  explicit match_key(media::cenc::cipher_key secret) : secret_(std::move(secret)) {}

  [[nodiscard]] bool known() const { return secret_.has_value(); }
  [[nodiscard]] bool is(std::string_view key) const { return secret_ && secret_->key == key; }
  /// Under a session's URL.
  [[nodiscard]] std::string file() const;

  /// Blocks for two requests. A worker does that once, with its first viewer's session.
  void fetch(std::string_view origin, const std::string& session_path,
             const http::http_client_options& options);
  /// Empty unless the key is known and every sample is encrypted.
  [[nodiscard]] std::string decrypt(std::string_view segment) const;
  /// As edges serve this initialisation segment under the key.
  [[nodiscard]] std::string protect(std::string_view init) const;

 private:
  std::optional<media::cenc::cipher_key> secret_;
  std::string id_;
};

/// What decrypt() makes of this clear segment once it has been encrypted: the same samples, in rewritten
/// boxes.
std::string as_decrypted(std::string_view segment);

}  // namespace touchline::rehearsal
