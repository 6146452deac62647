// How writes that have no number are ordered. One may wait in a proxy for any time, so only its writer can
// say what it follows: `?after=VERSION`, with the map's epoch or the match's version.
//
// - Whatever is written records its version, even if its value stays the same.
// - A write changes nothing that has been written since the version that it follows. It gets 409 instead.
// - One that names no version follows nothing. In place of that 409 it gets a 307 to the same request after
//   the present version, which a client that has given up never sends.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "http/messages.h"
#include "http/response_handle.h"

namespace touchline::origin {

class write_order {
 public:
  explicit write_order(const http::request& request);

  /// False, having answered 400, if `after` is no number.
  [[nodiscard]] bool check(const http::response_handle& reply) const;
  [[nodiscard]] std::optional<std::uint64_t> after() const { return after_; }
  void redirect(const http::response_handle& reply, std::uint64_t version) const;

 private:
  bool stated_ = false;
  std::optional<std::uint64_t> after_;
  std::string location_;  // all but the version
};

}  // namespace touchline::origin
