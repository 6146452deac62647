#include "media/cenc/cbcs.h"

#include <openssl/evp.h>

#include <cstring>
#include <stdexcept>

#include "media/unsupported.h"

namespace touchline::media::cenc {
namespace {

constexpr std::size_t pattern_bytes = block_bytes * (1 + skipped_video_blocks);
constexpr int same_direction = -1;

void check(int result) {
  if (result != 1) {
    throw std::runtime_error("OpenSSL could not run AES");
  }
}

const unsigned char* bytes_of(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

cbcs_cipher::cbcs_cipher(const cipher_key& secret, direction way)
    : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), iv_(secret.iv) {
  if (secret.key.size() != block_bytes || iv_.size() != block_bytes) {
    throw std::runtime_error("a content key or its IV does not have 16 bytes");
  }
  check(cipher_ ? EVP_CipherInit_ex(cipher_.get(), EVP_aes_128_cbc(), nullptr, bytes_of(secret.key),
                                    bytes_of(iv_), static_cast<int>(way))
                : 0);
  check(EVP_CIPHER_CTX_set_padding(cipher_.get(), 0));
}

void cbcs_cipher::apply(std::span<char> sample, const subsample_map& map) {
  if (map.empty()) {
    apply_to_blocks(sample.first(sample.size() / block_bytes * block_bytes));
  }
  for (const auto& [clear_bytes, protected_bytes] : map) {
    require(clear_bytes + protected_bytes <= sample.size(), "its subsamples overrun their sample");
    apply_in_pattern(sample.subspan(clear_bytes, protected_bytes));
    sample = sample.subspan(clear_bytes + protected_bytes);
  }
}

void cbcs_cipher::apply_to_blocks(std::span<char> bytes) {
  if (bytes.empty()) {
    return;
  }
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  int written = 0;
  check(EVP_CipherInit_ex(cipher_.get(), nullptr, nullptr, nullptr, bytes_of(iv_), same_direction));
  check(EVP_CipherUpdate(cipher_.get(), data, &written, data, static_cast<int>(bytes.size())));
}

/// The blocks are one chain, so they are gathered for one call.
void cbcs_cipher::apply_in_pattern(std::span<char> bytes) {
  const std::size_t blocks = (bytes.size() + pattern_bytes - block_bytes) / pattern_bytes;
  gathered_.resize(blocks * block_bytes);
  for (std::size_t block = 0; block < blocks; ++block) {
    std::memcpy(&gathered_[block * block_bytes], &bytes[block * pattern_bytes], block_bytes);
  }
  apply_to_blocks(gathered_);
  for (std::size_t block = 0; block < blocks; ++block) {
    std::memcpy(&bytes[block * pattern_bytes], &gathered_[block * block_bytes], block_bytes);
  }
}

}  // namespace touchline::media::cenc
