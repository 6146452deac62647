#include "io/aes_gcm.h"

#include <cstdlib>

#ifdef TOUCHLINE_IPSEC_MB

#define LINUX  // without it, the header leaves out the alignment that the library's code assumes
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <cstring>
#include <new>

namespace touchline::io {
namespace {

struct functions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin;
  aes_gcm_enc_dec_update_t encrypt;
  aes_gcm_enc_dec_finalize_t finish;
  aes_gcm_enc_dec_t decrypt;
};

struct library {
  bool usable = false;
  functions aes_128{};
  functions aes_256{};
};

/// The library's manager chooses the code for this processor. The functions themselves do not use it.
library load_library() {
  IMB_MGR* manager = alloc_mb_mgr(0);
  if (manager == nullptr) {
    throw std::bad_alloc();
  }
  library found;
  if ((manager->features & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE) {
    init_mb_mgr_auto(manager, nullptr);
    found = {.usable = imb_get_errno(manager) == 0,
             .aes_128 = {manager->gcm128_pre, manager->gcm128_init, manager->gcm128_enc_update,
                         manager->gcm128_enc_finalize, manager->gcm128_dec},
             .aes_256 = {manager->gcm256_pre, manager->gcm256_init, manager->gcm256_enc_update,
                         manager->gcm256_enc_finalize, manager->gcm256_dec}};
  }
  free_mb_mgr(manager);
  return found;
}

const library& loaded() {
  static const library once = load_library();
  return once;
}

const std::uint8_t* octets(std::string_view bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes.data());
}

std::uint8_t* octets(char* bytes) {
  return reinterpret_cast<std::uint8_t*>(bytes);
}

}  // namespace

struct aes_gcm::state {
  gcm_key_data key;
  gcm_context_data message;
  const functions* call;
};

bool aes_gcm::available() {
  return loaded().usable;
}

aes_gcm::aes_gcm(std::span<const unsigned char> key) {
  static_assert(sizeof(state) <= sizeof storage_ && alignof(state) == alignof(aes_gcm));
  auto* made = new (storage_.data()) state;
  made->call = key.size() == 16 ? &loaded().aes_128 : &loaded().aes_256;
  made->call->expand_key(key.data(), &made->key);
}

aes_gcm::~aes_gcm() {
  explicit_bzero(storage_.data(), storage_.size());
}

aes_gcm::state& aes_gcm::held() {
  return *std::launder(reinterpret_cast<state*>(storage_.data()));
}

void aes_gcm::begin_sealing(const nonce& once, std::string_view associated) {
  auto& [key, message, call] = held();
  call->begin(&key, &message, once.data(), octets(associated), associated.size());
}

char* aes_gcm::seal(std::string_view piece, char* into) {
  auto& [key, message, call] = held();
  call->encrypt(&key, &message, octets(into), octets(piece), piece.size());
  return into + piece.size();
}

char* aes_gcm::finish_sealing(char* into) {
  auto& [key, message, call] = held();
  call->finish(&key, &message, octets(into), tag_bytes);
  return into + tag_bytes;
}

bool aes_gcm::open(const nonce& once, std::string_view associated, std::string_view sealed, char* into) {
  auto& [key, message, call] = held();
  const std::size_t size = sealed.size() - tag_bytes;
  std::array<std::uint8_t, tag_bytes> tag{};
  // A call that the library declined would leave the tag as it is, and that must not match.
  tag[0] = ~static_cast<std::uint8_t>(sealed[size]);
  call->decrypt(&key, &message, octets(into), octets(sealed), size, once.data(), octets(associated),
                associated.size(), tag.data(), tag.size());
  return CRYPTO_memcmp(tag.data(), &sealed[size], tag.size()) == 0;
}

}  // namespace touchline::io

#else

namespace touchline::io {

bool aes_gcm::available() {
  return false;
}

aes_gcm::aes_gcm(std::span<const unsigned char>) {
  std::abort();
}

aes_gcm::~aes_gcm() = default;

void aes_gcm::begin_sealing(const nonce&, std::string_view) {
  std::abort();
}

char* aes_gcm::seal(std::string_view, char*) {
  std::abort();
}

char* aes_gcm::finish_sealing(char*) {
  std::abort();
}

bool aes_gcm::open(const nonce&, std::string_view, std::string_view, char*) {
  std::abort();
}

}  // namespace touchline::io

#endif
