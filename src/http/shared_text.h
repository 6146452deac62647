// Text that many responses carry, and that is compressed once for all of them. A response may be made of
// several such pieces, some of them its own: each is a run of whole deflate blocks, so they join into one
// gzip member.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "http/messages.h"
#include "http/response_handle.h"

namespace touchline::http {

/// By its Accept-Encoding.
bool accepts_gzip(const request& asked);

class shared_text {
 public:
  explicit shared_text(std::string text) : plain_(share(std::move(text))) {}

  /// Sends `head` with the pieces for its body.
  static void send(std::span<shared_text* const> pieces, const response_handle& reply, response head,
                   bool gzip);
  void send(const response_handle& reply, response head, bool gzip);

  static std::string gzip_of(std::span<shared_text* const> pieces);

 private:
  void compress();

  shared_bytes plain_;
  std::string deflated_;  // empty until it is first wanted
  std::uint32_t crc_ = 0;
};

}  // namespace touchline::http
