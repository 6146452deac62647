// Requests that one loop reads and another answers. The request and its response cross by mailbox, and the
// connection stays where it is, so this suits rare requests on any kind of connection.
//
// - A response is whole: it has no source, and nobody hears of its delivery.
// - The handler's response_handle closes within a second or so of the client's going.
// - A forwarder has only so many requests open, so a frozen handler's mailbox does not grow without end.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "http/request_copy.h"
#include "http/response_handle.h"
#include "util/mailbox.h"

namespace touchline::http {

class request_forwarder;

/// The end that answers. It must outlive the handles that it gives out.
class posted_handler {
 public:
  using handler = std::function<void(const request&, const response_handle&)>;

  posted_handler(util::scheduler& clock, util::mailbox& inbox, handler on_request);
  ~posted_handler();

  [[nodiscard]] const util::address<posted_handler>& address() const { return self_.address(); }

 private:
  friend class request_forwarder;
  class reply;
  /// The forwarder is only compared.
  using ticket = std::pair<const request_forwarder*, std::uint64_t>;

  void take(const request& asked, millis arrived_ms, ticket id, util::address<request_forwarder> back);
  void cancel(ticket id);

  util::scheduler& clock_;
  handler on_request_;
  std::vector<std::unique_ptr<reply>> replies_;
  std::vector<reply*> unused_;
  absl::flat_hash_map<ticket, reply*> open_;
  util::addressee<posted_handler> self_;
};

/// The end that has the connections.
class request_forwarder {
 public:
  request_forwarder(util::scheduler& clock, util::mailbox& inbox, util::address<posted_handler> to,
                    std::size_t max_open);

  /// Answers 503 itself if too many are open.
  void forward(const request& asked, const response_handle& reply);

 private:
  friend class posted_handler;

  /// Aborts the request if there is no response.
  void finish(std::uint64_t id, const response* whole);
  void cancel_abandoned();

  util::address<posted_handler> to_;
  std::size_t max_open_;
  std::map<std::uint64_t, response_handle> open_;  // one that has been cancelled has an empty handle
  std::uint64_t last_id_ = 0;
  util::timer sweep_;
  util::addressee<request_forwarder> self_;
};

}  // namespace touchline::http
