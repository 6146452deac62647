// Threads that answer clients' hellos, which is most of the work of a TLS handshake. The loop then spends
// about a third as long on each, and a crowd's handshakes use more than one core.
//
// A session is lent whole, with the bytes that it is to read, and nothing else touches it until it is back.
// Only a few can wait. While those do, the loop answers further hellos itself, whenever handshakes have their
// turn.
#pragma once

#include <functional>
#include <string>

#include "io/loop.h"
#include "io/tls.h"

namespace touchline::io {

struct lent_session {
  tls_session session;
  std::string input;        // afterwards, what it has not read
  std::string output;       // for the client
  unsigned long error = 0;  // OpenSSL's, if it has failed
  bool failed = false;
};

class hello_workers {
 public:
  hello_workers(loop& owner, std::size_t threads);

  /// Makes of() find these for the server's session, which must not be used once they have gone.
  void attach(SSL* session);
  /// Null if it has none.
  static hello_workers* of(const SSL* session);

  [[nodiscard]] bool have_room() const { return lent_ < max_lent_; }
  /// `done` runs on the loop. The session comes back with other BIOs.
  void answer(lent_session lent, std::function<void(lent_session&)> done);

 private:
  std::size_t max_lent_;
  std::size_t lent_ = 0;
  workers threads_;
};

}  // namespace touchline::io
