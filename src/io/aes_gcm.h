// AES-GCM from Intel's IPsec library, which is four times as quick as OpenSSL 3.0's where the processor has
// wide AES instructions. It exists for x86-64 only. An object holds one expanded key, of about 1 KB, so it is
// made on the stack for a run of records, on any thread, and wipes itself.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>

namespace touchline::io {

class aes_gcm {
 public:
  static constexpr std::size_t tag_bytes = 16;
  using nonce = std::array<unsigned char, 12>;

  /// If false, no object may be made.
  static bool available();

  /// The key has 16 or 32 bytes.
  explicit aes_gcm(std::span<const unsigned char> key);
  aes_gcm(const aes_gcm&) = delete;
  aes_gcm& operator=(const aes_gcm&) = delete;
  ~aes_gcm();

  /// A message is sealed in pieces of any size. Each call returns the end of what it wrote.
  void begin_sealing(const nonce& once, std::string_view associated);
  char* seal(std::string_view piece, char* into);
  char* finish_sealing(char* into);

  /// `sealed` ends with its tag. If that is wrong the result is false, and `into` holds nothing of use.
  [[nodiscard]] bool open(const nonce& once, std::string_view associated, std::string_view sealed,
                          char* into);

 private:
  struct state;

  state& held();

  alignas(64) std::array<std::byte, 1152> storage_;
};

}  // namespace touchline::io
