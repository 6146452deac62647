#include "cluster/key_wrap.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <memory>
#include <stdexcept>

namespace touchline::cluster {
namespace {

constexpr std::size_t check_bytes = 8;

enum class direction : std::uint8_t { unwrap, wrap };

std::optional<std::string> transform(direction way, const std::string& wrapping_key, std::string_view input) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
  };
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  std::string output(input.size() + (2 * check_bytes), '\0');
  int written = 0;
  if (!cipher ||
      EVP_CipherInit_ex(cipher.get(), EVP_aes_256_wrap(), nullptr, bytes(wrapping_key), nullptr,
                        static_cast<int>(way)) != 1 ||
      EVP_CipherUpdate(cipher.get(), reinterpret_cast<unsigned char*>(output.data()), &written, bytes(input),
                       static_cast<int>(input.size())) != 1 ||
      written <= 0) {
    ERR_clear_error();  // or the thread's next TLS call would find it
    return std::nullopt;
  }
  output.resize(static_cast<std::size_t>(written));
  return output;
}

}  // namespace

std::string wrap_key(const keys& secrets, std::string_view content_key) {
  auto wrapped = secrets.wrapping_keys.empty()
                     ? std::nullopt
                     : transform(direction::wrap, secrets.wrapping_keys.front(), content_key);
  if (!wrapped) {
    throw std::runtime_error("a content key could not be wrapped; copy this host's keys folder to it again");
  }
  return *std::move(wrapped);
}

std::optional<std::string> unwrap_key(const keys& secrets, std::string_view wrapped) {
  for (const std::string& wrapping_key : secrets.wrapping_keys) {
    if (auto content_key = transform(direction::unwrap, wrapping_key, wrapped)) {
      return content_key;
    }
  }
  return std::nullopt;
}

}  // namespace touchline::cluster
