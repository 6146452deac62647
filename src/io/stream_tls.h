// The TLS half of a stream. OpenSSL writes its records to the stream's queue and so never blocks, which lets
// many records share one system call. A shared tail is encrypted only as fast as the socket takes it.
#pragma once

#include <openssl/bio.h>

#include "io/stream.h"

namespace touchline::io {

class stream::tls_layer {
 public:
  tls_layer(stream& owner, tls_session session);

  /// Also drives the handshake.
  std::size_t read(std::span<char> buffer);
  void queue(std::string_view bytes);
  void queue(const shared_bytes& bytes);
  /// Moves the next batch of the queue to the wire. False if there was nothing to move.
  bool encrypt_batch();
  void say_goodbye();

  [[nodiscard]] const write_queue& unencrypted() const { return unencrypted_; }
  [[nodiscard]] std::string_view failure() const { return failure_; }

 private:
  static const BIO_METHOD* socket_method();
  [[nodiscard]] bool can_encrypt() const;
  void encrypt(std::string_view bytes);
  void fail();

  stream& owner_;
  tls_session session_;
  write_queue unencrypted_;
  std::string_view failure_;  // OpenSSL's own static text
};

}  // namespace touchline::io
