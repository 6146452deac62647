// One non-blocking TCP connection, plain or TLS, for the HTTP server, the HTTP client and the mesh alike.
//
// - Writes never fail and never block: what the socket cannot take is queued, and the owner bounds the queue.
// - A failed write does not end reading, so what the peer sent before it went is still delivered.
// - A read that comes back short has drained the socket, so a request costs one system call.
// - It never calls its owner, and holds no buffer while there is nothing to send.
#pragma once

#include <initializer_list>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "io/poller.h"
#include "io/send_room.h"
#include "io/tls.h"
#include "io/write_queue.h"

namespace touchline::io {

/// A place in a stream's output.
struct output_mark {
  static constexpr std::uint64_t unknown = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t data_bytes = unknown;  // as they were written
  /// As TCP counts them. Under TLS that is unknown until the data has been encrypted.
  std::uint64_t wire_bytes = unknown;
};

class stream {
 public:
  class detached;

  /// `owner` is told of the socket's events, and must pass them to notice().
  stream(poller& events, watcher& owner);
  stream(const stream&) = delete;
  stream& operator=(const stream&) = delete;
  ~stream();

  /// The socket may still be connecting. A null `session` means plain TCP. Writes wait for the first event.
  void open(unique_fd socket, tls_session session);
  /// Gives up the connection, whose handshake is over, and is then closed.
  detached detach();
  /// Events that came in between are reported again.
  void attach(detached connection);
  /// Drops what is queued.
  void close();
  void notice(std::uint32_t events);
  /// Asks for the owner to be called again, after the others that wait.
  void revisit() { events_.revisit(owner_); }

  /// Empty if nothing has arrived, or the input has ended.
  std::string_view read(std::span<char> buffer);

  /// Sends the pieces with one system call, and one more for each that has a memory file.
  void write(std::span<const write_piece> pieces);
  void write(std::initializer_list<write_piece> pieces) { write(std::span(pieces.begin(), pieces.end())); }
  /// Queues, for a later flush(). A large amount may start to leave at once.
  void queue(std::string_view bytes);
  /// The same, but nothing leaves or is encrypted yet.
  void hold(const write_piece& piece);
  void flush();
  /// How many of so many bytes are worth preparing for the socket now.
  [[nodiscard]] std::size_t batch_of(std::size_t bytes) { return status_.room.batch_of(fd(), bytes); }
  /// Tells the peer that nothing more follows. Call it once the queue is empty.
  void finish_writing();
  /// Ends both directions and drops what is queued. The peer gets a reset at close().
  void abort();

  /// For a TLS server: queues the connection's one session ticket, if it has not been sent.
  void queue_session_ticket();
  /// For a TLS server: none will be sent from now on.
  void forgo_session_ticket();
  /// For a TLS server: the client's first message has not been read yet.
  [[nodiscard]] bool awaits_client_hello() const;
  /// For a TLS server: the handshake is over, and has chosen HTTP/2.
  [[nodiscard]] bool speaks_http2() const { return status_.http2; }
  /// For such a server: the name that the client asked for in the handshake, if any.
  [[nodiscard]] std::string_view server_name() const;
  /// For a TLS server: if the input ended because the client does not speak TLS, carries on in plain text.
  bool fall_back_to_plain_text();

  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] bool is_open() const { return static_cast<bool>(socket_); }
  [[nodiscard]] bool connected() const { return status_.connected; }
  /// Whether read() is worth calling.
  [[nodiscard]] bool has_input() const { return !status_.ended && (status_.readable || status_.tls_unread); }
  /// All input has been read, and there will be no more.
  [[nodiscard]] bool ended() const { return status_.ended; }
  /// The peer itself ended the input. Over TLS only close_notify shows that, since anyone can end the TCP.
  [[nodiscard]] bool ended_by_peer() const;
  /// The peer has closed its end, though what it sent before may still be unread.
  [[nodiscard]] bool hung_up() const { return status_.hung_up; }
  /// The peer no longer reads either, or abort() was called. Of a peer that has closed, only a write shows
  /// that.
  [[nodiscard]] bool was_reset() const { return status_.reset; }
  /// Nothing more can be sent.
  [[nodiscard]] bool write_closed() const { return status_.write_closed; }
  /// Why it ended, or empty if the peer simply closed.
  [[nodiscard]] std::string failure() const;
  [[nodiscard]] std::size_t queued_bytes() const;
  /// The memory that the queue holds, apart from shared buffers and one batch of their ciphertext.
  [[nodiscard]] std::size_t copied_bytes() const;
  void for_each_shared(buffer_visitor visit) const;

  /// The end of all that has been written. It stays unknown if some of that may have been dropped.
  [[nodiscard]] output_mark mark() const;
  /// Fills in the mark's `wire_bytes` if it can. Call it after each notice(), since it errs late by whatever
  /// has been encrypted beyond the mark.
  void locate(output_mark& place) const;
  /// Those that the socket has taken, and those that are ready for it.
  [[nodiscard]] std::uint64_t wire_bytes() const { return status_.sent_bytes + wire_.size(); }
  /// The same with what has yet to be encrypted, which will only grow.
  [[nodiscard]] std::uint64_t least_wire_bytes() const { return status_.sent_bytes + queued_bytes(); }
  /// So many of them are known to have reached the peer's host. Costs a system call.
  [[nodiscard]] std::uint64_t acknowledged_bytes() const;

 private:
  class tls_layer;

  struct status {
    std::uint64_t sent_bytes = 0;
    send_room room;
    int error = 0;  // errno
    bool connected = false;
    bool readable = false;
    bool writable = false;
    bool tls_unread = false;  // the TLS layer may hold input that the socket no longer does
    bool hung_up = false;     // the end of the input is in the socket, so a short read has not drained it
    bool reset = false;
    bool ended = false;
    bool write_closed = false;
    bool fin_sent = false;
    bool http2 = false;
  };

  void watch();
  std::size_t receive(std::span<char> buffer);
  /// These three return how many bytes the socket took.
  std::size_t transmit(std::span<iovec> pieces, int flags);
  std::size_t transmit_front();
  std::size_t note_sent(ssize_t sent);
  void flush_wire();
  void note_error();

  poller& events_;
  watcher& owner_;
  unique_fd socket_;
  status status_;
  write_queue wire_;
  std::unique_ptr<tls_layer> tls_;
};

/// A connection between two streams, with its TLS keys and its queues. It may pass to another thread.
class stream::detached {
 public:
  detached(detached&& other) noexcept;
  detached& operator=(detached&& other) noexcept;
  ~detached();

 private:
  friend class stream;

  detached();

  unique_fd socket_;
  status status_;
  write_queue wire_;
  std::unique_ptr<tls_layer> tls_;
};

}  // namespace touchline::io
