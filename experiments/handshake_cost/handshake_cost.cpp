// What a TLS connection costs each side, in processor time and memory, with no sockets in the way.
// Usage: handshake_cost full|resumed [CONNECTIONS]
#include <fmt/format.h>
#include <malloc.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <array>
#include <ctime>
#include <deque>
#include <filesystem>
#include <span>

#include "cluster/config/certificates.h"
#include "io/tls.h"
#include "util/files.h"

namespace {

namespace cluster = touchline::cluster;
namespace io = touchline::io;
namespace util = touchline::util;

double thread_us() {
  timespec now{};
  static_cast<void>(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
  return (static_cast<double>(now.tv_sec) * 1e6) + (static_cast<double>(now.tv_nsec) / 1e3);
}

struct side {
  template <class Work>
  void run(Work work) {
    const double before_us = thread_us();
    work();
    spent_us += thread_us() - before_us;
  }

  /// Frees the connections, and says how much memory that returned.
  std::size_t close_all() {
    const std::size_t before = mallinfo2().uordblks;
    sessions.clear();
    return before - mallinfo2().uordblks;
  }

  std::deque<io::tls_session> sessions;
  double spent_us = 0;
};

void read_all(SSL* session) {
  std::array<char, 256> discarded{};
  while (SSL_read(session, discarded.data(), discarded.size()) > 0) {
  }
}

/// A handshake, a request, a ticket and a response.
void converse(side& client, side& server) {
  SSL* calling = client.sessions.back().get();
  SSL* called = server.sessions.back().get();
  BIO* upward = BIO_new(BIO_s_mem());
  BIO* downward = BIO_new(BIO_s_mem());
  BIO_up_ref(upward);
  BIO_up_ref(downward);
  SSL_set_bio(calling, downward, upward);
  SSL_set_bio(called, upward, downward);
  client.run([&] { read_all(calling); });
  server.run([&] { read_all(called); });
  client.run([&] {
    read_all(calling);
    SSL_write(calling, "?", 1);
  });
  server.run([&] {
    read_all(called);
    SSL_new_session_ticket(called);
    SSL_do_handshake(called);
    SSL_write(called, "!", 1);
  });
  client.run([&] { read_all(calling); });
  for (SSL* each : {calling, called}) {
    SSL_free_buffers(each);  // as io::stream does
    SSL_set_bio(each, nullptr, nullptr);
  }
}

}  // namespace

int main(int count, char** values) {
  const std::span arguments(values, count);
  const bool resumed = count > 1 && std::string_view(arguments[1]) == "resumed";
  const int connections = count > 2 ? std::stoi(arguments[2]) : 2000;
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("handshake-cost-{}", getpid());
  std::filesystem::create_directory(folder);
  const cluster::certified_key authority = cluster::make_authority();
  const cluster::certified_key issued = cluster::issue_certificate(authority, {"edge"});
  util::write_file(folder / "ca", authority.certificate);
  util::write_file(folder / "certificate", issued.certificate);
  util::write_file(folder / "key", issued.key);
  const io::tls_server serving(folder / "certificate", folder / "key", nullptr);
  const io::tls_client calling(folder / "ca", "", "");
  std::filesystem::remove_all(folder);

  std::deque<io::tls_session_cache> caches(1);
  side client;
  side server;
  for (int made = 0; made < connections; ++made) {
    io::tls_session_cache& cache = resumed ? caches.back() : caches.emplace_back();
    client.run([&] { client.sessions.push_back(calling.connect("edge", cache)); });
    server.run([&] { server.sessions.push_back(serving.accept()); });
    converse(client, server);
  }
  const SSL* last = server.sessions.back().get();
  fmt::print("{}, {}\n", SSL_session_reused(last) == 1 ? "resumed" : "full", SSL_get_cipher_name(last));
  caches.clear();
  for (const auto& [name, each] : {std::pair("server", &server), std::pair("client", &client)}) {
    fmt::print("{}: {:.0f} us, {} bytes\n", name, each->spent_us / connections,
               each->close_all() / connections);
  }
}
