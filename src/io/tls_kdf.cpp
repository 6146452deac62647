#include "io/tls_kdf.h"

#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/provider.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <memory>

#include "util/assert.h"

namespace touchline::io {
namespace {

constexpr std::string_view label_prefix = "tls13 ";
constexpr std::size_t max_vector_bytes = 255;

thread_local const derivation_observer* current_observer = nullptr;

std::string_view view_of(std::span<const unsigned char> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

const unsigned char* octets(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

/// OpenSSL's HMAC with one hash, looked up once for each thread.
class prepared_hmac {
 public:
  static prepared_hmac& of_size(std::size_t bytes) {
    thread_local prepared_hmac sha256(SN_sha256);
    thread_local prepared_hmac sha384(SN_sha384);
    return bytes == SHA384_DIGEST_LENGTH ? sha384 : sha256;
  }

  /// `into` gets the start of the result, and may be the key.
  void sign(std::string_view key, std::initializer_list<std::string_view> message,
            std::span<unsigned char> into) {
    bool done = EVP_MAC_init(context_.get(), octets(key), key.size(), nullptr) == 1;
    for (const std::string_view piece : message) {
      done = done && EVP_MAC_update(context_.get(), octets(piece), piece.size()) == 1;
    }
    std::array<unsigned char, EVP_MAX_MD_SIZE> result{};
    done = done && EVP_MAC_final(context_.get(), result.data(), nullptr, result.size()) == 1;
    TOUCHLINE_ASSERT(done);
    std::copy_n(result.begin(), into.size(), into.begin());
    OPENSSL_cleanse(result.data(), result.size());
  }

  [[nodiscard]] std::string_view hash_of_nothing() const { return view_of(std::span(nothing_).first(size_)); }

 private:
  explicit prepared_hmac(std::string hash) {
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_get0_global_default();
    const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(
        EVP_MAC_fetch(library, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free);
    context_.reset(hmac ? EVP_MAC_CTX_new(hmac.get()) : nullptr);
    const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash.data(), 0),
                                OSSL_PARAM_construct_end()};
    const bool ready = context_ && EVP_MAC_CTX_set_params(context_.get(), parameters.data()) == 1 &&
                       EVP_Q_digest(library, hash.c_str(), nullptr, "", 0, nothing_.data(), &size_) == 1;
    TOUCHLINE_ASSERT(ready);
  }

  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context_{nullptr, EVP_MAC_CTX_free};
  std::array<unsigned char, EVP_MAX_MD_SIZE> nothing_{};
  std::size_t size_ = 0;
};

/// HKDF-Extract, salted as libssl asks. Where `previous` or `input` is empty, zeros stand in.
void extract(std::string_view previous, std::string_view input, std::span<unsigned char> into) {
  static constexpr std::array<char, EVP_MAX_MD_SIZE> zeros{};
  prepared_hmac& hmac = prepared_hmac::of_size(into.size());
  std::ranges::fill(into, 0);
  if (!previous.empty()) {
    expand_label(previous, "derived", hmac.hash_of_nothing(), into);
  }
  hmac.sign(view_of(into), {input.empty() ? std::string_view(zeros.data(), into.size()) : input}, into);
}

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
    extract(text(OSSL_KDF_PARAM_SALT), key, into);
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

OSSL_PROVIDER* load_provider(OSSL_LIB_CTX* library) {
  // A caller that names no provider gets the function that was found first, and that must stay OpenSSL's.
  EVP_KDF_free(EVP_KDF_fetch(library, OSSL_KDF_NAME_TLS1_3_KDF, nullptr));
  return OSSL_PROVIDER_add_builtin(library, "touchline", start_provider) == 1
             ? OSSL_PROVIDER_try_load(library, "touchline", /*retain_fallbacks=*/1)
             : nullptr;
}

}  // namespace

void expand_label(std::string_view secret, std::string_view label, std::string_view context,
                  std::span<unsigned char> into) {
  TOUCHLINE_ASSERT(can_expand(secret, label, context, into.size()));
  const auto byte = [](std::size_t value) { return static_cast<unsigned char>(value); };
  const std::array lengths{byte(into.size() >> 8), byte(into.size()),
                           byte(label_prefix.size() + label.size())};
  prepared_hmac::of_size(secret.size())
      .sign(
          secret,
          {view_of(lengths), label_prefix, label, view_of(std::array{byte(context.size())}), context, "\x01"},
          into);
}

SSL_CTX* new_context_with_own_kdf() {
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_get0_global_default();
  static const OSSL_PROVIDER* const provider = load_provider(library);
  return provider == nullptr ? nullptr : SSL_CTX_new_ex(library, "?provider=touchline", TLS_method());
}

int do_handshake(SSL* session, derivation_observer observer) {
  current_observer = &observer;
  const int result = SSL_do_handshake(session);
  current_observer = nullptr;
  return result;
}

}  // namespace touchline::io
