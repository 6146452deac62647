#include "render/render_server.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace touchline::render {
namespace {

constexpr millis pulse_every_ms = 50;
constexpr millis delivery_allowance_ms = 50;
// Stock players run three segments behind, and sometimes four or five.
constexpr segment_number segments_kept = 6;
constexpr segment_number most_ahead = 8;
constexpr std::size_t most_kept_bytes = std::size_t{512} << 20;
constexpr std::size_t most_starved = 100'000;
// After this many refusals in a row a combination counts as twice its viewers.
constexpr std::int64_t refusals_to_double = 16;

bool in_catalogue(combination choice, const model::catalogue& choices) {
  return choice.language < choices.languages_size() && choice.stats < choices.stats_size() &&
         choice.sponsor < choices.sponsors_size();
}

}  // namespace

render_server::render_server(util::scheduler& clock, rpc::transport& peers, node_id self,
                             source_cache& segments, offload run, std::uint32_t threads,
                             render_scheduler::result_handler for_self)
    : peers_(peers),
      self_(self),
      shelf_(segments),
      for_self_(std::move(for_self)),
      workshop_(clock, std::move(run), threads,
                [this](const composite_key& key, const shared_bytes& bytes) { answer(key, bytes); }),
      refusal_timer_(clock),
      pulse_timer_(clock) {}

void render_server::take(node_id from, const wire::order& order) {
  const segment_key segment{order.match(), order.segment()};
  const feed::match* match = shelf_.match(segment.match);
  if (match == nullptr || segment.number > match->next() + most_ahead ||
      order.viewers_size() != order.combinations_size()) {
    excuse(from);
    return;
  }
  book& orders = books_[segment];
  for (int index = 0; index < order.combinations_size(); ++index) {
    const combination choice = combination::unpack(order.combinations(index));
    if (!in_catalogue(choice, match->info.choices())) {
      continue;
    }
    item& wanted = orders.items[choice];
    if (wanted.made) {
      send({segment, choice}, wanted.made, {&from, 1});
      continue;
    }
    const bool promoted = wanted.queued && wanted.queued->kind == urgency::spare &&
                          order.viewers(index) > 0 && workshop_.withdraw(*wanted.queued);
    if (wanted.customers.empty() || promoted) {
      orders.unstarted.push_back(choice);
    }
    wanted.viewers += order.viewers(index);
    if (std::ranges::find(wanted.customers, from) == wanted.customers.end()) {
      wanted.customers.push_back(from);
    }
  }
  if (shelf_.exists(segment)) {
    start(segment);
  }
}

void render_server::match_changed(match_id match) {
  std::vector<segment_key> due;
  for (const auto& [segment, orders] : books_) {
    if (segment.match == match && shelf_.exists(segment)) {
      due.push_back(segment);
    }
  }
  for (const segment_key segment : due) {
    if (shelf_.in_backlog(segment)) {
      unqueue(
          books_.at(segment));  // each segment that joins a backlog changes the others' ranks and deadlines
    }
    start(segment);
  }
  workshop_.shed();
  forget_old();
}

void render_server::unqueue(book& orders) {
  for (auto& [choice, wanted] : orders.items) {
    if (wanted.queued && workshop_.withdraw(*wanted.queued)) {
      wanted.queued.reset();
      orders.unstarted.push_back(choice);
    }
  }
}

void render_server::start(segment_key segment) {
  std::vector<combination> choices = std::exchange(books_.at(segment).unstarted, {});
  if (choices.empty()) {
    return;
  }
  if (!pulse_timer_.pending()) {
    pulse_timer_.once(pulse_every_ms, [this] { pulse(); });
  }
  shelf_.composer(segment,
                  [this, segment, choices = std::move(choices)](const source_cache::composer_ptr& composer) {
                    absl::flat_hash_set<node_id> let_down;
                    for (const combination choice : choices) {
                      if (composer) {
                        queue({segment, choice}, books_[segment].items[choice], composer);
                        continue;
                      }
                      // Without the base, its site-mates must order from a maker that has it.
                      auto& customers = books_[segment].items[choice].customers;
                      let_down.insert(customers.begin(), customers.end());
                      customers.assign(std::ranges::count(customers, self_), self_);
                      answer({segment, choice}, nullptr);
                    }
                    for (const node_id customer : let_down) {
                      excuse(customer);
                    }
                    workshop_.limit_catch_up();
                    workshop_.pump();
                  });
}

void render_server::queue(const composite_key& key, item& wanted,
                          const source_cache::composer_ptr& composer) {
  urgency kind = shelf_.behind(key.segment) == 0 ? urgency::live : urgency::catch_up;
  if (wanted.viewers == 0) {
    kind = urgency::spare;
  } else if (shelf_.in_backlog(key.segment)) {
    kind = urgency::backlog;
  }
  const auto starved = starved_.find({key.segment.match, key.choice});
  const std::int64_t worth =
      wanted.viewers * (refusals_to_double + (starved == starved_.end() ? 0 : starved->second));
  wanted.queued =
      workshop_.add({key, composer, shelf_.plain_at_ms(key.segment) - delivery_allowance_ms}, kind, worth);
}

void render_server::answer(const composite_key& key, const shared_bytes& bytes) {
  book& orders = books_[key.segment];
  item& wanted = orders.items[key.choice];
  const item before = std::exchange(wanted, {.made = bytes});
  if (bytes) {
    orders.bytes += bytes->size();
    kept_bytes_ += bytes->size();
    starved_.erase({key.segment.match, key.choice});
  } else if (before.queued &&
             (before.queued->kind == urgency::live || before.queued->kind == urgency::backlog)) {
    if (starved_.size() >= most_starved) {
      starved_.clear();
    }
    ++starved_[{key.segment.match, key.choice}];
  }
  send(key, bytes, before.customers);
  if (kept_bytes_ > most_kept_bytes) {
    kept_bytes_ -= bytes ? bytes->size() : 0;
    orders.bytes -= bytes ? bytes->size() : 0;
    orders.items.erase(key.choice);
  }
}

void render_server::send(const composite_key& key, const shared_bytes& bytes,
                         std::span<const node_id> customers) {
  std::string message;
  for (const node_id customer : customers) {
    if (customer == self_) {
      for_self_(key, bytes);
    } else if (bytes) {
      if (message.empty()) {
        wire::composite made;
        made.set_match(key.segment.match);
        made.set_segment(key.segment.number);
        made.set_combination(key.choice.packed());
        made.set_whole(*bytes);
        message = made.SerializeAsString();
      }
      peers_.send(customer, rpc::channel::assembly_bulk, message);
    } else {
      wire::refusal& refusal = *refusals_[{customer, key.segment}].mutable_refused();
      refusal.set_match(key.segment.match);
      refusal.set_segment(key.segment.number);
      refusal.add_combinations(key.choice.packed());
      if (!refusal_timer_.pending()) {
        refusal_timer_.once(0, [this] { send_refusals(); });
      }
    }
  }
}

void render_server::excuse(node_id customer) {
  if (customer != self_) {
    wire::control message;
    message.mutable_unable();
    peers_.send_message(customer, rpc::channel::assembly, message);
  }
}

void render_server::send_refusals() {
  for (const auto& [to, message] : std::exchange(refusals_, {})) {
    peers_.send_message(to.first, rpc::channel::assembly, message);
  }
}

void render_server::pulse() {
  absl::flat_hash_set<node_id> owed;
  for (const auto& [segment, orders] : books_) {
    if (shelf_.exists(segment)) {
      for (const auto& [choice, wanted] : orders.items) {
        owed.insert(wanted.customers.begin(), wanted.customers.end());
      }
    }
  }
  owed.erase(self_);
  wire::control message;
  message.mutable_working()->set_stretch(workshop_.stretch());
  for (const node_id customer : owed) {
    peers_.send_message(customer, rpc::channel::assembly, message);
  }
  if (!owed.empty() || !workshop_.idle()) {
    pulse_timer_.once(pulse_every_ms, [this] { pulse(); });
  }
}

void render_server::forget_old() {
  std::erase_if(books_, [this](const auto& entry) {
    const auto& [segment, orders] = entry;
    const auto owed = [](const auto& each) { return !each.second.customers.empty(); };
    // When memory is short, only the newest segment's composites are worth keeping.
    const segment_number kept = kept_bytes_ > most_kept_bytes / 2 ? 1 : segments_kept;
    if (!shelf_.past(segment, kept) || (shelf_.exists(segment) && std::ranges::any_of(orders.items, owed))) {
      return false;
    }
    kept_bytes_ -= orders.bytes;
    return true;
  });
}

}  // namespace touchline::render
