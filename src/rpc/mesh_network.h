// Where the mesh's connections come from: TLS over TCP, or a simulation's packets.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "rpc/mesh_connection.h"

namespace touchline::io {
class loop;
}

namespace touchline::rpc {

/// Makes one link's calls, one at a time.
class mesh_dialer {
 public:
  /// A connection that is being opened, or the reason why there is none.
  using callback = std::function<void(std::shared_ptr<mesh_connection>, const std::string& failure)>;

  virtual ~mesh_dialer() = default;

  /// The call offers that identity and proves that key. `done` may run before this returns. It does not run
  /// after cancel() or destruction.
  virtual void dial(const std::string& address, std::string identity, std::string key,
                    mesh_connection::observer& listener, callback done) = 0;
  virtual void cancel() = 0;
  /// The address did not answer: the next dial takes the name's next one.
  virtual void skip_address() = 0;
};

class mesh_network {
 public:
  /// The key for the identity that a caller offers, or empty to refuse it.
  using key_lookup = std::function<std::string(std::string_view identity)>;
  /// Takes a call that has come.
  using answerer = std::function<std::shared_ptr<mesh_connection>(key_lookup, mesh_connection::observer&)>;

  virtual ~mesh_network() = default;

  virtual void listen(std::function<void(const answerer& answer)> on_call) = 0;
  virtual std::unique_ptr<mesh_dialer> make_dialer() = 0;
};

/// Outgoing connections come from the host address that it listens on. Throws if it cannot listen.
std::unique_ptr<mesh_network> make_tls_network(io::loop& owner, const std::string& listen);

}  // namespace touchline::rpc
