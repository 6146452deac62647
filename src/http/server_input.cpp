// How a server_connection turns its input into calls of the handlers.
#include <algorithm>

#include "http/http2_connection.h"
#include "http/request_head.h"
#include "http/server_connection.h"

namespace touchline::http {
namespace {

constexpr int requests_per_turn = 8;

refusal refusal_for(read_outcome outcome) {
  if (outcome == read_outcome::head_too_large) {
    return refusal::head_too_large;
  }
  return outcome == read_outcome::body_too_large ? refusal::body_too_large : refusal::malformed;
}

}  // namespace

void server_connection::read_requests() {
  const std::span<char> buffer = server_.owner.read_buffer();
  std::string_view input;
  if (can_read() && !moved_here_) {
    if (stream_.awaits_client_hello()) {
      arrival_.client_hello_read(stream_.fd());
    }
    if (phase_ != phase::receiving) {
      arrival_.before_read(stream_.fd(), input_after_ms_, now_ms());
    }
    input = stream_.read(buffer.first(std::min(buffer.size(), max_input_bytes() - input_.size())));
  }
  if (stream_.speaks_http2()) {
    hand_over_to_http2(input);
    return;
  }
  if (stream_.ended() && stream_.fall_back_to_plain_text()) {
    refuse(refusal::not_tls);
    return;
  }
  input_is_partial_ &= input.empty();
  std::string joined = std::exchange(input_, {});
  if (!joined.empty()) {
    input = joined.append(input);
  }
  for (int served = 0; served < requests_per_turn && read_next(input); ++served) {
  }
  if (phase_ == phase::closing || input.empty()) {
    return;
  }
  if (phase_ != phase::receiving) {
    arrival_.input_left_over(input.size(), input_after_ms_);
  }
  input_ = input.size() == joined.size() ? std::move(joined) : std::string(input);
}

void server_connection::hand_over_to_http2(std::string_view input) {
  phase_ = phase::unused;
  server_.unused.push_back(this);
  http2_connection::unused_of(server_).take_over(*this, arrival_, input);
}

/// True if it reached the end of a request.
bool server_connection::read_next(std::string_view& input) {
  if (!input.empty() && phase_ == phase::held && standby_hook::is_linked()) {
    current().respond({.status = 204, .headers = no_store});
  }
  if (input.empty() || (phase_ != phase::idle && phase_ != phase::receiving) || stream_.queued_bytes() > 0) {
    return false;
  }
  http_message message;
  const std::string_view offered = input;
  read_rules rules{server_.options.max_body_bytes};
  if (server_.body_limit) {
    rules.max_body_bytes_for = [this](const http_message& head) { return max_body_bytes_for(head); };
  }
  const read_outcome outcome = reader_.read(input, rules, message);
  const bool whole = outcome == read_outcome::complete;
  input_is_partial_ = outcome == read_outcome::incomplete;
  if (!whole && !input_is_partial_) {
    refuse(refusal_for(outcome), &message);
    return false;
  }
  if (phase_ == phase::receiving) {
    arrival_.bytes_read(now_ms());
  } else if (const http_message* head = whole ? &message : reader_.unfinished()) {
    // A request brings the last response's acknowledgement, and the socket is in the cache.
    check_deliveries();
    if (!std::exchange(moved_here_, false)) {
      date_request(*head, whole, whole && !input.empty());
      if (leave_for_owner(*head, offered)) {
        input = {};
        return false;
      }
    }
    begin_request(*head, whole);
  }
  arrival_.input_used(offered.size() - input.size());
  if (whole) {
    arrival_.input_left_over(input.size(), input_after_ms_);
  }
  if (whole && (phase_ == phase::receiving || phase_ == phase::held)) {
    complete_request(message);
  } else if (const auto sink = sink_; sink && coding_ == content_coding::identity) {
    if (const std::string piece = reader_.take_body(); !piece.empty()) {
      guarded([&] { sink->on_data(piece); });
    }
  }
  return whole;
}

void server_connection::date_request(const http_message& head, bool whole, bool more_follows) {
  arrival_.request_began(more_follows ? std::optional(input_after_ms_) : std::nullopt, now_ms());
  if (whole && input_seen_ms_ && method_named(head.method) == method::get) {
    arrival_.request_seen(*input_seen_ms_);
  }
}

void server_connection::begin_request(const http_message& head, bool whole) {
  exchanges_.push_back(server_.exchanges.take());
  set_standby(false);
  phase_ = whole ? phase::held : phase::receiving;
  is_get_ = method_named(head.method) == method::get;
  coding_ = content_coding::identity;
  style_ = {.cors = allows_any_origin(head),
            .head_only = head.method == "HEAD",
            .keep_alive = head.keep_alive,
            .chunks = head.is_http_1_1};
  current().open(*this, style_.head_only);
  if (is_preflight(head)) {
    current().respond(preflight_response());
  } else if (!whole || !head.body.empty()) {
    screen_body(head);
  }
}

void server_connection::screen_body(const http_message& head) {
  const request bodiless = request_from(head, {});
  const bool wants_continue =
      head.is_http_1_1 && same_ignoring_case(bodiless.header("Expect"), "100-continue");
  const phase before = phase_;
  coding_ = coding_of(head);
  if (coding_ == content_coding::unsupported) {
    refuse(refusal::unsupported_encoding, &head);
    return;
  }
  if (phase_ == phase::receiving) {
    static_cast<void>(
        current().arrived_ms());  // now, while the kernel's newest bytes are the request's first
  }
  std::shared_ptr<body_sink> sink;
  if (server_.on_head) {
    guarded([&] { sink = server_.on_head(bodiless, current().handle()); });
  }
  if (phase_ != before) {
    return;
  }
  sink_ = std::move(sink);
  is_uploader_ = true;
  if (sink_ && bodiless.header("Prefer") == "processing") {
    sink_->report_progress = [this, reply = current().handle()] {
      if (reply.open() && phase_ == phase::receiving) {
        stream_.write({std::string_view("HTTP/1.1 102 Processing\r\n\r\n")});
      }
    };
  }
  if (phase_ == phase::receiving && wants_continue) {
    stream_.write({std::string_view("HTTP/1.1 100 Continue\r\n\r\n")});
  }
}

void server_connection::report_refusal(refusal reason, const http_message& head) const {
  if (server_.on_refusal && !head.method.empty()) {
    server_.on_refusal(request_from(head, {}), status_of(reason),
                       detail_of(reason, max_body_bytes_for(head)));
  }
}

void server_connection::complete_request(const http_message& message) {
  phase_ = phase::held;
  std::string_view body = message.body;
  std::string decoded;
  if (coding_ != content_coding::identity && !body.empty()) {
    if (const auto reason = decompress(body, server_.options.max_body_bytes, decoded)) {
      refuse(*reason, &message);
      return;
    }
    body = decoded;
  }
  guarded([&] {
    const auto sink = std::exchange(sink_, nullptr);
    if (!sink) {
      server_.on_request(request_from(message, body, peer_), current().handle());
      return;
    }
    if (!body.empty()) {
      sink->on_data(body);
    }
    if (phase_ == phase::held) {
      sink->on_end();
    }
  });
  if (is_get_ && phase_ == phase::held) {
    offer_session_ticket();  // now, so that the burst need not pay for it
    stream_.flush();
  }
}

std::size_t server_connection::max_body_bytes_for(const http_message& head) const {
  const bool may_differ = server_.body_limit && coding_of(head) == content_coding::identity;
  return (may_differ ? server_.body_limit(request_from(head, {})) : std::nullopt)
      .value_or(server_.options.max_body_bytes);
}

std::size_t server_connection::max_input_bytes() const {
  // Only a client whose body was accepted may have another body's worth read ahead.
  const std::size_t max_body_bytes = server_.options.max_body_bytes;
  return max_head_bytes + (is_uploader_ ? max_body_bytes : std::min(max_body_bytes, max_head_bytes));
}

bool server_connection::can_read() const {
  // Reading goes on while a request is held. It notices a client that has gone, and it saves the requests of
  // an encoder that sends several and closes: its kernel discards what is unsent once our first response
  // arrives.
  return stream_.has_input() && input_.size() < max_input_bytes();
}

}  // namespace touchline::http
