// The `cbcs` scheme (ISO/IEC 23001-7, 10.4): AES-128-CBC, begun afresh from one IV in each subsample. So a
// slice is encrypted once, and is then valid in any picture and under any slice header.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "media/cenc/subsamples.h"

struct evp_cipher_ctx_st;

namespace touchline::media::cenc {

/// Of a block, and so of a key, an IV and a key's id.
constexpr std::size_t block_bytes = 16;
/// Video has one encrypted block and then this many clear ones.
constexpr std::size_t skipped_video_blocks = 9;

struct cipher_key {
  std::string key;
  std::string iv;
};

/// For one thread at a time.
class cbcs_cipher {
 public:
  enum class direction : std::uint8_t { decrypt, encrypt };

  explicit cbcs_cipher(const cipher_key& secret, direction way = direction::encrypt);

  /// In place. A sample with subsamples is video, and one without is sound.
  void apply(std::span<char> sample, const subsample_map& map);

 private:
  void apply_to_blocks(std::span<char> bytes);
  void apply_in_pattern(std::span<char> bytes);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> cipher_;
  std::string iv_;
  std::string gathered_;
};

}  // namespace touchline::media::cenc
