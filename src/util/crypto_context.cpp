#include "util/crypto_context.h"

#include <openssl/crypto.h>

#include <memory>

namespace touchline::util {
namespace {

struct context_free {
  void operator()(OSSL_LIB_CTX* context) const {
    OSSL_LIB_CTX_set0_default(OSSL_LIB_CTX_get0_global_default());
    OSSL_LIB_CTX_free(context);
  }
};

}  // namespace

void use_own_crypto_context() {
  thread_local const std::unique_ptr<OSSL_LIB_CTX, context_free> own(OSSL_LIB_CTX_new());
  OSSL_LIB_CTX_set0_default(own.get());
}

}  // namespace touchline::util
