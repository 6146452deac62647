#include "rehearsal/coordinator/message_cipher.h"

#include <fmt/format.h>
#include <sodium.h>

#include "util/bytes.h"

namespace touchline::rehearsal {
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

message_cipher::message_cipher(std::string_view operator_token, direction way)
    : key_(util::sha256(fmt::format("touchline rehearsal {} {}", static_cast<int>(way), operator_token))) {}

std::string message_cipher::seal(std::string_view message) const {
  std::string sealed = util::random_bytes(nonce_bytes);
  sealed.resize(overhead_bytes + message.size());
  crypto_secretbox_easy(writable(sealed) + nonce_bytes, raw(message), message.size(), raw(sealed), raw(key_));
  return sealed;
}

std::optional<std::string> message_cipher::open(std::string_view sealed) const {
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

}  // namespace touchline::rehearsal
