// How a handler responds to a request, at once or later.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "http/messages.h"

namespace touchline::http {

using response_observer = std::function<void(const response&)>;

/// What stands behind a response_handle: an exchange of the server, or a simulated client. Each function is
/// that of the handle, and is called only while serves() is true of the handle's serial number.
class responder {
 public:
  virtual ~responder() = default;

  [[nodiscard]] virtual bool serves(std::uint64_t serial) const = 0;
  [[nodiscard]] virtual millis now_ms() const = 0;
  [[nodiscard]] virtual millis arrived_ms() = 0;
  [[nodiscard]] virtual millis completed_ms() = 0;
  [[nodiscard]] virtual millis hello_unread_ms() const { return 0; }
  [[nodiscard]] virtual bool pipelined() const { return false; }
  [[nodiscard]] virtual bool client_gone() const = 0;
  [[nodiscard]] virtual bool client_seen_to_go() const { return client_gone(); }
  [[nodiscard]] virtual millis probe_client() = 0;
  virtual void hold_as_standby() {}
  virtual void hold_as_long_poll() {}
  virtual void prefetch() const {}
  virtual void observe(const response_observer& /*observer*/) {}
  virtual void respond(const response& whole) = 0;
  virtual void abort() = 0;
};

/// A cheap, copyable handle on one request and its response. It must not outlive its server.
/// Once the response has been given, or the client has gone, calls that would send do nothing.
class response_handle {
 public:
  /// One that is not open.
  response_handle() = default;
  response_handle(responder& target, std::uint64_t serial) : responder_(&target), serial_(serial) {}

  /// Whether a response would still be sent.
  [[nodiscard]] bool open() const;
  /// Brings the connection into the processor's cache, for a response that is about to be sent.
  void prefetch() const;

  /// When the request began to reach this host, on the scheduler's now_ms(). Time in the accept queue, in a
  /// frozen or starved process's socket and in a delayed TLS handshake all counts, and the wall clock plays
  /// no part. The first call may cost a system call: make it in the handler. It is 0 if not open.
  [[nodiscard]] millis arrived_ms() const;
  /// When the request's last bytes so far reached this host. Where requests were sent without waiting for
  /// responses, this errs late and arrived_ms() errs early.
  [[nodiscard]] millis completed_ms() const;
  /// The time since arrived_ms(), or 0 if not open.
  [[nodiscard]] millis age_ms() const;
  /// The part of that for which the server alone is to blame: since the request's last bytes came. It is 0
  /// for a request that had to wait for an earlier one on its connection.
  [[nodiscard]] millis unread_ms() const;
  /// For the first request on a TLS connection: how long the client's hello lay unread before that.
  [[nodiscard]] millis hello_unread_ms() const;
  /// The client has closed or reset the connection, whether or not this process has read that far. An encoder
  /// that does not wait for responses has gone too, and its upload is still good. Costs a system call.
  [[nodiscard]] bool client_gone() const;
  /// The same, as of the loop's last look at its sockets, and with no system call.
  [[nodiscard]] bool client_seen_to_go() const;
  /// For a write that must not outlive its client. A kernel that has had to send a request again holds back
  /// its FIN until the request is acknowledged, so a client can have gone long ago and not look it. This
  /// acknowledges at once, and returns the time, on now_ms(), by which client_gone() will know: a round trip
  /// from now, and at most 400 ms. It is 0 if not open.
  [[nodiscard]] millis probe_client() const;
  /// Closes the connection if its client closed it too while the request lay unread, and says whether it did.
  /// Working on such requests is what keeps an overloaded server from catching up.
  [[nodiscard]] bool drop_if_abandoned() const;
  /// While this request is held, the server may answer it 204 and give its place to another caller.
  void hold_as_standby() const;
  /// Others like it will follow, and none is in a hurry to be read: see read_gatherer.h.
  void hold_as_long_poll() const;

  /// The observer sees the response as it is given, if it ever is.
  void observe(const response_observer& observer) const;
  /// A status of 400 or more gets `no-store`, unless the headers have a Cache-Control.
  void respond(const response& whole) const;
  void json(int status, std::string_view body, std::string_view headers = {}) const;
  /// RFC 9457. `detail` names the cause and the mend. `expected`, if given, becomes a member of that name.
  void problem(int status, std::string_view detail, std::string_view headers = {},
               std::optional<std::uint64_t> expected = std::nullopt) const;
  /// The same, with the members of a JSON object added.
  void problem_with(int status, std::string_view detail, const nlohmann::ordered_json& members,
                    std::string_view headers = {}) const;

  /// Resets the connection.
  void abort() const;

  bool operator==(const response_handle&) const = default;

 private:
  responder* responder_ = nullptr;
  std::uint64_t serial_ = 0;
};

}  // namespace touchline::http
