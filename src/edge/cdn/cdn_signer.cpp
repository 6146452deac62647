#include "edge/cdn/cdn_signer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include "cluster/config/cdn_key_id.h"
#include "util/bytes.h"
#include "util/files.h"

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

/// Auth Token 2.0, with an access list of the one path.
std::string akamai_query(std::string_view key, std::string_view path, std::int64_t expires_s) {
  const std::string fields = fmt::format("exp={}~acl={}", expires_s, path);
  return fmt::format("__token__={}~hmac={}", fields, util::to_hex(util::hmac_sha256(key, fields)));
}

/// A canned policy, which CloudFront rebuilds from the URL to check the signature.
std::string cloudfront_query(EVP_PKEY& key, std::string_view key_id, std::string_view url,
                             std::int64_t expires_s) {
  const std::string policy = fmt::format(
      R"({{"Statement":[{{"Resource":"{}","Condition":{{"DateLessThan":{{"AWS:EpochTime":{}}}}}}}]}})", url,
      expires_s);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> signing(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  std::size_t length = EVP_PKEY_get_size(&key);
  std::string signature(length, '\0');
  if (EVP_DigestSignInit(signing.get(), nullptr, EVP_sha1(), nullptr, &key) != 1 ||
      EVP_DigestSign(signing.get(), reinterpret_cast<unsigned char*>(signature.data()), &length,
                     reinterpret_cast<const unsigned char*>(policy.data()), policy.size()) != 1) {
    throw std::runtime_error("OpenSSL here does not sign with SHA-1, which CloudFront's URLs need");
  }
  signature.resize(length);
  return fmt::format(
      "Expires={}&Key-Pair-Id={}&Signature={}", expires_s, key_id,
      absl::StrReplaceAll(absl::Base64Escape(signature), {{"+", "-"}, {"=", "_"}, {"/", "~"}}));
}

/// CloudFront takes RSA too, but each viewer's every segment is signed, and RSA would cost an edge several
/// times all else that it does for them.
std::shared_ptr<EVP_PKEY> read_cloudfront_key(const std::string& file) {
  const std::string pem = util::read_file(file);
  const std::unique_ptr<BIO, decltype(&BIO_free)> reader(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  const auto no_passphrase = [](char* /*into*/, int /*size*/, int /*writing*/, void* /*own*/) { return -1; };
  std::shared_ptr<EVP_PKEY> key(PEM_read_bio_PrivateKey(reader.get(), nullptr, no_passphrase, nullptr),
                                EVP_PKEY_free);
  std::array<char, 32> curve{};
  if (!key || EVP_PKEY_get_group_name(key.get(), curve.data(), curve.size(), nullptr) != 1 ||
      std::string_view(curve.data()) != "prime256v1") {
    ERR_clear_error();
    throw std::runtime_error(
        fmt::format("{} has no ECDSA private key on P-256, without a passphrase; make one with "
                    "'openssl ecparam -name prime256v1 -genkey -noout'",
                    file));
  }
  return key;
}

std::string read_secret(const cluster::cdn_settings& cdn) {
  const std::string text(absl::StripAsciiWhitespace(util::read_file(cdn.key_file)));
  const bool is_hex = cdn.signing == "akamai";
  std::string secret = is_hex ? util::from_hex(absl::AsciiStrToLower(text)).value_or("") : text;
  if (secret.empty()) {
    throw std::runtime_error(fmt::format("{} must hold the key of {}{}", cdn.key_file, cdn.url,
                                         is_hex ? ", as an even number of hex digits" : ""));
  }
  return secret;
}

}  // namespace

cdn_signer::cdn_signer(cluster::cdn_settings settings, std::function<std::string()> secret)
    : settings_(std::move(settings)), secret_(std::move(secret)) {
  if (settings_.signing == "cloudfront") {
    private_key_ = read_cloudfront_key(settings_.key_file);
  } else if (!settings_.key_file.empty()) {
    secret_ = [own = read_secret(settings_)] { return own; };
  }
}

std::string cdn_signer::url_of(std::string_view path, millis now_ms, std::optional<node_id> via) const {
  const std::int64_t expires_s = (now_ms + cdn_url_lifetime_ms) / 1000;
  const std::string url = settings_.url + std::string(path);
  if (private_key_) {
    return url + "?" + cloudfront_query(*private_key_, settings_.key_id, url, expires_s);
  }
  if (settings_.signing == "md5") {
    return url + "?" + nginx_query(secret_(), path, expires_s, via);
  }
  return url + "?" + (settings_.signing == "akamai" ? akamai_query : bunny_query)(secret_(), path, expires_s);
}

}  // namespace touchline::edge
