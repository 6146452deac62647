#include "render/peer_channel.h"

#include <algorithm>

namespace touchline::render {
namespace {

void write(const source_key& source, wire::source& out) {
  out.set_match(source.match);
  out.set_sequence(source.sequence);
  out.set_track(source.track);
  out.set_part(source.part);
  out.set_boxes_only(source.boxes_only);
  out.set_clean(source.clean);
}

source_key read(const wire::source& told) {
  return {.match = told.match(),
          .sequence = told.sequence(),
          .track = static_cast<std::uint16_t>(told.track()),
          .part = static_cast<std::uint16_t>(told.part()),
          .boxes_only = told.boxes_only(),
          .clean = told.clean()};
}

}  // namespace

peer_channel::peer_channel(util::scheduler& clock, rpc::transport& peers, receiver& to)
    : clock_(clock), peers_(peers), cache_(to), flush_timer_(clock) {
  for (const rpc::channel on : {rpc::channel::render, rpc::channel::render_bulk}) {
    peers_.listen_for<wire::bundle>(on, std::bind_front(&peer_channel::receive, this));
  }
}

void peer_channel::receive(node_id from, wire::bundle& bundle) {
  heard_ms_[from] = clock_.running_ms();
  for (wire::batch& batch : *bundle.mutable_batches()) {
    const source_key source = read(batch.of());
    for (wire::object& sent : *batch.mutable_objects()) {
      buffer_chain body;
      for (std::string& buffer : *sent.mutable_buffers()) {
        body.push_back(share(std::move(buffer)));
      }
      if (!body.empty()) {
        cache_.on_object(from, {source, combination::unpack(sent.variant())}, std::move(body));
      }
    }
    cache_.on_batch(from, source, batch);
  }
  cache_.on_bundle_end(from, bundle.slowdown());
  if (bundle.idle()) {
    cache_.on_idle(from);
  }
  if (bundle.unavailable()) {  // last, since all else makes the peer seem usable
    cache_.on_unavailable(from);
  }
}

peer_channel::outgoing& peer_channel::make_due(outgoing& bundle) {
  bundle.due = true;
  if (!flush_timer_.pending()) {
    flush_timer_.once(0, [this] { flush(); });
  }
  return bundle;
}

void peer_channel::request(node_id to, const object_key& key, std::uint32_t viewers, millis budget_ms) {
  order(to, key, viewers, true);
  wire::batch& batch = make_due(outgoing_[to]).batches[key.source];
  batch.set_budget_ms(std::max(batch.budget_ms(), static_cast<std::uint32_t>(budget_ms)));
}

void peer_channel::cancel(node_id to, const object_key& key) {
  make_due(outgoing_[to]).batches[key.source].add_cancelled(key.variant.packed());
}

void peer_channel::send_progress(node_id to) {
  make_due(outgoing_[to]);
}

void peer_channel::send_unavailable(node_id to) {
  make_due(outgoing_[to]).notes.set_unavailable(true);
}

void peer_channel::send_idle(node_id to) {
  make_due(outgoing_[to]).notes.set_idle(true);
}

void peer_channel::flush() {
  flush_timer_.stop();
  for (auto next = outgoing_.begin(); next != outgoing_.end();) {
    auto& [peer, bundle] = *next;
    if (!bundle.due) {
      ++next;
      continue;
    }
    for (auto& [source, batch] : bundle.batches) {
      write(source, *batch.mutable_of());
      *bundle.notes.add_batches() = std::move(batch);
    }
    bundle.notes.set_slowdown(static_cast<float>(cache_.slowdown()));
    peers_.send_message(peer, bundle.has_answers ? rpc::channel::render_bulk : rpc::channel::render,
                        bundle.notes);
    next = outgoing_.erase(next);
  }
}

void peer_channel::send_object(std::span<const node_id> to, const object_key& key, const buffer_chain& body) {
  for (const node_id peer : to) {
    outgoing& bundle = outgoing_[peer];
    bundle.has_answers = true;
    wire::object& object = *bundle.batches[key.source].add_objects();
    object.set_variant(key.variant.packed());
    for (const shared_bytes& buffer : body) {
      object.add_buffers(*buffer);
    }
  }
}

void peer_channel::refuse(node_id to, const object_key& key) {
  outgoing_[to].has_answers = true;
  outgoing_[to].batches[key.source].add_refused(key.variant.packed());
}

void peer_channel::release_answers() {
  for (auto& [peer, bundle] : outgoing_) {
    if (bundle.has_answers) {
      make_due(bundle);
    }
  }
}

bool peer_channel::holds_answers() const {
  return std::ranges::any_of(outgoing_,
                             [](const auto& each) { return each.second.has_answers && !each.second.due; });
}

void peer_channel::order(node_id to, const object_key& key, std::uint32_t viewers, bool waited_for) {
  outgoing_[to].has_orders = true;
  wire::batch& batch = outgoing_[to].batches[key.source];
  batch.add_requested(key.variant.packed());
  batch.add_viewers(viewers);
  batch.add_waited_for(waited_for);
}

void peer_channel::release_orders() {
  for (auto& [peer, bundle] : outgoing_) {
    if (bundle.has_orders) {
      make_due(bundle);
    }
  }
}

void peer_channel::release_orders(const source_key& source) {
  for (auto& [peer, bundle] : outgoing_) {
    if (const auto found = bundle.batches.find(source);
        found != bundle.batches.end() && !found->second.requested().empty()) {
      make_due(bundle);
    }
  }
}

millis peer_channel::heard_ms(node_id peer) const {
  const auto found = heard_ms_.find(peer);
  return found == heard_ms_.end() ? 0 : found->second;
}

}  // namespace touchline::render
