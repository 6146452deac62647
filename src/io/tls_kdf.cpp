#include "io/tls_kdf.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "util/assert.h"

// The hashes' plain functions are the only ones that look nothing up.
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

namespace touchline::io {
namespace {

constexpr std::string_view label_prefix = "tls13 ";
constexpr std::size_t max_vector_bytes = 255;

thread_local const derivation_observer* current_observer = nullptr;

std::string_view view_of(std::span<const unsigned char> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <class Plain>
struct wiped : Plain {  // NOLINT(*-special-member-functions): a copy is wiped too
  ~wiped() { explicit_bzero(static_cast<Plain*>(this), sizeof(Plain)); }
};

template <class State, auto Begin, auto Add, auto Finish, std::size_t Bytes, std::size_t BlockBytes>
struct hkdf {
  using digest = wiped<std::array<unsigned char, Bytes>>;
  using pieces = std::initializer_list<std::string_view>;

  static digest hash(std::string_view first, pieces rest) {
    wiped<State> state{};
    Begin(&state);
    Add(&state, first.data(), first.size());
    for (const std::string_view piece : rest) {
      Add(&state, piece.data(), piece.size());
    }
    digest result{};
    Finish(result.data(), &state);
    return result;
  }

  static digest hmac(std::string_view key, pieces message) {
    TOUCHLINE_ASSERT(key.size() <= BlockBytes);
    const auto padded = [key](unsigned char pad) {
      wiped<std::array<unsigned char, BlockBytes>> block{};
      block.fill(pad);
      std::ranges::transform(key, block.begin(), [pad](unsigned char each) { return each ^ pad; });
      return block;
    };
    return hash(view_of(padded(0x5c)), {view_of(hash(view_of(padded(0x36)), message))});
  }

  static void expand(std::string_view secret, std::string_view label, std::string_view context,
                     std::span<unsigned char> into) {
    const auto byte = [](std::size_t value) { return static_cast<unsigned char>(value); };
    const std::array lengths{byte(into.size() >> 8), byte(into.size()),
                             byte(label_prefix.size() + label.size())};
    const digest block = hmac(secret, {view_of(lengths), label_prefix, label,
                                       view_of(std::array{byte(context.size())}), context, "\x01"});
    std::copy_n(block.begin(), into.size(), into.begin());
  }

  /// One step down the key schedule. The first has no `previous`, and no `input` stands for zeros.
  static void extract(std::string_view previous, std::string_view input, std::span<unsigned char> into) {
    digest salt{};
    if (!previous.empty()) {
      expand(previous, "derived", view_of(hash("", {})), salt);
    }
    const digest zeros{};
    std::ranges::copy(hmac(view_of(salt), {input.empty() ? view_of(zeros) : input}), into.begin());
  }
};

using hkdf_sha256 =
    hkdf<SHA256_CTX, SHA256_Init, SHA256_Update, SHA256_Final, SHA256_DIGEST_LENGTH, SHA256_CBLOCK>;
using hkdf_sha384 =
    hkdf<SHA512_CTX, SHA384_Init, SHA384_Update, SHA384_Final, SHA384_DIGEST_LENGTH, SHA512_CBLOCK>;

bool is_digest_size(std::size_t bytes) {
  return bytes == SHA256_DIGEST_LENGTH || bytes == SHA384_DIGEST_LENGTH;
}

/// Only exported keys are longer than one hash, and we export none.
bool can_expand(std::string_view secret, std::string_view label, std::string_view context,
                std::size_t bytes) {
  return is_digest_size(secret.size()) && bytes <= secret.size() &&
         label_prefix.size() + label.size() <= max_vector_bytes && context.size() <= max_vector_bytes;
}

/// As in EVP_KDF-TLS13_KDF(7). libssl gives all the parameters with each call. 1 is success.
int derive(void* /*context*/, unsigned char* bytes, std::size_t size, const OSSL_PARAM* parameters) {
  const auto text = [parameters](const char* name) {
    const OSSL_PARAM* found = OSSL_PARAM_locate_const(parameters, name);
    return found == nullptr ? "" : std::string_view(static_cast<const char*>(found->data), found->data_size);
  };
  const std::string_view hash = text(OSSL_KDF_PARAM_DIGEST);
  const bool is_sha384 = hash == OSSL_DIGEST_NAME_SHA2_384 || hash == SN_sha384;
  const std::size_t hash_bytes = is_sha384 ? SHA384_DIGEST_LENGTH : SHA256_DIGEST_LENGTH;
  int mode = 0;
  if ((!is_sha384 && hash != OSSL_DIGEST_NAME_SHA2_256 && hash != SN_sha256) ||
      text(OSSL_KDF_PARAM_PREFIX) != label_prefix ||
      OSSL_PARAM_get_int(OSSL_PARAM_locate_const(parameters, OSSL_KDF_PARAM_MODE), &mode) != 1) {
    return 0;
  }
  const std::string_view key = text(OSSL_KDF_PARAM_KEY);
  const std::string_view label = text(OSSL_KDF_PARAM_LABEL);
  const std::span into(bytes, size);
  if (mode == EVP_KDF_HKDF_MODE_EXTRACT_ONLY && label == "derived" && size == hash_bytes) {
    (is_sha384 ? hkdf_sha384::extract : hkdf_sha256::extract)(text(OSSL_KDF_PARAM_SALT), key, into);
    return 1;
  }
  const std::string_view context = text(OSSL_KDF_PARAM_DATA);
  if (mode != EVP_KDF_HKDF_MODE_EXPAND_ONLY || key.size() != hash_bytes ||
      !can_expand(key, label, context, size)) {
    return 0;
  }
  expand_label(key, label, context, into);
  if (current_observer != nullptr) {
    (*current_observer)(label, view_of(into));
  }
  return 1;
}

template <class Function>
OSSL_DISPATCH entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* no_cache) {
  static char no_state = 0;
  static const std::array functions{
      entry(
          OSSL_FUNC_KDF_NEWCTX, +[](void*) -> void* { return &no_state; }),
      entry(OSSL_FUNC_KDF_FREECTX, +[](void*) {}), entry(OSSL_FUNC_KDF_DERIVE, derive), OSSL_DISPATCH{}};
  static const std::array algorithms{
      OSSL_ALGORITHM{OSSL_KDF_NAME_TLS1_3_KDF, "provider=touchline", functions.data()}, OSSL_ALGORITHM{}};
  *no_cache = 0;
  return operation == OSSL_OP_KDF ? algorithms.data() : nullptr;
}

int start_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*offered*/,
                   const OSSL_DISPATCH** provided, void** /*provider*/) {
  static const std::array functions{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                    OSSL_DISPATCH{}};
  *provided = functions.data();
  return 1;
}

}  // namespace

void expand_label(std::string_view secret, std::string_view label, std::string_view context,
                  std::span<unsigned char> into) {
  TOUCHLINE_ASSERT(can_expand(secret, label, context, into.size()));
  (secret.size() == SHA384_DIGEST_LENGTH ? hkdf_sha384::expand : hkdf_sha256::expand)(secret, label, context,
                                                                                      into);
}

SSL_CTX* new_context_with_own_kdf() {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_get0_global_default();
  static const OSSL_PROVIDER* const provider =
      OSSL_PROVIDER_add_builtin(library, "touchline", start_provider) == 1
          ? OSSL_PROVIDER_try_load(library, "touchline", /*retain_fallbacks=*/1)
          : nullptr;
  return provider == nullptr ? nullptr : SSL_CTX_new_ex(library, "?provider=touchline", TLS_method());
}

int do_handshake(SSL* session, derivation_observer observer) {
  current_observer = &observer;
  const int result = SSL_do_handshake(session);
  current_observer = nullptr;
  return result;
}

}  // namespace touchline::io
