// The TLS half of a stream. OpenSSL writes its records to the stream's queue and so never blocks, which lets
// many records share one system call. A shared buffer is encrypted only as fast as the socket takes it.
#pragma once

#include <openssl/bio.h>

#include "io/stream.h"

namespace touchline::io {

class stream::tls_layer {
 public:
  /// Of queued bytes, this many are encrypted at a time. So it is also what a slow reader holds in memory.
  static constexpr std::size_t batch_bytes = std::size_t{64} << 10;
  static constexpr std::size_t max_batch_ciphertext_bytes = batch_bytes + 1024;

  tls_layer(stream& owner, tls_session session);

  /// Also drives the handshake.
  std::size_t read(std::span<char> buffer);
  void queue(std::string_view bytes);
  void queue(const shared_bytes& bytes);
  /// Moves the next batch of the queue to the wire. False if there was nothing to move.
  bool encrypt_batch();
  void queue_session_ticket();
  void send_close_notify();

  [[nodiscard]] bool awaits_client_hello() const;
  [[nodiscard]] bool peer_is_plain_text() const { return peer_is_plain_text_; }
  [[nodiscard]] const write_queue& unencrypted() const { return unencrypted_; }
  [[nodiscard]] std::string_view failure() const { return failure_; }

 private:
  static const BIO_METHOD* socket_method();
  [[nodiscard]] bool can_encrypt() const;
  void encrypt(std::string_view bytes);
  void release_buffers();
  void fail();

  stream& owner_;
  tls_session session_;
  write_queue unencrypted_;
  std::string_view failure_;  // OpenSSL's own static text
  bool ticket_sent_ = false;
  bool peer_is_plain_text_ = false;
};

}  // namespace touchline::io
