#include "util/secret_box.h"

#include <sodium.h>

#include <stdexcept>

#include "util/bytes.h"

namespace touchline::util {
namespace {

constexpr std::size_t nonce_bytes = crypto_secretbox_NONCEBYTES;
constexpr std::size_t overhead_bytes = nonce_bytes + crypto_secretbox_MACBYTES;

const unsigned char* raw(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* writable(std::string& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

}  // namespace

secret_box::secret_box(std::string_view secret) : key_(sha256(secret)) {}

std::string secret_box::seal(std::string_view message) const {
  std::string sealed = random_bytes(nonce_bytes);
  sealed.resize(overhead_bytes + message.size());
  crypto_secretbox_easy(writable(sealed) + nonce_bytes, raw(message), message.size(), raw(sealed), raw(key_));
  return sealed;
}

std::optional<std::string> secret_box::open(std::string_view sealed) const {
  if (sealed.size() < overhead_bytes) {
    return std::nullopt;
  }
  std::string message(sealed.size() - overhead_bytes, '\0');
  if (crypto_secretbox_open_easy(writable(message), raw(sealed) + nonce_bytes, sealed.size() - nonce_bytes,
                                 raw(sealed), raw(key_)) != 0) {
    return std::nullopt;
  }
  return message;
}

std::string public_key_of(std::string_view private_key) {
  std::string base_point(crypto_scalarmult_BYTES, '\0');
  base_point.front() = 9;  // RFC 7748, 4.1
  return shared_secret(private_key, base_point);
}

std::string shared_secret(std::string_view private_key, std::string_view others_public_key) {
  std::string shared(crypto_scalarmult_BYTES, '\0');
  if (private_key.size() != crypto_scalarmult_SCALARBYTES || others_public_key.size() != shared.size() ||
      crypto_scalarmult(writable(shared), raw(private_key), raw(others_public_key)) != 0) {
    throw std::runtime_error("a key is not one of X25519");
  }
  return shared;
}

}  // namespace touchline::util
