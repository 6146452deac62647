#include "http/http_reader.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace touchline::http {
namespace {

/// What a reader makes of the bytes when they arrive in pieces of random sizes.
std::vector<std::string> read_in_pieces(std::string_view bytes, std::size_t largest_piece) {
  http_reader<true> reader;
  std::vector<std::string> seen;
  std::string unread;
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, *rc::gen::inRange<std::size_t>(1, largest_piece + 1));
    bytes.remove_prefix(piece.size());
    std::string_view input = unread.append(piece);
    for (read_outcome outcome = read_outcome::complete; outcome == read_outcome::complete;) {
      http_message message;
      outcome = reader.read(input, {.max_body_bytes = 1000}, message);
      if (outcome == read_outcome::complete) {
        const http_fields fields(message.fields.data(), message.fields.size());
        seen.push_back(fmt::format("{} {} {}", message.target, find_field(fields, "x"), message.body));
      } else if (outcome != read_outcome::incomplete) {
        return seen;
      }
    }
    unread = std::string(input);
  }
  return seen;
}

std::string encoded(std::size_t number, std::string_view body) {
  std::string bytes = fmt::format("PUT /{0} HTTP/1.1\r\nHost: a\r\nX: {0}\r\n", number);
  if (*rc::gen::arbitrary<bool>()) {
    return bytes + fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body);
  }
  bytes += "Transfer-Encoding: chunked\r\n\r\n";
  while (!body.empty()) {
    const std::string_view chunk = body.substr(0, *rc::gen::inRange<std::size_t>(1, 40));
    body.remove_prefix(chunk.size());
    bytes += fmt::format("{:x}\r\n{}\r\n", chunk.size(), chunk);
  }
  return bytes + (*rc::gen::arbitrary<bool>() ? "0\r\n\r\n" : "0\r\nX: a trailer\r\n\r\n");
}

RC_GTEST_PROP(HttpReader, HowBytesAreSplitChangesNothing, (const std::vector<std::string>& bodies)) {
  std::string bytes;
  std::vector<std::string> expected;
  for (const std::string& body : bodies) {
    bytes += encoded(expected.size(), body);
    expected.push_back(fmt::format("/{0} {0} {1}", expected.size(), body));
  }
  RC_ASSERT(read_in_pieces(bytes, *rc::gen::element<std::size_t>(1, 7, 500)) == expected);
}

TEST(HttpReader, AnEmptyChunkedBodyMayArriveAByteAtATime) {
  http_reader<true> reader;
  http_message message;
  std::string unread;
  read_outcome outcome = read_outcome::incomplete;
  for (const char byte :
       std::string_view("PUT / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")) {
    ASSERT_EQ(outcome, read_outcome::incomplete);
    std::string_view input = unread += byte;
    message = {};
    outcome = reader.read(input, {.max_body_bytes = 10}, message);
    unread = std::string(input);
  }
  EXPECT_EQ(outcome, read_outcome::complete);
}

RC_GTEST_PROP(HttpReader, DamageNeverHarmsTheRequestBeforeIt, (const std::string& body)) {
  std::string damaged = encoded(1, body) + encoded(2, body);
  for (int hits = *rc::gen::inRange(1, 5); hits > 0; --hits) {
    damaged[*rc::gen::inRange<std::size_t>(0, damaged.size())] = *rc::gen::arbitrary<char>();
  }
  RC_ASSERT(read_in_pieces(encoded(0, "safe") + damaged, 50).at(0) == "/0 0 safe");
}

}  // namespace
}  // namespace touchline::http
