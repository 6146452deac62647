#include "edge/cdn/cdn_urls.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>

#include "admin/numbers.h"
#include "admin/routes.h"
#include "cluster/config/cdn_key_id.h"
#include "manifest/segment_list.h"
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

}  // namespace

shared_object shared_object::of(const model::seal& sealed, track_id track, bool init) {
  const auto tag = static_cast<std::uint32_t>(util::stable_hash(sealed.base_hash(), sealed.sealed_ms()));
  return {sealed.match(), tag, track, sealed.number(), init};
}

std::optional<shared_object> shared_object::parse(std::string_view path) {
  const admin::path_parts parts = admin::split_path(path);
  if (parts.size() != 6) {
    return std::nullopt;
  }
  const auto number = [](std::string_view text) { return admin::parse_number(text).value_or(0); };
  const shared_object found{
      static_cast<match_id>(number(parts[2])), number(parts[3]), static_cast<track_id>(number(parts[4])),
      static_cast<segment_number>(number(parts[5].substr(0, parts[5].find('.')))), path.ends_with(".mp4")};
  return found.path() == path ? std::optional(found) : std::nullopt;
}

std::string shared_object::path() const {
  return fmt::format("{}{}/{}/{}/{}.{}", shared_route_prefix, match, tag, track, number,
                     init ? "mp4" : "m4s");
}

millis cdn_url_expiry_ms(const model::seal& sealed) {
  constexpr millis shortest_ms = 30'000;  // a short segment is listed for as long as its neighbours
  return sealed.sealed_ms() +
         std::clamp(millis{sealed.duration_ms()} * millis{manifest::usual_listed_segments}, shortest_ms,
                    manifest::max_listed_ms);
}

std::string signed_query(std::string_view signing, std::string_view secret, std::string_view path,
                         std::int64_t expires_s) {
  const std::string message = fmt::format("{}{}", path, expires_s);
  if (signing == "md5") {
    return fmt::format("?token={}&expires={}&key={}", util::to_base64url(md5(std::string(secret) + message)),
                       expires_s, cluster::cdn_key_id(secret));
  }
  // Without this, the signature would have to cover whatever a player adds, such as CMCD.
  constexpr std::string_view others = "token_ignore_params=true";
  return fmt::format("?token=HS256-{}&expires={}&{}",
                     util::to_base64url(util::hmac_sha256(secret, message + std::string(others))), expires_s,
                     others);
}

const std::string& cdn_urls::of(const model::seal& sealed, track_id track, bool init) {
  entry& made = made_[{sealed.match(), sealed.number(), track, init}];
  if (made.url.empty()) {
    const std::string path = shared_object::of(sealed, track, init).path();
    made.expiry_ms = cdn_url_expiry_ms(sealed);
    made.url = settings_.url + path + signed_query(settings_.signing, secret_(), path, made.expiry_ms / 1000);
  }
  return made.url;
}

void cdn_urls::forget_expired(millis now_ms) {
  absl::erase_if(made_, [now_ms](const auto& each) { return each.second.expiry_ms < now_ms; });
}

}  // namespace touchline::edge
