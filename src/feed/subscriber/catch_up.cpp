#include "feed/subscriber/catch_up.h"

#include <algorithm>

#include "util/log.h"

namespace touchline::feed {
namespace {

constexpr std::size_t max_claims = 128;
constexpr millis claim_lifetime_ms = 3000;

/// Long enough that a merely busy relay costs the site no second copy; short enough to add one round trip
/// to a far origin and stay under 300 ms.
constexpr millis usual_request_delay_ms = 120;
/// Lets a site peer's heartbeat overtake an origin's when this node has only just started.
constexpr millis min_request_delay_ms = 20;
constexpr millis retry_ms = 250;
constexpr millis same_distance_ms = 25;
/// A slow link between sites.
constexpr std::size_t bytes_per_ms = std::size_t{10} << 10;

}  // namespace

void catch_up::named(node_id by, const wire::beat& beat) {
  // A sender's oldest claim says how long this node has waited, so it is its newest that makes room.
  if (unmet_.size() >= max_claims && std::ranges::count(unmet_, by, &claim::by) > 1) {
    unmet_.erase(std::prev(std::ranges::find(unmet_.rbegin(), unmet_.rend(), by, &claim::by).base()));
  }
  unmet_.push_back({.by = by,
                    .held = beat.held(),
                    .vouched_ms = beat.has_vouched_ms() ? std::optional(beat.vouched_ms()) : std::nullopt,
                    .confirmed_earlier_ms = beat.confirmed_earlier_ms(),
                    .heard_ms = clock_.now_ms()});
  review();
}

bool catch_up::met(const claim& made) const {
  return view_.map().epoch() >= made.held.map_epoch() && replica_.covers(made.held);
}

void catch_up::review() {
  const millis now_ms = clock_.now_ms();
  if (!unmet_.empty() && met(unmet_.front())) {
    requested_from_.clear();
    next_request_.stop();
  }
  // A large base is on its way to every other machine too, so sending viewers on would gain them nothing.
  const millis allowed_ms = transfer_ms();
  const bool in_transit = beats_.current() && !unmet_.empty() && now_ms - waiting_since_ms() < allowed_ms;
  std::optional<millis> vouched_ms;
  std::erase_if(unmet_, [&](const claim& made) {
    const bool done = met(made);
    if (done && made.vouched_ms) {
      beats_.confirmed_at(*made.vouched_ms - made.confirmed_earlier_ms);
    }
    vouched_ms = std::max(vouched_ms, done || in_transit ? made.vouched_ms : std::nullopt);
    return done || now_ms - made.heard_ms > claim_lifetime_ms + 2 * allowed_ms;
  });
  if (vouched_ms) {
    beats_.caught_up_to(*vouched_ms);
  }
  if (!unmet_.empty() && !next_request_.pending()) {
    request_when_due();
  }
}

void catch_up::request_when_due() {
  if (unmet_.empty()) {
    return;
  }
  if (const millis left_ms = waiting_since_ms() + request_delay_ms() - clock_.now_ms(); left_ms > 0) {
    next_request_.once(left_ms, [this] { request_when_due(); });
  } else {
    next_request_.once(
        1, [this] { send_request(); });  // if this node was busy, the update may be waiting unread
  }
}

// Once a site peer has it, a second journey begins, inside the site.
millis catch_up::waiting_since_ms() const {
  const auto by_site_peer =
      std::ranges::find(unmet_, peer_kind::site, [&](const claim& made) { return kind_of(view_, made.by); });
  return (by_site_peer == unmet_.end() ? unmet_.front() : *by_site_peer).heard_ms;
}

millis catch_up::transfer_ms() const {
  std::uint64_t largest = 0;
  for (const claim& made : unmet_) {
    largest = std::max(largest, made.held.base_bytes());
  }
  return static_cast<millis>(largest / bytes_per_ms);
}

millis catch_up::request_delay_ms() const {
  return (beats_.current() ? usual_request_delay_ms : min_request_delay_ms) + transfer_ms();
}

const catch_up::claim& catch_up::best_claim() const {
  return *std::ranges::min_element(unmet_, {}, [&](const claim& made) {
    const peer_kind kind = kind_of(view_, made.by);
    // An origin's heartbeat is as old as the round trip to it.
    const millis trip_ms =
        kind == peer_kind::origin && made.vouched_ms ? made.heard_ms - *made.vouched_ms : 0;
    return std::tuple(std::ranges::count(requested_from_, made.by), kind, trip_ms / same_distance_ms,
                      -made.heard_ms);
  });
}

void catch_up::send_request() {
  if (unmet_.empty()) {
    return;
  }
  // A copy would share the link with what is arriving, and make both later.
  if (peers_.receiving(rpc::channel::feed_bulk)) {
    next_request_.once(min_request_delay_ms, [this] { review(); });
    return;
  }
  const claim& best = best_claim();
  wire::packet packet;
  *packet.mutable_wanted() = replica_.lacking(best.held);
  packet.mutable_wanted()->set_map(view_.map().epoch() < best.held.map_epoch());
  send(peers_, best.by, packet);
  if (requested_from_.size() == max_claims) {
    requested_from_.clear();
  }
  requested_from_.push_back(best.by);
  log::info("requesting a missing part of the feed", {{"from", view_.node(best.by).name()}});
  repairs_.Increment();
  next_request_.once(retry_ms + transfer_ms(), [this] { review(); });
}

}  // namespace touchline::feed
