#include "io/stream_tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <vector>

#include "io/alpn.h"
#include "io/processor_time.h"
#include "io/send_room.h"

namespace touchline::io {
namespace {

/// Queued bytes start to leave once there are this many, without waiting for flush().
constexpr std::size_t eager_flush_bytes = std::size_t{128} << 10;
constexpr std::size_t max_read_bytes = std::size_t{256} << 10;
constexpr std::size_t max_sealed_pieces = 64;

std::string_view describe(record_reader::ending why) {
  const int number = static_cast<int>(why.alert);
  const char* received =
      why.from_peer ? ERR_reason_error_string(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + number))
                    : nullptr;
  return received != nullptr ? received : SSL_alert_desc_string_long(number);
}

/// Also on a resumed connection, since a browser uses each ticket only once (RFC 8446, C.4).
bool ticket_follows(const SSL* session) {
  return (SSL_get_options(session) & SSL_OP_NO_TICKET) == 0;
}

/// While it lasts, the session stops reading at one handshake message too many. Without it, SSL_read would
/// not return for as long as a peer kept on sending key updates, or requests to renegotiate.
class handshake_message_limit {
 public:
  explicit handshake_message_limit(SSL* session) : session_(session) {
    SSL_set_msg_callback_arg(session_, this);
    SSL_set_msg_callback(session_, note_message);
  }
  handshake_message_limit(const handshake_message_limit&) = delete;
  handshake_message_limit& operator=(const handshake_message_limit&) = delete;
  ~handshake_message_limit() { SSL_set_msg_callback(session_, nullptr); }

  [[nodiscard]] bool exceeded() const { return messages_ > max_handshake_messages_per_read; }

 private:
  static void note_message(int sent, int /*version*/, int type, const void* /*bytes*/, std::size_t /*size*/,
                           SSL* session, void* limit) {
    auto& self = *static_cast<handshake_message_limit*>(limit);
    self.messages_ += sent == 0 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
    if (self.exceeded()) {
      SSL_set_shutdown(session, SSL_RECEIVED_SHUTDOWN);
    }
  }

  SSL* session_;
  int messages_ = 0;
};

}  // namespace

const BIO_METHOD* stream::tls_layer::socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "touchline stream");
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      static_cast<tls_layer*>(BIO_get_data(bio))
          ->owner_->wire_.append({bytes, static_cast<std::size_t>(size)});
      return size;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* into, int room) {
      const std::size_t got =
          static_cast<tls_layer*>(BIO_get_data(bio))->feed_openssl({into, static_cast<std::size_t>(room)});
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
    : owner_(&owner), session_(std::move(session)) {
  BIO* bio = BIO_new(socket_method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

/// During the handshake OpenSSL asks for no more than the rest of a record, so the reading ahead is done
/// here.
void stream::tls_layer::read_ahead() {
  if (unread_.empty()) {
    std::array<char, max_record_content_bytes> received;
    unread_.assign(received.data(), owner_->receive(received));
  }
}

std::size_t stream::tls_layer::feed_openssl(std::span<char> into) {
  if (established_ && unread_.empty()) {
    return owner_->receive(into);
  }
  read_ahead();
  const std::size_t given = unread_.copy(into.data(), into.size());
  if (unread_.erase(0, given).empty()) {
    unread_.shrink_to_fit();
  }
  return given;
}

std::size_t stream::tls_layer::read(std::span<char> buffer) {
  if (!established_ && !shake_hands()) {
    return 0;
  }
  return records_ ? read_records(buffer) : read_by_openssl(buffer);
}

/// True once the handshake is over.
bool stream::tls_layer::shake_hands() {
  owner_->status_.tls_unread = false;
  charged_class() = util::priority::handshakes;
  ERR_clear_error();  // or another caller's old error would be taken for ours
  if (const int result = advance_handshake(session_.get()); result != 1) {
    if (SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) {
      fail();
    }
    return false;
  }
  established_ = true;
  owner_->status_.http2 = chose_http2(session_.get());
  if (const char* name = SSL_get_servername(session_.get(), TLSEXT_NAMETYPE_host_name);
      name != nullptr && owner_->status_.http2) {
    server_name_ = name;
  }
  records_ = take_over_records(session_.get());
  if (!records_) {
    SSL_set_read_ahead(session_.get(), 1);
  } else if (!ticket_follows(session_.get())) {
    session_.reset();
  } else {
    release_buffers();
  }
  encrypt_batch();  // so that a client's first request shares a packet with its Finished
  return true;
}

std::size_t stream::tls_layer::read_records(std::span<char> buffer) {
  record_reader& reader = records_->reader;
  std::array<char, max_read_bytes> received;
  std::size_t size = 0;
  if (!unread_.empty()) {
    size = unread_.copy(received.data(), received.size());
    std::string().swap(unread_);
  } else if (!reader.has_data()) {
    size = owner_->receive(
        std::span(received).first(std::clamp(buffer.size(), max_record_content_bytes, max_read_bytes)));
  }
  const std::size_t total = reader.read({received.data(), size}, buffer);
  if (reader.take_update_request()) {
    records_->writer.update_key_soon();
  }
  if (const std::string ticket = reader.take_ticket(); !ticket.empty() && session_) {
    take_ticket(ticket);
  }
  forget_outdated_secrets();
  owner_->status_.tls_unread = reader.has_data();
  if (reader.end() && !reader.has_data()) {
    end_records(*reader.end());
  }
  return total;
}

void stream::tls_layer::take_ticket(std::string_view message) {
  if (!read_session_ticket(session_.get(), message)) {
    end_records({.alert = tls_alert::decode_error, .from_peer = false});
  }
  session_.reset();
}

/// The session holds the first traffic secrets, which a key update is meant to retire. That costs the ticket.
void stream::tls_layer::forget_outdated_secrets() {
  if (records_->reader.has_updated_key() || records_->writer.has_updated_key()) {
    session_.reset();
  }
}

/// After the peer's close_notify we may go on writing. After an error, the alert is the last record.
void stream::tls_layer::end_records(record_reader::ending why) {
  owner_->status_.ended = true;
  if (why.alert == tls_alert::close_notify || !failure_.empty()) {
    return;
  }
  failure_ = describe(why);
  if (!why.from_peer) {
    owner_->wire_.append(records_->writer.seal_alert(why.alert));
  }
}

std::size_t stream::tls_layer::read_by_openssl(std::span<char> buffer) {
  std::size_t total = 0;
  std::size_t got = 0;
  ERR_clear_error();
  const handshake_message_limit limit(session_.get());
  bool succeeded = true;
  // One more call, only to be told that nothing is left, would allocate a buffer again.
  do {
    succeeded = SSL_read_ex(session_.get(), &buffer[total], buffer.size() - total, &got) == 1;
    total += succeeded ? got : 0;
  } while (succeeded && total < buffer.size() &&
           (owner_->status_.readable || !unread_.empty() || SSL_has_pending(session_.get()) == 1));
  owner_->status_.tls_unread = total == buffer.size();
  if (owner_->status_.tls_unread) {
    return total;
  }
  if (limit.exceeded()) {
    failure_ = describe({.alert = tls_alert::unexpected_message, .from_peer = false});
    owner_->status_.ended = true;
  } else if (!succeeded && SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_READ) {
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
  const unsigned long error = ERR_peek_last_error();
  const int code = ERR_GET_REASON(error);
  peer_is_plain_text_ =
      awaits_client_hello() && (code == SSL_R_HTTP_REQUEST || code == SSL_R_WRONG_VERSION_NUMBER);
  if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    failure_ = X509_verify_cert_error_string(verdict);
  } else if (const char* reason = ERR_reason_error_string(error)) {
    failure_ = reason;
  }
  ERR_clear_error();
  owner_->status_.ended = true;
}

std::size_t stream::tls_layer::seal(std::span<const iovec> pieces, bool more_follows) {
  std::size_t offered = 0;
  for (const iovec& piece : pieces) {
    offered += piece.iov_len;
  }
  const bool can_send = owner_->wire_.empty() && owner_->status_.writable && !owner_->status_.write_closed;
  const std::size_t taken = can_send ? owner_->batch_of(offered) : std::min(offered, batch_bytes);
  thread_local std::vector<char> room(record_writer::max_sealed_bytes(send_room::largest_batch_bytes));
  std::string_view sealed = records_->writer.seal(pieces, taken, room.data());
  forget_outdated_secrets();
  if (!sealed.empty() && can_send) {
    std::array whole{to_iovec(sealed)};
    sealed.remove_prefix(owner_->transmit(whole, more_follows || taken < offered ? MSG_MORE : 0));
  }
  owner_->wire_.append(sealed);
  encrypted_bytes_ += taken;
  return taken;
}

/// Takes at most one batch, and returns how many bytes.
std::size_t stream::tls_layer::encrypt(std::string_view bytes) {
  if (records_) {
    return seal(std::array{to_iovec(bytes)}, false);
  }
  const std::size_t taken = std::min(bytes.size(), batch_bytes);
  std::size_t written = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), taken, &written) != 1) {
    fail();
  }
  encrypted_bytes_ += written;
  return taken;
}

void stream::tls_layer::queue(std::string_view bytes) {
  if (bytes.size() < write_queue::join_bytes || unencrypted_.size() > eager_flush_bytes || !can_encrypt()) {
    unencrypted_.append(bytes);
    if (unencrypted_.size() >= eager_flush_bytes) {
      owner_->flush();  // while the bytes are still in the cache, and so that the peer can start on them
    }
    return;
  }
  // It has to be copied anyway, so let the cipher do the copying.
  while (encrypt_batch(true)) {
  }
  while (!bytes.empty()) {
    bytes.remove_prefix(encrypt(bytes));
    owner_->flush_wire();
  }
}

bool stream::tls_layer::encrypt_batch(bool more_follows) {
  if (owner_->status_.write_closed) {
    unencrypted_ = {};
  }
  if (unencrypted_.empty() || !can_encrypt()) {
    return false;
  }
  if (records_) {
    std::array<iovec, max_sealed_pieces> room{};
    const std::span<iovec> pieces = std::span(room).first(unencrypted_.gather(room));
    unencrypted_.consume(seal(pieces, more_follows || pieces.size() < unencrypted_.piece_count()));
    return true;
  }
  for (std::size_t moved = 0; moved < batch_bytes && !unencrypted_.empty() && can_encrypt();) {
    const std::size_t taken = encrypt(unencrypted_.front().substr(0, batch_bytes - moved));
    unencrypted_.consume(taken);
    moved += taken;
  }
  return true;
}

void stream::tls_layer::queue_session_ticket() {
  if (!std::exchange(ticket_due_, false) || !can_encrypt() || !session_ || !ticket_follows(session_.get())) {
    return;
  }
  if (records_) {
    owner_->wire_.append(records_->writer.seal_handshake(make_session_ticket(session_.get())));
    session_.reset();
    return;
  }
  // Before TLS 1.3 the ticket is part of the handshake, and OpenSSL declines this call.
  if (SSL_new_session_ticket(session_.get()) == 1 && SSL_do_handshake(session_.get()) != 1) {
    fail();
  }
  release_buffers();
}

void stream::tls_layer::forgo_session_ticket() {
  ticket_due_ = false;
  if (records_) {
    session_.reset();
  }
}

bool stream::tls_layer::awaits_client_hello() const {
  return !established_ && session_ && SSL_get_state(session_.get()) == TLS_ST_BEFORE;
}

bool stream::tls_layer::has_close_notify() const {
  if (records_) {
    const std::optional<record_reader::ending> end = records_->reader.end();
    return end && end->alert == tls_alert::close_notify;
  }
  return session_ && (SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
}

void stream::tls_layer::send_close_notify() {
  if (!can_encrypt()) {
    return;
  }
  if (records_) {
    owner_->wire_.append(records_->writer.seal_alert(tls_alert::close_notify));
  } else if (SSL_shutdown(session_.get()) < 0) {
    ERR_clear_error();
  }
}

}  // namespace touchline::io
