#include "io/alpn.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

namespace touchline::io {
namespace {

/// Each name follows its length, and the first is preferred.
constexpr auto protocols =
    std::to_array<unsigned char>({2, 'h', '2', 8, 'h', 't', 't', 'p', '/', '1', '.', '1'});

int offer_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

int choose(SSL* session, const unsigned char** chosen, unsigned char* chosen_bytes,
           const unsigned char* asked, unsigned asked_bytes, void* /*argument*/) {
  unsigned char* common = nullptr;
  if (SSL_get_ex_data(session, offer_index()) == nullptr ||
      SSL_select_next_proto(&common, chosen_bytes, protocols.data(), protocols.size(), asked, asked_bytes) !=
          OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *chosen = common;
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

void answer_alpn(SSL_CTX* context) {
  SSL_CTX_set_alpn_select_cb(context, choose, nullptr);
}

void offer_http2(SSL* session) {
  SSL_set_ex_data(session, offer_index(), session);
}

void ask_for_http2(SSL* session) {
  SSL_set_alpn_protos(session, protocols.data(), 1 + protocols.front());
}

bool chose_http2(const SSL* session) {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session, &name, &size);
  return std::ranges::equal(std::span(name, size), std::string_view("h2"));
}

}  // namespace touchline::io
