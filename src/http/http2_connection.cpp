#include "http/http2_connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace touchline::http {
namespace {

using util::priority;

constexpr int streams_per_turn = 8;
constexpr std::size_t read_bytes = std::size_t{16} << 10;
/// Of one connection's requests that wait, and likewise of its responses that had to be copied.
constexpr std::size_t max_held_bytes = std::size_t{256} << 10;

}  // namespace

void http2_connection::take_over(accepted_connection& from, const arrival_tracker& handshake,
                                 std::string_view input) {
  unpack(from.pack());
  session_ = std::make_unique<http2_session>(server_, *this, stream_);
  begin_serving();
  handshake_ = handshake;
  // Its first request has no longer to come than in HTTP/1.1.
  used_ms_ += server_.options.request_timeout_ms - server_.options.idle_timeout_ms;
  settle_after([&] {
    receive(input);
    handle_requests();
  });
}

void http2_connection::begin_serving() {
  handshake_ = {};
  used_ms_ = server_.owner.running_ms();
  closing_ = resetting_ = false;
  may_wait_to_leave_ = true;
}

void http2_connection::on_ready(std::uint32_t events) {
  if ((events & EPOLLIN) != 0) {
    input_seen_ms_.reset();
    if (!std::exchange(input_waits_, true)) {
      input_after_ms_ = ready_after_ms();
      input_seen_ms_ = seen_to_come_ms();
    }
  }
  const bool handles_requests = level() != priority::writes;
  settle_after([&] {
    if (resetting_) {
      return;
    }
    stream_.notice(events);
    read_frames();
    if (handles_requests) {
      handle_requests();
    }
    for (http2_stream& each : streams()) {
      if (each.wants_to_proceed()) {
        each.proceed();
      }
    }
  });
}

void http2_connection::request_turn::on_ready(std::uint32_t /*events*/) {
  owner_.settle_after([this] { owner_.handle_requests(); });
}

void http2_connection::settle_after(absl::FunctionRef<void()> work) {
  busy_ = true;
  work();
  busy_ = false;
  settle();
}

void http2_connection::read_frames() {
  std::array<char, read_bytes> buffer;  // not the loop's, which may hold a request that is being handled
  receive(stream_.read(buffer));
}

void http2_connection::receive(std::string_view input) {
  input_waits_ = stream_.has_input();
  const std::size_t known = streams().size();
  const bool alone = session_->receive(input) && !input_waits_;
  for (http2_stream& begun : streams() | std::views::reverse | std::views::take(streams().size() - known)) {
    arrival_tracker& arrival = begun.arrival();
    arrival = std::exchange(handshake_, {});
    arrival.request_began(alone ? std::nullopt : std::optional(input_after_ms_), now_ms());
    if (begun.is_get() && input_seen_ms_) {
      arrival.request_seen(*input_seen_ms_);
    }
    // Now, while the kernel's newest bytes are still this request's.
    static_cast<void>(arrival.first_bytes_ms(stream_.fd(), now_ms()));
    set_standby(false);
  }
}

void http2_connection::read_ahead() {
  input_seen_ms_.reset();
  if (!input_waits_) {
    input_after_ms_ = std::max(input_after_ms_, ready_after_ms());
  }
  stream_.notice(EPOLLIN);
  while (stream_.has_input() && !session_->fault()) {  // which the allowance of frames sees to in the end
    read_frames();
  }
  stream_.revisit();
}

http2_stream* http2_connection::next_request() const {
  std::size_t copied_bytes = 0;
  for (http2_stream& each : streams()) {
    if (each.awaits_handler()) {
      return copied_bytes <= max_held_bytes ? &each : nullptr;
    }
    copied_bytes += each.unframed().copied_bytes();
  }
  return nullptr;
}

void http2_connection::handle_requests() {
  if (next_request() == nullptr || session_->fault()) {
    return;
  }
  // A request brings earlier responses' acknowledgements, and the socket is in the cache.
  std::ranges::for_each(streams(), &http2_stream::check_delivery);
  for (int served = 0; served < streams_per_turn && next_request() != nullptr; ++served) {
    if (!handles_here(*next_request())) {
      return;
    }
    next_request()->handle(peer_);
  }
  offer_session_ticket();
  stream_.flush();
}

bool http2_connection::is_only_use(const http2_stream& which) const {
  return stream_.queued_bytes() == 0 && streams().size() == 1 && &streams().front() == &which;
}

void http2_connection::hold_as_standby(const http2_stream& held) {
  if (is_only_use(held)) {
    set_standby(true);
    stream_.forgo_session_ticket();  // its client has one from the machine that it watches
  }
}

void http2_connection::note_response(const http2_stream& on, const response& start) {
  read_promptly_ = start.read_next_promptly || (!on.is_get() && start.status == 200);
  set_standby(start.standby && is_only_use(on));
}

void http2_connection::send(const http2_stream& on, const exchange& from, std::size_t head_bytes) {
  server_.gatherer.responded();
  newest_start_ = stream_.least_wire_bytes();
  for (const http2_stream& other : streams()) {
    const bool goes_first = std::pair(other.rank(), other.id()) < std::pair(on.rank(), on.id());
    newest_start_ += goes_first ? other.unframed().size() : 0;
  }
  ++writes_;
  // A head shrinks on the wire, and the window must never wait for more bytes than will leave.
  if (!on.unframed().empty()) {
    server_.window.sending(*this, writes_, on.unframed().size(), from.traffic(), from.viewer());
  } else if (head_bytes > 0) {
    server_.window.sending(*this, writes_, head_bytes, traffic_class::other);
  }
  settle();
}

void http2_connection::cap_pace(std::optional<double> bytes_per_ms) {
  // Sound needs no cap, but must not lift that of the video which it passes.
  const auto sends = [](const http2_stream& each) { return !each.unframed().empty(); };
  if (bytes_per_ms || std::ranges::count_if(streams(), sends) <= 1) {
    accepted_connection::cap_pace(bytes_per_ms);
  }
}

std::size_t http2_connection::unframed_bytes() const {
  std::size_t total = 0;
  for (const http2_stream& each : streams()) {
    total += each.unframed().size();
  }
  return total;
}

/// What has been framed can be neither passed nor withdrawn, so a round is only what the socket will take.
std::size_t http2_connection::round_bytes() {
  constexpr std::size_t most = io::send_room::largest_batch_bytes;
  return unframed_bytes() <= io::send_room::unasked_bytes ? most : stream_.batch_of(most);
}

void http2_connection::write_frames() {
  for (bool more = true; more && stream_.queued_bytes() == 0 && !stream_.write_closed();) {
    session_->frame(round_bytes());
    more = session_->has_more();
    if (!more &&
        unframed_bytes() > 0) {  // the client's flow control holds it up, which says nothing of the link
      forgotten_writes_ = writes_;
    }
    stream_.flush();
  }
}

void http2_connection::reset() {
  resetting_ = true;
  settle();
}

void http2_connection::settle() {
  unsettled_ = true;
  if (busy_) {
    return;
  }
  if (const auto owner = std::exchange(leaving_for_, std::nullopt)) {
    leave(*owner);
    return;
  }
  busy_ = true;
  // Again if a source that was stopped has answered another stream.
  while (std::exchange(unsettled_, false) && !resetting_) {
    write_frames();
    remove_finished();
  }
  if (const auto fault = account_for_buffers() ? session_->fault() : refusal::out_of_buffers) {
    count_refusal(*fault);
    resetting_ = true;
  }
  if (is_done()) {
    close();
  } else {
    // Closing would turn the client's next WINDOW_UPDATE into a reset, which can destroy the last response.
    if (stream_.queued_bytes() == 0 && session_->over()) {
      stream_.finish_writing();
    }
    queue_turns();
  }
  busy_ = false;
}

void http2_connection::remove_finished() {
  const bool over = session_->over();
  if (!streams().empty()) {
    used_ms_ = server_.owner.running_ms();
  }
  for (auto each = streams().begin(); each != streams().end();) {
    if (over) {
      each->note_closed();
    }
    if (each->closed() && !each->unframed().empty()) {  // the window would wait for bytes that never leave
      forgotten_writes_ = writes_;
    }
    each = each->settle() ? streams().erase(each) : std::next(each);
  }
}

bool http2_connection::account_for_buffers() {
  std::size_t request_bytes = 0;
  std::size_t whole_heads_bytes = 0;  // the limits on streams and on one head bound these
  std::size_t copied_bytes = stream_.copied_bytes();
  for (const http2_stream& each : streams()) {
    request_bytes += sizeof each + each.request_bytes();
    whole_heads_bytes += each.whole_head_bytes();
    copied_bytes += each.unframed().copied_bytes();
  }
  // Streams themselves count only here, or a server whose buffers are full could hold no long poll.
  const std::size_t held_bytes = request_bytes - (streams().size() * sizeof(http2_stream)) + copied_bytes;
  return account_for(held_bytes, stream_.queued_bytes() > 0 || unframed_bytes() > 0) &&
         request_bytes - whole_heads_bytes <= max_held_bytes;
}

void http2_connection::for_each_shared(io::buffer_visitor visit) const {
  accepted_connection::for_each_shared(visit);
  if (blocked_) {
    for (const http2_stream& each : streams()) {
      each.unframed().for_each_shared(visit);
    }
  }
}

bool http2_connection::is_done() const {
  // Whole requests of a client that has left are still handled.
  return resetting_ || closing_ || (stream_.ended() && next_request() == nullptr);
}

void http2_connection::queue_turns() {
  io::poller& events = server_.owner.client_poller();
  const bool has_source_to_ask = std::ranges::any_of(streams(), &http2_stream::wants_to_proceed);
  events.set_level(*this, blocked_ || has_source_to_ask ? priority::writes : reading_level());
  if (blocked_) {
    server_.owner.mute_clients(false);
  }
  if (has_source_to_ask || stream_.has_input()) {
    stream_.revisit();
  }
  if (next_request() != nullptr && (!wait_to_leave_.pending() || can_leave())) {
    events.set_level(request_turn_, reading_level());
    events.revisit(request_turn_);
  }
}

void http2_connection::close() {
  set_standby(false);
  std::ranges::for_each(streams(), &http2_stream::check_delivery);
  // Nothing can stop the kernel from sending what a socket holds once it has been closed in good order.
  if (resetting_ || stream_.queued_bytes() > 0 || std::ranges::any_of(streams(), &http2_stream::may_expire)) {
    stream_.abort();
  }
  stream_.close();
  std::ranges::for_each(streams(), &http2_stream::note_cancelled);
  remove_finished();
  session_.reset();
  account_for(0, false);
  place_ = {};
  become_unused();
}

void http2_connection::become_unused() {
  request_turn_.unlink();
  wait_to_leave_.stop();
  server_.unused_http2.push_back(this);
}

void http2_connection::give_up_place() {
  settle_after([this] {
    std::ranges::for_each(streams(), &http2_stream::dismiss);
    say_goodbye();
  });
}

void http2_connection::say_goodbye() {
  session_->say_goodbye();
  closing_ = true;
}

void http2_connection::sweep(millis now_ms, millis running_ms) {
  if (!session_) {
    return;
  }
  session_->renew_allowance();
  settle_after([&] {
    for (http2_stream& each : streams()) {
      each.sweep(now_ms, running_ms);
    }
    if (session_->goodbye_is_due(running_ms)) {
      streams().empty() ? say_goodbye() : session_->say_goodbye();
    } else if (streams().empty() && running_ms - used_ms_ >= server_.options.idle_timeout_ms) {
      session_->announce_goodbye();
    }
  });
}

}  // namespace touchline::http
