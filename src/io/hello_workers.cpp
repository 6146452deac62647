#include "io/hello_workers.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "io/tls_handover.h"
#include "util/metrics.h"

namespace touchline::io {
namespace {

/// Enough to keep a thread busy through one slice of the loop.
constexpr std::size_t max_lent_a_thread = 8;

int workers_index() {
  static const int index = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

std::string take_contents(BIO* memory) {
  std::string bytes(BIO_ctrl_pending(memory), '\0');
  BIO_read(memory, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

void shake_hands(lent_session& lent) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  BIO_write(input, lent.input.data(), static_cast<int>(lent.input.size()));
  SSL_set_bio(lent.session.get(), input, output);
  ERR_clear_error();
  const int result = advance_handshake(lent.session.get());
  lent.failed = result != 1 && SSL_get_error(lent.session.get(), result) != SSL_ERROR_WANT_READ;
  lent.error = ERR_peek_last_error();
  lent.input = take_contents(input);
  lent.output = take_contents(output);
}

}  // namespace

hello_workers::hello_workers(loop& owner, std::size_t threads)
    : max_lent_(threads * max_lent_a_thread), threads_(owner, threads, "handshakes") {}

void hello_workers::attach(SSL* session) {
  SSL_set_ex_data(session, workers_index(), this);
}

hello_workers* hello_workers::of(const SSL* session) {
  return static_cast<hello_workers*>(SSL_get_ex_data(session, workers_index()));
}

void hello_workers::answer(lent_session lent, std::function<void(lent_session&)> done) {
  static prometheus::Counter& answered =
      util::counter("touchline_handshakes_off_loop_total",
                    "TLS hellos that were answered on another thread than the loop's.");
  answered.Increment();
  ++lent_;
  const auto shared = std::make_shared<lent_session>(std::move(lent));
  threads_.run([shared] { shake_hands(*shared); },
               [this, shared, done = std::move(done)] {
                 --lent_;
                 done(*shared);
               });
}

}  // namespace touchline::io
