// What a client sends must not stop a node, so a failed assertion of Beast's refuses only that message.
#define BOOST_ENABLE_ASSERT_HANDLER

#include "http/http_reader.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <functional>
#include <limits>
#include <stdexcept>
#include <string>
#include <utility>

#include "util/log.h"

void boost::assertion_failed(const char* expr, const char* /*function*/, const char* /*file*/,
                             long /*line*/) {
  throw std::logic_error(expr);
}

void boost::assertion_failed_msg(const char* expr, const char* /*msg*/, const char* function,
                                 const char* file, long line) {
  assertion_failed(expr, function, file, line);
}

namespace touchline::http {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using beast_text = boost::beast::string_view;

constexpr int http_1_1 = 11;
constexpr std::string_view empty_chunked_body = "0\r\n\r\n";

/// The path and query of a target in absolute form (RFC 9112, 3.2.2). Any other stays as it is.
std::string_view without_origin(std::string_view target) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (same_ignoring_case(target.substr(0, scheme.size()), scheme)) {
      return target.substr(std::min(target.find_first_of("/?", scheme.size()), target.size()));
    }
  }
  return target;
}

/// Beast's parser, with what it finds put into an http_message.
template <bool IsRequest>
class message_parser final : public http::basic_parser<IsRequest> {
 public:
  message_parser(const read_rules& rules, http_message& into) : message_(into) {
    this->header_limit(max_head_bytes);
    this->body_limit(rules.max_body_bytes);
    this->skip(rules.no_body);
  }

  /// Parses as far as the end of the head, or of one piece of the body.
  error_code feed(std::string_view& input) {
    // Beast 1.81 asserts that it is given this much of an empty body, though less may have arrived.
    if (in_body_ && this->chunked() && !in_chunks_ && input.starts_with('0') &&
        input.size() < empty_chunked_body.size()) {
      return http::error::need_more;
    }
    input_ = input;
    error_code error;
    try {
      input.remove_prefix(this->put({input.data(), input.size()}, error));
    } catch (const std::logic_error& failure) {
      log::error("the HTTP parser failed an assertion", {{"cause", failure.what()}});
      return http::error::bad_value;
    }
    return error;
  }

  [[nodiscard]] const std::string& body() const { return body_; }
  std::string take_body() { return std::exchange(body_, {}); }
  [[nodiscard]] std::size_t received_body_bytes() const { return received_body_bytes_; }

 private:
  void on_request_impl(http::verb /*verb*/, beast_text method, beast_text target, int version,
                       error_code& /*error*/) override {
    message_.method = method;
    message_.target = without_origin(target);
    version_ = version;
  }

  void on_response_impl(int status, beast_text /*reason*/, int version, error_code& /*error*/) override {
    message_.status = status;
    version_ = version;
  }

  void on_field_impl(http::field known, beast_text name, beast_text value, error_code& error) override {
    if (in_body_) {
      return;  // a trailer
    }
    // Beast passes a value that was folded over several lines in a buffer of its own, which does not last.
    const std::less<> before;
    if (!value.empty() && (before(value.data(), input_.data()) || before(&input_.back(), value.data()))) {
      error = http::error::bad_obs_fold;
    }
    // Beast accepts "gzip, chunked", and would pass on the compressed bytes as the body.
    if (known == http::field::transfer_encoding && !same_ignoring_case(value, "chunked")) {
      error = http::error::bad_transfer_encoding;
    }
    hosts_ += known == http::field::host ? 1 : 0;
    message_.fields.push_back({name, value});
  }

  void on_header_impl(error_code& error) override {
    in_body_ = true;
    message_.is_http_1_1 = version_ >= http_1_1;
    message_.keep_alive = message_.is_http_1_1 && this->keep_alive();
    if (IsRequest && (hosts_ > 1 || (hosts_ == 0 && message_.is_http_1_1))) {  // RFC 9112, 3.2
      error = http::error::bad_field;
    }
  }

  void on_body_init_impl(const boost::optional<std::uint64_t>& length, error_code& /*error*/) override {
    if constexpr (!IsRequest) {  // a client's word is not worth memory
      body_.reserve(length.value_or(0));
    }
  }

  std::size_t on_body_impl(beast_text bytes, error_code& /*error*/) override {
    body_ += std::string_view(bytes);
    received_body_bytes_ += bytes.size();
    return bytes.size();
  }

  std::size_t on_chunk_body_impl(std::uint64_t /*left*/, beast_text bytes, error_code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_chunk_header_impl(std::uint64_t /*size*/, beast_text /*extensions*/,
                            error_code& /*error*/) override {
    in_chunks_ = true;
  }
  void on_finish_impl(error_code& /*error*/) override {}

  http_message& message_;
  std::string_view input_;
  std::string body_;
  std::size_t received_body_bytes_ = 0;
  int version_ = 0;
  int hosts_ = 0;
  bool in_body_ = false;
  bool in_chunks_ = false;
};

read_outcome outcome_of(const error_code& error) {
  if (error == http::error::need_more) {
    return read_outcome::incomplete;
  }
  if (error == http::error::header_limit) {
    return read_outcome::head_too_large;
  }
  return error == http::error::body_limit ? read_outcome::body_too_large : read_outcome::malformed;
}

}  // namespace

template <bool IsRequest>
struct http_reader<IsRequest>::partial {
  partial(std::string_view head_bytes, const read_rules& rules) : head(head_bytes), parser(rules, message) {
    std::string_view input = head;
    parser.feed(input);
  }

  std::string head;
  http_message message;
  message_parser<IsRequest> parser;
};

template <bool IsRequest>
read_outcome http_reader<IsRequest>::read(std::string_view& input, const read_rules& rules,
                                          http_message& into) {
  if (partial_) {
    return read_body(input, into);
  }
  while (input.starts_with("\r\n")) {
    input.remove_prefix(2);
  }
  if (input.empty() || input == "\r") {
    return read_outcome::incomplete;
  }
  message_parser<IsRequest> parser({std::numeric_limits<std::size_t>::max(), rules.no_body}, into);
  std::string_view rest = input.substr(0, max_head_bytes);
  const std::size_t offered = rest.size();
  if (const error_code error = parser.feed(rest)) {
    const read_outcome outcome = outcome_of(error);
    return outcome == read_outcome::incomplete && offered == max_head_bytes ? read_outcome::head_too_large
                                                                            : outcome;
  }
  const std::string_view head = input.substr(0, offered - rest.size());
  input.remove_prefix(head.size());
  if (parser.is_done()) {
    return read_outcome::complete;
  }
  const auto length = parser.content_length();
  const std::size_t max_body_bytes =
      rules.max_body_bytes_for ? rules.max_body_bytes_for(into) : rules.max_body_bytes;
  if (length && *length > max_body_bytes) {
    return read_outcome::body_too_large;
  }
  if (length && *length <= input.size()) {
    into.body = input.substr(0, *length);
    input.remove_prefix(*length);
    return read_outcome::complete;
  }
  partial_ = std::make_shared<partial>(head, read_rules{max_body_bytes, rules.no_body});
  return read_body(input, into);
}

template <bool IsRequest>
read_outcome http_reader<IsRequest>::read_body(std::string_view& input, http_message& into) {
  while (!partial_->parser.is_done()) {
    if (input.empty()) {
      return read_outcome::incomplete;
    }
    if (const error_code error = partial_->parser.feed(input)) {
      const read_outcome outcome = outcome_of(error);
      // What is left over is a chunk's header or the trailers.
      return outcome == read_outcome::incomplete && input.size() >= max_head_bytes
                 ? read_outcome::head_too_large
                 : outcome;
    }
  }
  return hand_over(into);
}

template <bool IsRequest>
read_outcome http_reader<IsRequest>::read_end(http_message& into) {
  error_code error;
  if (partial_) {
    partial_->parser.put_eof(error);
  }
  return partial_ && !error ? hand_over(into) : read_outcome::incomplete;
}

template <bool IsRequest>
read_outcome http_reader<IsRequest>::hand_over(http_message& into) {
  into = partial_->message;
  into.body = partial_->parser.body();
  into.storage = std::move(partial_);
  return read_outcome::complete;
}

template <bool IsRequest>
const http_message* http_reader<IsRequest>::unfinished() const {
  return partial_ ? &partial_->message : nullptr;
}

template <bool IsRequest>
std::size_t http_reader<IsRequest>::buffered_bytes() const {
  return partial_ ? partial_->head.size() + partial_->parser.body().size() : 0;
}

template <bool IsRequest>
std::string http_reader<IsRequest>::take_body() {
  return partial_ ? partial_->parser.take_body() : "";
}

template <bool IsRequest>
std::size_t http_reader<IsRequest>::received_body_bytes() const {
  return partial_ ? partial_->parser.received_body_bytes() : 0;
}

template class http_reader<true>;
template class http_reader<false>;

}  // namespace touchline::http
