// How a connection moves to another server of its group (server_group.h), in each version of HTTP.
#include <sys/epoll.h>

#include <algorithm>

#include "http/http2_connection.h"
#include "http/server_connection.h"

namespace touchline::http {
namespace {

/// A browser asks for a page's logos and its first playlist together. If that playlist were handled away from
/// its owner, a later request would always be open beside it, and the connection could never move.
constexpr millis max_handoff_wait_ms = 100;

}  // namespace

accepted_connection::parcel accepted_connection::pack() {
  set_standby(false);
  accepted_connection::cap_pace(std::nullopt);  // the next server does not know of it
  account_for(0, false);
  return {stream_.detach(), std::move(place_), peer_, input_after_ms_, input_seen_ms_, read_promptly_};
}

void accepted_connection::unpack(parcel moved) {
  stream_.attach(std::move(moved.stream));
  place_ = std::move(moved.place);
  peer_ = moved.peer;
  input_after_ms_ = moved.input_after_ms;
  input_seen_ms_ = moved.input_seen_ms;
  read_promptly_ = moved.read_promptly;
  forgotten_writes_ = writes_;
}

bool server_connection::leave_for_owner(const http_message& head, std::string_view unparsed) {
  const auto owner = server_.group->size() > 1 ? server_.group->owner_of(head.target) : std::nullopt;
  if (!owner || *owner == server_.index) {
    return false;
  }
  if (!exchanges_.empty()) {
    server_group::count_served_in_place();
    return false;
  }
  // The kernel knows only when its newest bytes came, and more may come while the connection is on its way.
  static_cast<void>(arrival_.first_bytes_ms(stream_.fd(), now_ms()));
  static_cast<void>(arrival_.last_bytes_ms(stream_.fd(), now_ms()));
  arrival_.input_left_over(unparsed.size(), input_after_ms_);
  server_.group->hand_off(*owner, [moved = pack(), arrival = arrival_,
                                   input = std::string(unparsed)](server_context& server) mutable {
    unused_of(server).arrive(std::move(moved), std::move(arrival), std::move(input));
  });
  reader_ = {};
  phase_ = phase::unused;
  server_.unused.push_back(this);
  return true;
}

void server_connection::arrive(parcel moved, arrival_tracker arrival, std::string input) {
  unpack(std::move(moved));
  begin_serving();
  arrival_ = std::move(arrival);
  input_ = std::move(input);
  moved_here_ = true;
  settle();
}

bool http2_connection::can_leave() const {
  return !closing_ && !resetting_ && !session_->has_announced_goodbye() && stream_.queued_bytes() == 0 &&
         std::ranges::none_of(streams(), &http2_stream::holds_exchange);
}

bool http2_connection::handles_here(const http2_stream& next) {
  const auto owner = server_.group->size() > 1 ? server_.group->owner_of(next.target()) : std::nullopt;
  if (owner && *owner != server_.index) {
    if (can_leave()) {
      leaving_for_ = owner;
    } else if (std::exchange(may_wait_to_leave_, false)) {
      wait_to_leave_.once(max_handoff_wait_ms, [this] { settle(); });
    }
    if (leaving_for_ || wait_to_leave_.pending()) {
      return false;
    }
    server_group::count_served_in_place();
  }
  may_wait_to_leave_ &= !owner;
  return true;
}

void http2_connection::leave(std::size_t owner) {
  remove_finished();
  server_.group->hand_off(owner,
                          [moved = pack(), session = std::move(session_)](server_context& server) mutable {
                            unused_of(server).arrive(std::move(moved), std::move(session));
                          });
  become_unused();
}

void http2_connection::arrive(parcel moved, std::unique_ptr<http2_session> session) {
  unpack(std::move(moved));
  session_ = std::move(session);
  session_->move_to(server_, *this, stream_);
  begin_serving();
  // No loop saw what came on the way, so it is dated from the last look that the other one had.
  input_seen_ms_.reset();
  input_waits_ = true;
  stream_.notice(EPOLLIN);
  settle();
}

}  // namespace touchline::http
