// However a connection's bytes are split, the reader finds the same requests in them, and no body passes the
// limit, compressed or not. The first byte of the input is the size of the pieces.
#include <fmt/format.h>

#include <vector>

#include "harness.h"
#include "http/content_coding.h"
#include "http/http_reader.h"

namespace {

namespace http = touchline::http;

constexpr std::size_t max_body_bytes = 300;

std::string describe(const http::http_message& message) {
  require(message.body.size() <= max_body_bytes);
  std::string decoded;
  require(http::decompress(message.body, max_body_bytes, decoded) || decoded.size() <= max_body_bytes);
  std::string text = fmt::format("{} {} {} {}", message.method, message.target, message.status, message.body);
  for (const http::http_field& field : message.fields) {
    require(field.value.find_first_of("\r\n") == std::string_view::npos);
    text += fmt::format("\n{}: {}", field.name, field.value);
  }
  return text;
}

template <bool IsRequest>
std::vector<std::string> messages_in(std::string_view bytes, std::size_t piece_bytes) {
  http::http_reader<IsRequest> reader;
  std::vector<std::string> found;
  std::string unread;
  for (std::size_t at = 0; at < bytes.size(); at += piece_bytes) {
    std::string_view input = unread.append(bytes.substr(at, piece_bytes));
    for (auto outcome = http::read_outcome::complete; outcome == http::read_outcome::complete;) {
      http::http_message message;
      outcome = reader.read(input, {max_body_bytes}, message);
      if (outcome == http::read_outcome::complete) {
        found.push_back(describe(message));
      } else if (outcome != http::read_outcome::incomplete) {
        return found;
      }
    }
    unread = std::string(input);
  }
  return found;
}

}  // namespace

void fuzz_one(std::string_view input) {
  if (input.size() < 2) {
    return;
  }
  const std::size_t piece_bytes = 1U + static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  require(messages_in<true>(input, piece_bytes) == messages_in<true>(input, input.size()));
  require(messages_in<false>(input, piece_bytes) == messages_in<false>(input, input.size()));
}
