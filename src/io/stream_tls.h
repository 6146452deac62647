// The TLS half of a stream. OpenSSL does the handshake. The records that follow are sealed and opened
// directly where tls_handover.h allows, and otherwise by OpenSSL, which writes to the stream's queue and so
// never blocks. Many records share one system call. A shared buffer is encrypted only as fast as the socket
// takes it.
#pragma once

#include <openssl/bio.h>

#include "io/stream.h"
#include "io/tls_handover.h"

namespace touchline::io {

class stream::tls_layer {
 public:
  /// The most that a slow reader holds in memory.
  static constexpr std::size_t batch_bytes = send_room::unasked_bytes;
  static constexpr std::size_t max_batch_ciphertext_bytes = batch_bytes + 1024;

  tls_layer(stream& owner, tls_session session);
  void move_to(stream& owner) { owner_ = &owner; }

  /// Also drives the handshake.
  std::size_t read(std::span<char> buffer);
  /// Whether seal() may be called: records are sealed directly, and nothing is queued that must go first.
  [[nodiscard]] bool can_seal_now() const { return records_ && failure_.empty() && unencrypted_.empty(); }
  /// Moves one batch from the pieces to the socket, or else to the wire, and returns how many of their bytes.
  /// `more_follows` promises that something else is about to be written.
  std::size_t seal(std::span<const iovec> pieces, bool more_follows);
  void queue(std::string_view bytes);
  void hold(const write_piece& piece) { unencrypted_.add(piece); }
  /// Moves the next batch of the queue to the socket or the wire. False if there was nothing to move.
  bool encrypt_batch(bool more_follows = false);
  void queue_session_ticket();
  void forgo_session_ticket();
  [[nodiscard]] std::string_view server_name() const { return server_name_; }
  void send_close_notify();

  [[nodiscard]] bool awaits_client_hello() const;
  [[nodiscard]] bool has_close_notify() const;
  [[nodiscard]] bool peer_is_plain_text() const { return peer_is_plain_text_; }
  [[nodiscard]] const write_queue& unencrypted() const { return unencrypted_; }
  /// Of data, since the start.
  [[nodiscard]] std::uint64_t encrypted_bytes() const { return encrypted_bytes_; }
  [[nodiscard]] std::string_view failure() const { return failure_; }

 private:
  static const BIO_METHOD* socket_method();
  std::size_t feed_openssl(std::span<char> into);
  void read_ahead();
  bool shake_hands();
  std::size_t read_records(std::span<char> buffer);
  void take_ticket(std::string_view message);
  void forget_outdated_secrets();
  void end_records(record_reader::ending why);
  std::size_t read_by_openssl(std::span<char> buffer);
  [[nodiscard]] bool can_encrypt() const { return established_ && failure_.empty(); }
  std::size_t encrypt(std::string_view bytes);
  void release_buffers();
  void fail();

  stream* owner_;
  std::unique_ptr<record_layer> records_;
  std::string_view failure_;  // static text
  write_queue unencrypted_;
  std::uint64_t encrypted_bytes_ = 0;
  bool established_ = false;
  bool ticket_due_ = true;
  bool peer_is_plain_text_ = false;
  std::string server_name_;  // kept only for HTTP/2
  tls_session session_;      // beside `records_`, only until its one ticket or a key update
  std::string unread_;       // received during the handshake
};

}  // namespace touchline::io
