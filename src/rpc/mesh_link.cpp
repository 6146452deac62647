#include "rpc/mesh_link.h"

#include <algorithm>
#include <limits>

#include "util/bytes.h"
#include "util/log.h"

namespace touchline::rpc {
namespace {

constexpr millis lookup_timeout_ms = 10'000;
/// A peer that has not answered the SYN by then is unreachable. The dial goes on, since it may only be slow.
constexpr millis prompt_connect_ms = 700;
constexpr millis connect_timeout_ms = 2500;
constexpr millis first_backoff_ms = 125;
constexpr int backoff_doublings = 4;
/// A message that has waited for so long is stale: its sender has repeated it, or has given up.
constexpr millis max_waiting_ms = 2000;
/// How often a connection's pace is sampled. All links share these ticks, and so the loop's wakings.
constexpr millis sample_period_ms = 300;
constexpr millis catching_up_sample_ms = 100;
constexpr millis max_idle_ms = 30'000;
constexpr const char* moved = "it has moved to another address";

void drop(std::shared_ptr<mesh_connection>& connection) {
  if (connection) {
    connection->close();
    connection.reset();
  }
}

}  // namespace

mesh_link::mesh_link(mesh_context& mesh, node_id peer, lane on)
    : mesh_(mesh),
      peer_(peer),
      lane_(on),
      dialer_(mesh.network->make_dialer()),
      dial_timer_(mesh.owner),
      last_used_ms_(mesh.owner.now_ms()),
      pace_timer_(mesh.owner),
      release_timer_(mesh.owner) {}

bool mesh_link::send(channel on, std::initializer_list<std::string_view> parts) {
  last_used_ms_ = mesh_.owner.now_ms();
  if (open_ && may_be_old_host(peer_hello_)) {
    fail(moved);
  }
  const std::size_t size = total_size(parts);
  if (size > max_frame_bytes || queued_bytes(on) >= max_queued_bytes(lane_)) {
    mesh_metrics::dropped(peer_, size > max_frame_bytes ? "too_large" : "queue_full");
    ++mesh_.losses[peer_];
    return false;
  }
  const bool to_self = peer_ == mesh_.options.self;
  if (!to_self) {
    mesh_.metrics.sent(on, size);
  }
  const millis delay_ms = mesh_.options.delay_ms_to && !to_self ? mesh_.options.delay_ms_to(peer_) : 0;
  if (may_write() && waiting_.size() == 0 && delay_ms <= 0) {
    write(on, parts);
  } else {
    hold(delay_ms, on, parts);
  }
  was_congested_ |= total_queued_bytes() >= congested_bytes(lane_);
  connect();
  return true;
}

void mesh_link::connect() {
  if (!open_ && peer_ != mesh_.options.self && !dial_timer_.pending() && !dial_ticket_) {
    dial();
  }
}

bool mesh_link::may_write() const {
  return open_ && open_->has_room() && !(drops_stale() && pace_.behind());
}

void mesh_link::write(channel on, std::initializer_list<std::string_view> parts) {
  open_->send(static_cast<std::uint8_t>(on), parts);
  if (!pace_timer_.pending()) {
    pace_timer_.once(mesh_.owner.next_tick_in_ms(sample_period_ms), [this] { watch_pace(); });
  }
}

void mesh_link::watch_pace() {
  if (!open_) {
    return;
  }
  const bool was_stalled = pace_.stalled();
  pace_.sample(open_->progress(), mesh_.owner.now_ms());
  if (pace_.stalled() && !was_stalled) {
    mesh_.metrics.stalled();
    mark_unreachable("it has acknowledged nothing for a while");
  } else if (was_stalled && !pace_.stalled()) {
    mark_reached();
  }
  if (!pace_.idle()) {
    pace_timer_.once(mesh_.owner.next_tick_in_ms(pace_.behind() ? catching_up_sample_ms : sample_period_ms),
                     [this] { watch_pace(); });
  }
  release_waiting();
}

void mesh_link::hold(millis delay_ms, channel on, std::initializer_list<std::string_view> parts) {
  std::string bytes;
  bytes.reserve(total_size(parts));
  for (const std::string_view part : parts) {
    bytes += part;
  }
  waiting_.push({last_used_ms_ + delay_ms, on, std::move(bytes)});
  if (!release_timer_.pending()) {
    release_timer_.once(delay_ms, [this] { release_waiting(); });
  }
}

void mesh_link::release_waiting() {
  release_timer_.stop();
  const millis now_ms = mesh_.owner.now_ms();
  const bool to_self = peer_ == mesh_.options.self;
  const auto can_send = [&] { return to_self || may_write(); };
  while (!to_self && drops_stale() && waiting_.pop_due(now_ms - max_waiting_ms)) {
    mesh_.metrics.expired();
    ++mesh_.losses[peer_];
  }
  // Counted first, since a receiver may add more.
  for (auto left = waiting_.size(); left > 0 && can_send(); --left) {
    const std::optional<send_queue::message> next = waiting_.pop_due(now_ms);
    if (!next) {
      break;
    }
    to_self ? mesh_.deliver(peer_, next->on, next->bytes) : write(next->on, {next->bytes});
  }
  if (const auto due_ms = waiting_.first_due_ms(); due_ms && (can_send() || drops_stale())) {
    release_timer_.once(*due_ms + (can_send() ? 0 : max_waiting_ms) - now_ms, [this] { release_waiting(); });
  }
  report_if_drained();
}

void mesh_link::report_if_drained() {
  if (!was_congested_ || total_queued_bytes() > congested_bytes(lane_) / 4) {
    return;
  }
  was_congested_ = false;
  for (std::size_t rank = 0; rank < channels.size(); ++rank) {
    if (channels[rank].on == lane_ && mesh_.drain_handlers[rank]) {
      mesh_.drain_handlers[rank](peer_);
    }
  }
}

void mesh_link::on_room(mesh_connection& connection) {
  if (&connection == open_.get() && (waiting_.size() > 0 || was_congested_)) {
    release_waiting();
  }
}

void mesh_link::flush() {
  if (open_) {
    open_->flush();
  }
}

std::size_t mesh_link::queued_bytes(channel on) const {
  return waiting_.bytes_ahead_of(on) + (open_ ? open_->queued_bytes() : 0);
}

std::size_t mesh_link::total_queued_bytes() const {
  return queued_bytes(channels.back().id);
}

bool mesh_link::backlogged(channel on) const {
  const millis due_ms = waiting_.first_due_ms().value_or(std::numeric_limits<millis>::max());
  return open_ ? due_ms < mesh_.owner.now_ms() || open_->backlogged() : queued_bytes(on) > 0;
}

void mesh_link::abandon(std::shared_ptr<mesh_connection>& connection) {
  mesh_.losses[peer_] += connection ? 1 : 0;
  drop(connection);
}

void mesh_link::dial() {
  leave_dial_queue();
  if (mesh_.dials.try_take()) {
    start_dial();
    return;
  }
  dial_ticket_ = mesh_.dials.wait(failures_, [this] {
    dial_ticket_.reset();
    start_dial();
  });
}

void mesh_link::leave_dial_queue() {
  if (const auto place = std::exchange(dial_ticket_, std::nullopt)) {
    mesh_.dials.cancel(*place);
  }
}

void mesh_link::end_backoff() {
  if (failures_ > 0 && !open_ && !dialling_) {
    failures_ = 0;
    dial_timer_.stop();
    dial();
  }
}

void mesh_link::start_dial() {
  dialling_ = true;
  mesh_.metrics.dialled();
  const std::optional<std::string> address = mesh_.options.address_of(peer_);
  if (!address) {
    fail("its address is not known yet");
    return;
  }
  dialled_address_ = address_hash(*address);
  dial_timer_.once(lookup_timeout_ms, [this] { fail("looking up its name timed out"); });
  const link_keys& keys = mesh_.options.keys().front();
  attempt_key_id_ = keys.mesh_key_id;
  dialer_->dial(*address, link_identity{mesh_.options.self, keys.mesh_key_id}.text(), keys.shared_with(peer_),
                *this, [this](std::shared_ptr<mesh_connection> attempt, const std::string& failure) {
                  if (attempt) {
                    start_handshake(std::move(attempt));
                  } else {
                    fail(failure);
                  }
                });
}

void mesh_link::start_handshake(std::shared_ptr<mesh_connection> attempt) {
  attempt_ = std::move(attempt);
  send_hello(*attempt_);
  dial_timer_.once(prompt_connect_ms, [this] {
    if (!attempt_->connected()) {
      mark_unreachable("connecting is slow");
    }
    dial_timer_.once(connect_timeout_ms - prompt_connect_ms,
                     [this] { attempt_->connected() ? wait_for_slow_peer() : fail("connecting timed out"); });
  });
}

void mesh_link::wait_for_slow_peer() {
  // Its kernel answers, so it is frozen or short of CPU. Starting again would only give it more to do.
  mark_unreachable("the handshake is slow");
  dial_timer_.once(mesh_.options.handshake_timeout_ms, [this] { fail("the handshake timed out"); });
}

void mesh_link::send_hello(mesh_connection& to, std::uint8_t kind) {
  const hello ours{.protocol = mesh_.options.protocol,
                   .on = lane_,
                   .from = mesh_.options.self,
                   .to = peer_,
                   .incarnation = mesh_.incarnation,
                   .serial = ++mesh_.hellos_sent,
                   .store = mesh_.options.store,
                   .address = mesh_.options.own_address};
  to.send(kind, {ours.bytes()});
}

std::string mesh_link::refusal_of(const hello& theirs) {
  if (theirs.protocol != mesh_.options.protocol) {
    if (mesh_.foreign.insert_or_assign(peer_, foreign_hello{theirs.protocol, mesh_.owner.now_ms()}).second) {
      log::warn("peer refused, since it speaks another protocol; upgrade all nodes together",
                {{"peer", peer_}, {"theirs", +theirs.protocol}, {"ours", mesh_.options.protocol}});
    }
    return "it speaks another protocol";
  }
  mesh_.foreign.erase(peer_);
  mesh_.options.on_hello(peer_, theirs.store);
  return theirs.store == mesh_.options.store ? "" : "it is in another store, or in none yet";
}

bool mesh_link::may_be_old_host(const hello& theirs) const {
  return theirs.protocol == mesh_.options.protocol && mesh_.options.has_left(peer_, theirs.address) &&
         (theirs.incarnation != answered_incarnation_ || mesh_.options.has_left(peer_, answered_address_));
}

void mesh_link::call_back(mesh_connection& refused) {
  send_hello(refused, call_back_kind);
  refused.flush();
  connect();
}

bool mesh_link::adopt(const std::shared_ptr<mesh_connection>& connection, const hello& theirs,
                      const std::string& mesh_key_id) {
  if (!refusal_of(theirs).empty()) {
    send_hello(*connection);  // so that the peer learns our protocol and store
    return false;
  }
  const bool abandoned = theirs.incarnation == peer_hello_.incarnation && theirs.serial < peer_hello_.serial;
  const bool ours_wins = attempt_ && attempt_->connected() && mesh_.options.self < peer_;
  if (ours_wins) {
    outraced_ = connection;
  }
  if (abandoned || ours_wins) {
    return false;
  }
  connection->hand_to(*this);
  send_hello(*connection);
  open_key_id_ = mesh_key_id;
  establish(connection, theirs);
  return true;
}

void mesh_link::establish(std::shared_ptr<mesh_connection> connection, const hello& theirs) {
  dial_timer_.stop();
  leave_dial_queue();
  if (std::exchange(dialling_, false)) {
    mesh_.dials.give_back();
  }
  dialer_->cancel();
  drop(attempt_);
  abandon(open_);
  open_ = std::move(connection);
  open_->stop_probing();
  if (lane_ == lane::control) {
    open_->prefer_low_delay();
  }
  peer_hello_ = theirs;
  failures_ = 0;
  pace_ = {};
  mesh_.metrics.opened();
  mark_reached();
  mesh_.on_reached(peer_);
  release_waiting();
}

void mesh_link::on_frame(mesh_connection& from, std::uint8_t kind, std::string_view bytes) {
  if (&from == attempt_.get()) {
    const auto theirs = hello::parse(kind == call_back_kind ? hello_kind : kind, bytes, mesh_.options.self);
    if (!theirs) {
      fail("it answered with the wrong hello");
      return;
    }
    answered_address_ = dialled_address_;
    answered_incarnation_ = theirs->incarnation;
    const std::string refusal = kind == call_back_kind
                                    ? "this node's settings have an address that it has left"
                                    : refusal_of(*theirs);
    if (refusal.empty()) {
      open_key_id_ = attempt_key_id_;
      establish(std::exchange(attempt_, nullptr), *theirs);
    } else {
      fail(refusal);
    }
  } else if (may_be_old_host(peer_hello_)) {
    fail(moved);
  } else if (kind != goodbye_kind) {
    last_used_ms_ = mesh_.owner.now_ms();
    mesh_.deliver(peer_, static_cast<channel>(kind), bytes);
  } else if (&from == open_.get()) {
    open_->flush();
    abandon(open_);
    if (waiting_.size() > 0) {
      dial();
    }
  }
}

void mesh_link::on_end(mesh_connection& ended, const std::string& cause) {
  if (&ended == closing_.get()) {
    drop(closing_);
  } else {
    fail(cause);
  }
}

void mesh_link::fail(const std::string& cause) {
  leave_dial_queue();
  dialling_ = false;
  dialer_->cancel();
  dialer_->skip_address();
  if (const auto waiting = std::exchange(outraced_, {}).lock()) {
    waiting->close();  // so that the peer calls again
  }
  drop(attempt_);
  abandon(open_);
  mesh_.metrics.failed();
  mark_unreachable(cause);
  dial_timer_.once(backoff_ms(), [this] { dial(); });
  failures_ = std::min(failures_ + 1, backoff_doublings);
  release_timer_.once(0, [this] { release_waiting(); });
}

void mesh_link::mark_unreachable(const std::string& cause) {
  if (mesh_.unreachable.insert(peer_).second) {
    log::info("peer unreachable", {{"peer", peer_}, {"cause", cause}});
  }
}

void mesh_link::mark_reached() {
  if (mesh_.unreachable.erase(peer_) > 0) {
    log::info("peer reached", {{"peer", peer_}});
  }
}

millis mesh_link::backoff_ms() const {
  const millis ceiling_ms = first_backoff_ms << failures_;
  return ceiling_ms - static_cast<millis>(util::random_u64() % static_cast<std::uint64_t>(ceiling_ms / 2));
}

void mesh_link::close_if_key_is_gone() {
  drop(closing_);
  if (open_ && find_link_keys(mesh_.options.keys(), open_key_id_) == nullptr) {
    open_->send(goodbye_kind, {});
    closing_ = std::exchange(open_, nullptr);
    if (waiting_.size() > 0) {
      dial();
    }
  }
}

bool mesh_link::retire_if_idle() {
  if (mesh_.owner.now_ms() - last_used_ms_ < max_idle_ms) {
    return false;
  }
  if (!open_) {
    mesh_.unreachable.erase(peer_);
    return true;
  }
  open_->send(goodbye_kind, {});
  closing_ = std::exchange(open_, nullptr);
  return false;
}

}  // namespace touchline::rpc
