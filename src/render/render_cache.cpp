#include "render/render_cache.h"

#include <algorithm>
#include <bit>

#include "util/log.h"

namespace touchline::render {
namespace {

// Long enough for the requests that follow a burst to be ordered together.
constexpr millis order_ahead_every_ms = 500;
constexpr millis review_every_ms = 25;
// A maker is covered after this much silence. On a host so busy that this machine is itself kept off its
// core, silence means less, and covering would only add work, so patience grows with those hiccups.
constexpr millis least_patience_ms = 150;
constexpr millis most_patience_ms = 700;
constexpr double patience_per_hiccup = 8;
constexpr double hiccup_decay = 0.8;  // each segment
constexpr double slow_beside_ours = 5;
// A machine makes for itself what a slow maker or a slow link keeps from it, once it has been idle for this
// share of the wait. It does not where it shares its core, since the work would be taken from that maker.
constexpr double idle_share_to_take_back = 0.25;
constexpr double most_stretch_to_take_back = 2;
// A composite with fewer viewers is dropped once they have it. Its maker keeps a copy for latecomers.
constexpr std::size_t viewers_worth_keeping = 8;

}  // namespace

render_cache::render_cache(const render_context& around, delivery_sink& viewers)
    : clock_(around.clock),
      peers_(around.peers),
      self_(around.view.self()),
      threads_a_core_(around.threads / around.cores),
      viewers_(viewers),
      shelf_(around.clock, around.feed),
      makers_(around.clock, around.peers, around.view, around.gossip, around.threads),
      maker_(around.clock, around.peers, self_, shelf_, around.run, around.threads,
             [this](const composite_key& key, const shared_bytes& bytes) { settle(key, bytes); }),
      order_timer_(around.clock),
      review_timer_(around.clock) {
  peers_.listen_for<wire::control>(
      rpc::channel::assembly,
      [this](node_id from, const wire::control& message) { on_control(from, message); });
  peers_.listen_for<wire::composite>(
      rpc::channel::assembly_bulk, [this](node_id from, wire::composite& made) {
        makers_.heard(from);
        settle({{made.match(), made.segment()}, combination::unpack(made.combination())},
               share(std::move(*made.mutable_whole())));
      });
}

bool render_cache::want(const composite_key& key, waiter who, bool greedy) {
  demand& segment = demands_[key.segment];
  const auto [entry, is_new] = segment.needs.try_emplace(key.choice);
  need& wanted = entry->second;
  const bool exists = shelf_.exists(key.segment);
  if (exists && wanted.bytes) {
    viewers_.deliver({{who}, key.choice, wanted.bytes});
    return false;
  }
  if (exists && wanted.settled) {
    deliver_plain(key.segment, {{who}, key.choice});
    return false;
  }
  // While the encoder is late, the same viewers ask again and again.
  if (wanted.waiters.size() == wanted.waiters.capacity()) {
    const auto gone =
        std::ranges::remove_if(wanted.waiters, [this](waiter each) { return !viewers_.waiting(each); });
    wanted.waiters.erase(gone.begin(), gone.end());
    wanted.viewers = std::min<std::uint32_t>(wanted.viewers, wanted.waiters.size());
    wanted.waiters.reserve(wanted.waiters.size() * 2);
  }
  wanted.waiters.push_back(who);
  wanted.viewers += greedy ? 0 : 1;
  if (is_new && exists) {
    wanted.plain_at_ms = shelf_.plain_at_ms(key.segment);
  }
  // Once the segment exists its jobs are queued, and a count matters only if it lifts one out of `spare`.
  if (is_new || (wanted.viewers > wanted.told && (!exists || wanted.told == 0))) {
    list(segment, key.choice, wanted, exists);
  }
  return is_new;
}

void render_cache::want_plain(const composite_key& key, waiter who) {
  deliver_plain(key.segment, {{who}, key.choice});
}

bool render_cache::match_changed(const feed::match& match) {
  const bool grew = shelf_.note(match);
  for (auto next = demands_.begin(); next != demands_.end();) {
    auto& [segment, asked] = *next;
    const bool past = shelf_.past(segment, 1);
    if (past) {
      absl::erase_if(asked.needs,
                     [](const auto& each) { return each.second.settled && each.second.waiters.empty(); });
    }
    next = past && (asked.needs.empty() || !shelf_.exists(segment)) ? demands_.erase(next) : std::next(next);
  }
  if (grew) {
    worst_hiccup_ms_ *= hiccup_decay;
    const auto newest = demands_.find({match.info.id(), match.next() - 1});
    combinations_ = newest == demands_.end() ? 0 : newest->second.needs.size();
  }
  place_orders();
  maker_.match_changed(match.info.id());
  review();
  return grew;
}

void render_cache::on_control(node_id from, const wire::control& message) {
  if (message.has_ordered()) {
    maker_.take(from, message.ordered());
    return;
  }
  if (message.has_too_slow()) {
    makers_.take_complaint(from, message.too_slow().for_ms());
    return;
  }
  if (message.has_unable()) {
    makers_.found_silent(from);
    place_orders();
    review();  // now, before anything else from that maker makes it seem usable again
    return;
  }
  makers_.heard(from);
  const wire::refusal& refusal = message.refused();
  for (const std::uint64_t choice : refusal.combinations()) {
    refused_by_mate({{refusal.match(), refusal.segment()}, combination::unpack(choice)});
  }
  if (maker_.bench().idle() && message.working().stretch() > slow_beside_ours * own_stretch()) {
    makers_.found_slow(from);
  }
}

double render_cache::own_stretch() const {
  // On shared cores, a machine that finished first was lucky, and is no measure of the others.
  return std::max(maker_.bench().stretch(), threads_a_core_);
}

void render_cache::refused_by_mate(const composite_key& key) {
  // An older segment is refused when its maker's own queue is long, which says nothing of this machine's.
  const auto segment = demands_.find(key.segment);
  if (segment != demands_.end() && shelf_.exists(key.segment) && shelf_.behind(key.segment) > 0 &&
      !shelf_.in_backlog(key.segment)) {
    const auto entry = segment->second.needs.find(key.choice);
    if (entry != segment->second.needs.end() && entry->second.viewers > 0) {
      order_again(segment->second, key.choice, entry->second, self_);
      return;
    }
  }
  settle(key, nullptr);
}

void render_cache::order_again(demand& segment, combination choice, need& wanted,
                               std::optional<node_id> from) {
  wanted.ordered_from = from;
  wanted.told = 0;
  list(segment, choice, wanted, true);
}

void render_cache::settle(const composite_key& key, const shared_bytes& bytes) {
  const auto segment = demands_.find(key.segment);
  if (segment == demands_.end()) {
    return;
  }
  auto& needs = segment->second.needs;
  const auto entry = needs.find(key.choice);
  if (entry == needs.end() || entry->second.bytes) {
    return;
  }
  need& wanted = entry->second;
  delivery ready{std::exchange(wanted.waiters, {}), key.choice, bytes};
  wanted.settled = true;
  burst_needs_ -= std::exchange(wanted.in_burst, false) && burst_needs_ > 0 ? 1 : 0;
  wanted.bytes = bytes;
  // The maker may have had the base before this machine did. Then the answer waits here for the seal.
  if (!shelf_.exists(key.segment)) {
    wanted.waiters = std::move(ready.waiters);
    return;
  }
  // A refusal stands for the live segment, so that asking again does not start the wait again.
  const bool keep = bytes ? ready.waiters.size() >= viewers_worth_keeping || ready.waiters.empty()
                          : wanted.viewers > 0 && shelf_.behind(key.segment) == 0;
  if (!keep) {
    needs.erase(entry);
  }
  if (bytes) {
    viewers_.deliver(std::move(ready));
  } else {
    deliver_plain(key.segment, std::move(ready));
  }
}

void render_cache::deliver_plain(segment_key segment, delivery to) {
  shelf_.plain(segment, [this, to = std::move(to)](shared_bytes bytes) mutable {
    to.bytes = std::move(bytes);
    to.plain = true;
    viewers_.deliver(std::move(to));
  });
}

void render_cache::list(demand& segment, combination choice, need& wanted, bool exists) {
  if (!std::exchange(wanted.listed, true)) {
    segment.unordered.push_back(choice);
  }
  if (exists ? !std::exchange(ordering_now_, true) : !order_timer_.pending()) {
    order_timer_.once(exists ? 0 : order_ahead_every_ms, [this] { place_orders(); });
  }
}

void render_cache::place_orders() {
  order_timer_.stop();
  ordering_now_ = false;
  const millis now_ms = clock_.now_ms();
  std::map<std::pair<node_id, segment_key>, wire::control> orders;
  for (auto& [segment, asked] : demands_) {
    for (const combination choice : std::exchange(asked.unordered, {})) {
      const auto entry = asked.needs.find(choice);
      if (entry == asked.needs.end() || !std::exchange(entry->second.listed, false) ||
          entry->second.settled) {
        continue;
      }
      need& wanted = entry->second;
      if (!wanted.ordered_from) {
        wanted.ordered_from = makers_.choose(choice, shelf_.match(segment.match)->info.choices());
        wanted.ordered_ms = now_ms;
      }
      wire::order& order = *orders[{*wanted.ordered_from, segment}].mutable_ordered();
      order.set_match(segment.match);
      order.set_segment(segment.number);
      order.add_combinations(choice.packed());
      order.add_viewers(wanted.viewers - std::min(wanted.viewers, wanted.told));
      wanted.told = wanted.viewers;
    }
  }
  for (const auto& [to, message] : orders) {
    if (to.first == self_) {
      maker_.take(self_, message.ordered());
    } else {
      peers_.send_message(to.first, rpc::channel::assembly, message);
    }
  }
  if (!review_timer_.pending()) {
    reviewed_ms_ = now_ms;
    review_timer_.once(review_every_ms, [this] { review(); });
  }
}

millis render_cache::note_own_hiccups(millis now_ms) {
  // Silence means nothing if it was this machine that was not running.
  const millis hiccup_ms = now_ms - std::exchange(reviewed_ms_, now_ms) - review_every_ms;
  if (hiccup_ms > 2 * review_every_ms) {
    listening_since_ms_ = now_ms;
  }
  worst_hiccup_ms_ = std::max(worst_hiccup_ms_, static_cast<double>(std::min(hiccup_ms, most_patience_ms)));
  return std::clamp(static_cast<millis>(patience_per_hiccup * worst_hiccup_ms_), least_patience_ms,
                    most_patience_ms);
}

bool render_cache::must_order_again(const need& wanted, millis silent_since_ms,
                                    absl::flat_hash_map<node_id, bool>& usable) {
  const node_id from = wanted.ordered_from.value_or(self_);
  if (from != self_ &&
      std::max({wanted.ordered_ms, makers_.heard_ms(from), listening_since_ms_}) < silent_since_ms) {
    makers_.found_silent(from);
    usable[from] = false;
  }
  const auto [known, is_new] = usable.try_emplace(from);
  if (is_new) {
    known->second = makers_.usable(from);
  }
  return !known->second;
}

bool render_cache::worth_taking_back(const need& wanted, millis now_ms, millis patience_ms) const {
  const millis waited_ms = now_ms - std::max(wanted.ordered_ms, listening_since_ms_);
  return wanted.viewers > 0 && wanted.ordered_from != self_ && waited_ms > patience_ms &&
         static_cast<double>(now_ms - worked_ms_) >=
             idle_share_to_take_back * static_cast<double>(waited_ms) &&
         own_stretch() < most_stretch_to_take_back && makers_.usable(self_);
}

void render_cache::review() {
  const millis now_ms = clock_.now_ms();
  const millis patience_ms = note_own_hiccups(now_ms);
  worked_ms_ = maker_.bench().idle() ? worked_ms_ : now_ms;
  std::vector<std::pair<composite_key, shared_bytes>> finished;
  absl::flat_hash_map<node_id, bool> usable;
  bool open = false;
  for (auto& [segment, asked] : demands_) {
    if (!shelf_.exists(segment)) {
      continue;
    }
    const millis plain_at_ms = shelf_.plain_at_ms(segment);
    for (auto& [choice, wanted] : asked.needs) {
      if (wanted.plain_at_ms == 0) {  // ordered ahead, and the segment has just come
        wanted.plain_at_ms = plain_at_ms;
        wanted.ordered_ms = now_ms;
        wanted.in_burst = true;
        ++burst_needs_;
      }
      wanted.plain_at_ms = std::min(wanted.plain_at_ms, plain_at_ms);  // it may have become a backlog's first
      open = open || !wanted.settled;
      if (wanted.settled ? !wanted.waiters.empty() : now_ms >= wanted.plain_at_ms) {
        finished.emplace_back(composite_key{segment, choice}, std::exchange(wanted.bytes, nullptr));
      } else if (!wanted.settled && must_order_again(wanted, now_ms - patience_ms, usable)) {
        order_again(asked, choice, wanted, std::nullopt);
      } else if (!wanted.settled && worth_taking_back(wanted, now_ms, patience_ms)) {
        log::info("making late composites here as well");
        util::counter("touchline_composites_taken_back_total",
                      "Composites made here because their maker's were late.")
            .Increment();
        order_again(asked, choice, wanted, self_);
      }
    }
  }
  for (const auto& [key, bytes] : finished) {
    settle(key, bytes);
  }
  if (open) {
    review_timer_.once(review_every_ms, [this] { review(); });
  } else {
    burst_needs_ = 0;
  }
}

std::optional<node_id> render_cache::maker_of(match_id match, combination choice) const {
  const feed::match* known = shelf_.match(match);
  return known != nullptr ? std::optional(makers_.choose(choice, known->info.choices())) : std::nullopt;
}

}  // namespace touchline::render
