#include "http/http_client.h"

#include <absl/container/flat_hash_map.h>

#include <list>
#include <vector>

#include "io/tls.h"

namespace touchline::http {
namespace {

/// Well under any server's idle limit, so that a request never meets a connection as it is being closed.
constexpr millis max_idle_ms = 4000;
constexpr millis client_sweep_ms = 1000;

}  // namespace

class http_client::pool {
 public:
  pool(io::loop& owner, http_client_options options)
      : loop_(owner), options_(std::move(options)), sweeper_(owner) {
    if (!options_.tls_sessions) {
      options_.tls_sessions = make_tls_session_cache();
    }
  }

  void send(std::string_view origin, const client_request& request, http_connection::callback done,
            http_connection::callback on_piece) {
    const auto connection = take(origin);
    connection->send(
        request,
        [this, connection, origin = std::string(origin),
         done = std::move(done)](const client_response& response) {
          give_back(origin, connection);
          done(response);
        },
        std::move(on_piece));
  }

 private:
  using handle = std::list<http_connection>::iterator;

  struct idle_connection {
    handle connection;
    millis since_ms = 0;
  };

  handle take(std::string_view origin) {
    std::vector<idle_connection>& idle = idle_[std::string(origin)];
    if (idle.empty()) {
      return connections_.emplace(connections_.end(), loop_, origin, options_);
    }
    const idle_connection newest = idle.back();
    idle.pop_back();
    if (loop_.now_ms() - newest.since_ms > max_idle_ms + client_sweep_ms) {
      newest.connection->close();  // the loop has not been running
    }
    return newest.connection;
  }

  void give_back(const std::string& origin, handle connection) {
    idle_[origin].push_back({connection, loop_.now_ms()});
    if (!sweeper_.pending()) {
      sweeper_.every(client_sweep_ms, [this] { close_idle(); });
    }
  }

  void close_idle() {
    const millis oldest_kept_ms = loop_.now_ms() - max_idle_ms;
    for (auto& [origin, idle] : idle_) {
      auto kept = idle.begin();
      for (; kept != idle.end() && kept->since_ms < oldest_kept_ms; ++kept) {
        connections_.erase(kept->connection);
      }
      idle.erase(idle.begin(), kept);
    }
    absl::erase_if(idle_, [](const auto& entry) { return entry.second.empty(); });
    if (idle_.empty()) {
      sweeper_.stop();
    }
  }

  io::loop& loop_;
  http_client_options options_;
  std::list<http_connection> connections_;
  absl::flat_hash_map<std::string, std::vector<idle_connection>> idle_;  // by origin, oldest first
  util::timer sweeper_;
};

http_client::http_client(io::loop& owner, http_client_options options)
    : pool_(std::make_unique<pool>(owner, std::move(options))) {}

http_client::~http_client() = default;

void http_client::send(std::string_view origin, const client_request& request, http_connection::callback done,
                       http_connection::callback on_piece) {
  pool_->send(origin, request, std::move(done), std::move(on_piece));
}

std::shared_ptr<io::tls_client> make_tls_client(const std::string& ca_file,
                                                const std::string& certificate_file,
                                                const std::string& key_file) {
  return std::make_shared<io::tls_client>(ca_file, certificate_file, key_file);
}

std::shared_ptr<io::tls_session_cache> make_tls_session_cache() {
  return std::make_shared<io::tls_session_cache>();
}

}  // namespace touchline::http
