// Logs a sample of the requests that an edge answers. No line holds a credential.
#pragma once

#include "auth/credentials.h"
#include "http/response_handle.h"
#include "util/scheduler.h"

namespace touchline::edge {

/// With `*` for each part that is long enough to be a token, wherever a client has put it.
std::string loggable_path(std::string_view path);

class access_log {
 public:
  /// With 0 it logs nothing.
  access_log(util::scheduler& clock, const auth::credentials& signer, std::uint32_t one_in)
      : clock_(clock), signer_(signer), one_in_(one_in) {}

  /// For every request, before it is handled.
  void sample(const http::request& request, const http::response_handle& reply) {
    if (one_in_ != 0 && ++requests_ % one_in_ == 0) {
      follow(request, reply);
    }
  }

 private:
  void follow(const http::request& request, const http::response_handle& reply) const;

  util::scheduler& clock_;
  const auth::credentials& signer_;
  std::uint32_t one_in_;
  std::uint64_t requests_ = 0;
};

}  // namespace touchline::edge
