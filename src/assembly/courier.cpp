#include "assembly/courier.h"

namespace touchline::assembly {
namespace {

// From here on the bytes cost more than the writes, and the links should not be left idle.
constexpr std::size_t most_gathered_bytes = std::size_t{1} << 20;

}  // namespace

void courier::add(const composite_key& key, shared_bytes bytes, std::span<const node_id> customers) {
  if (!customers.empty()) {
    gathered_bytes_ += bytes->size() * customers.size();
    gathered_.push_back({key, std::move(bytes), {customers.begin(), customers.end()}});
  }
}

bool courier::full() const {
  return gathered_bytes_ >= most_gathered_bytes;
}

void courier::dispatch(double stretch, absl::flat_hash_set<node_id> owed) {
  wire::composite made;
  made.set_stretch(stretch);
  std::string message;
  for (const parcel& each : gathered_) {
    made.set_match(each.key.segment.match);
    made.set_segment(each.key.segment.number);
    made.set_combination(each.key.choice.packed());
    made.set_whole(*each.bytes);
    made.SerializeToString(&message);
    for (const node_id customer : each.customers) {
      peers_.send(customer, net::channel::assembly_bulk, message);
      owed.erase(customer);
    }
  }
  gathered_.clear();
  gathered_bytes_ = 0;

  wire::control pulse;
  pulse.mutable_working()->set_stretch(stretch);
  for (const node_id customer : owed) {
    peers_.send_message(customer, net::channel::assembly, pulse);
  }
}

void courier::refuse(const composite_key& key, node_id customer) {
  wire::refusal& refusal = *refusals_[{customer, key.segment}].mutable_refused();
  refusal.set_match(key.segment.match);
  refusal.set_segment(key.segment.number);
  refusal.add_combinations(key.choice.packed());
  if (!refusal_timer_.pending()) {
    refusal_timer_.once(0, [this] { send_refusals(); });
  }
}

void courier::send_refusals() {
  for (const auto& [to, message] : std::exchange(refusals_, {})) {
    peers_.send_message(to.first, net::channel::assembly, message);
  }
}

}  // namespace touchline::assembly
