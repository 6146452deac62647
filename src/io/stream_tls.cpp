#include "io/stream_tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace touchline::io {
namespace {

/// Queued bytes start to leave once there are this many, without waiting for flush().
constexpr std::size_t eager_flush_bytes = std::size_t{128} << 10;

}  // namespace

const BIO_METHOD* stream::tls_layer::socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "touchline stream");
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      static_cast<stream*>(BIO_get_data(bio))->wire_.append({bytes, static_cast<std::size_t>(size)});
      return size;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* into, int room) {
      const std::size_t got =
          static_cast<stream*>(BIO_get_data(bio))->receive({into, static_cast<std::size_t>(room)});
      // The stream itself notes the end of the input; to OpenSSL there is only ever nothing yet.
      BIO_set_retry_read(bio);
      return got == 0 ? -1 : static_cast<int>(got);
    });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

stream::tls_layer::tls_layer(stream& owner, tls_session session)
    : owner_(owner), session_(std::move(session)) {
  BIO* bio = BIO_new(socket_method());
  BIO_set_data(bio, &owner);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

std::size_t stream::tls_layer::read(std::span<char> buffer) {
  std::size_t total = 0;
  std::size_t got = 0;
  ERR_clear_error();  // or another caller's old error would be taken for ours
  bool succeeded = true;
  // One more call, only to be told that nothing is left, would allocate a buffer again.
  do {
    succeeded = SSL_read_ex(session_.get(), &buffer[total], buffer.size() - total, &got) == 1;
    total += succeeded ? got : 0;
  } while (succeeded && total < buffer.size() &&
           (owner_.status_.readable || SSL_has_pending(session_.get()) == 1));
  owner_.status_.tls_unread = total == buffer.size();
  if (owner_.status_.tls_unread) {
    return total;
  }
  if (!succeeded && SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_READ) {
    fail();
  }
  release_buffers();
  return total;
}

/// Any handshake message, a ticket too, makes OpenSSL take 16 KB for each direction, and it frees one only
/// after it has used it. An idle connection would keep the other. It declines if either holds bytes.
void stream::tls_layer::release_buffers() {
  if (can_encrypt()) {
    SSL_free_buffers(session_.get());
  }
}

void stream::tls_layer::fail() {
  const int code = ERR_GET_REASON(ERR_peek_last_error());
  peer_is_plain_text_ =
      awaits_client_hello() && (code == SSL_R_HTTP_REQUEST || code == SSL_R_WRONG_VERSION_NUMBER);
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    failure_ = X509_verify_cert_error_string(verdict);
  } else if (const char* reason = ERR_reason_error_string(ERR_peek_last_error())) {
    failure_ = reason;
  }
  ERR_clear_error();
  owner_.status_.ended = true;
}

bool stream::tls_layer::can_encrypt() const {
  return failure_.empty() && SSL_is_init_finished(session_.get()) == 1;
}

void stream::tls_layer::encrypt(std::string_view bytes) {
  std::size_t written = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &written) != 1) {
    fail();
  }
}

void stream::tls_layer::queue(std::string_view bytes) {
  if (bytes.size() < write_queue::join_bytes || unencrypted_.size() > eager_flush_bytes || !can_encrypt()) {
    unencrypted_.append(bytes);
    if (unencrypted_.size() >= eager_flush_bytes) {
      owner_.flush();  // while the bytes are still in the cache, and so that the peer can start on them
    }
    return;
  }
  // It has to be copied anyway, so let the cipher do the copying.
  while (encrypt_batch()) {
  }
  for (std::size_t from = 0; from < bytes.size(); from += eager_flush_bytes) {
    encrypt(bytes.substr(from, eager_flush_bytes));
    owner_.flush_wire();
  }
}

void stream::tls_layer::queue(const shared_bytes& bytes) {
  if (bytes->size() < write_queue::join_bytes) {
    unencrypted_.append(*bytes);
  } else {
    unencrypted_.append(bytes, 0);
  }
}

bool stream::tls_layer::encrypt_batch() {
  std::size_t moved = 0;
  while (moved < batch_bytes && !unencrypted_.empty() && can_encrypt()) {
    const std::string_view piece = unencrypted_.front().substr(0, batch_bytes - moved);
    encrypt(piece);
    moved += piece.size();
    unencrypted_.consume(piece.size());
  }
  return moved > 0;
}

void stream::tls_layer::queue_session_ticket() {
  // Before TLS 1.3 the ticket is part of the handshake, and OpenSSL declines this call.
  if (std::exchange(ticket_sent_, true) || !can_encrypt() || SSL_new_session_ticket(session_.get()) != 1) {
    return;
  }
  if (SSL_do_handshake(session_.get()) != 1) {
    fail();
  }
  release_buffers();
}

bool stream::tls_layer::awaits_client_hello() const {
  return SSL_get_state(session_.get()) == TLS_ST_BEFORE;
}

void stream::tls_layer::send_close_notify() {
  if (can_encrypt() && SSL_shutdown(session_.get()) < 0) {
    ERR_clear_error();
  }
}

}  // namespace touchline::io
