// HTTP messages out of bytes, by Beast's parser, for connections that must cost nothing between messages.
// A message that arrives whole is parsed in place, with no allocation. Only one whose body is chunked or
// still on its way gets a parser and a buffer of its own.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "http/http_fields.h"

namespace touchline::http {

constexpr std::size_t max_head_bytes = std::size_t{16} << 10;

/// Its views point into the input, or into `storage`.
struct http_message {
  std::string_view method;
  std::string_view target;
  int status = 0;
  bool is_http_1_1 = false;
  bool keep_alive = false;
  absl::InlinedVector<http_field, 20> fields;
  std::string_view body;
  std::shared_ptr<void> storage;
};

enum class read_outcome : std::uint8_t { incomplete, complete, malformed, head_too_large, body_too_large };

struct read_rules {
  std::size_t max_body_bytes = 0;
  bool no_body = false;  // the response to a HEAD
  /// If it is set, it gives the limit in place of `max_body_bytes`.
  std::function<std::size_t(const http_message& head)> max_body_bytes_for;
};

template <bool IsRequest>
class http_reader {
 public:
  /// Removes what it has used from the front of `input`. Offer the rest again, with whatever follows it.
  read_outcome read(std::string_view& input, const read_rules& rules, http_message& into);
  /// The connection has closed, which ends a response that stated no length.
  read_outcome read_end(http_message& into);

  /// The head of the message whose body is being read, or null.
  [[nodiscard]] const http_message* unfinished() const;
  /// Removes what has come of that message's body. The message will have only the rest.
  std::string take_body();
  [[nodiscard]] std::size_t buffered_bytes() const;
  /// Of that message, whether taken or not.
  [[nodiscard]] std::size_t received_body_bytes() const;

 private:
  struct partial;

  read_outcome read_body(std::string_view& input, http_message& into);
  read_outcome hand_over(http_message& into);

  std::shared_ptr<partial> partial_;
};

extern template class http_reader<true>;
extern template class http_reader<false>;

}  // namespace touchline::http
