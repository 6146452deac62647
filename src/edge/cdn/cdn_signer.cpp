#include "edge/cdn/cdn_signer.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "cluster/config/cdn_key_id.h"
#include "util/bytes.h"

namespace touchline::edge {
namespace {

std::string md5(std::string_view bytes) {
  constexpr std::size_t digest_bytes = 16;
  std::string digest(digest_bytes, '\0');
  if (EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr,
                 EVP_md5(), nullptr) != 1) {
    throw std::runtime_error(R"(OpenSSL has no MD5 here; set signing = "hmac-sha256" under [cdn])");
  }
  return digest;
}

std::string nginx_query(std::string_view secret, std::string_view path, std::int64_t expires_s,
                        std::optional<node_id> via) {
  return fmt::format("token={}&expires={}&key={}{}",
                     util::to_base64url(md5(fmt::format("{}{}{}", secret, path, expires_s))), expires_s,
                     cluster::cdn_key_id(secret), via ? fmt::format("&edge={}", *via) : "");
}

std::string bunny_query(std::string_view secret, std::string_view path, std::int64_t expires_s) {
  // Without this, the signature would have to cover whatever a player adds, such as CMCD.
  constexpr std::string_view others = "token_ignore_params=true";
  const std::string token = util::hmac_sha256(secret, fmt::format("{}{}{}", path, expires_s, others));
  return fmt::format("token=HS256-{}&expires={}&{}", util::to_base64url(token), expires_s, others);
}

}  // namespace

std::string cdn_signer::url_of(std::string_view path, millis now_ms, std::optional<node_id> via) const {
  const std::int64_t expires_s = (now_ms + cdn_url_lifetime_ms) / 1000;
  const std::string query = settings_.signing == "md5" ? nginx_query(secret_(), path, expires_s, via)
                                                       : bunny_query(secret_(), path, expires_s);
  return fmt::format("{}{}?{}", settings_.url, path, query);
}

}  // namespace touchline::edge
