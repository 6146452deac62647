#include "render/peer_channel.h"

#include "model/tunables.h"

namespace touchline::render {
namespace {

/// A larger object fills its own packets, and should start on its way.
constexpr std::size_t max_gathered_bytes = std::size_t{32} << 10;

void write(const source_key& source, wire::source& out) {
  out.set_match(source.match);
  out.set_sequence(source.sequence);
  out.set_track(source.track);
  out.set_part(source.part);
  out.set_boxes_only(source.boxes_only);
}

source_key read(const wire::source& told) {
  return {.match = told.match(),
          .sequence = told.sequence(),
          .track = static_cast<std::uint16_t>(told.track()),
          .part = static_cast<std::uint16_t>(told.part()),
          .boxes_only = told.boxes_only()};
}

}  // namespace

peer_channel::peer_channel(util::scheduler& clock, rpc::transport& peers, receiver& to)
    : clock_(clock), peers_(peers), flush_timer_(clock) {
  peers_.listen_for<wire::control>(rpc::channel::render, [this, &to](node_id from, wire::control& message) {
    heard_ms_[from] = clock_.running_ms();
    if (message.has_variants()) {
      to.on_batch(from, read(message.variants().of()), message.variants());
    } else if (message.has_progress()) {
      to.on_progress(from, message.progress());
    } else if (message.has_unavailable()) {
      to.on_unavailable(from);
    } else if (message.has_idle()) {
      to.on_idle(from);
    }
  });
  peers_.listen_for<wire::object>(rpc::channel::render_bulk, [this, &to](node_id from, wire::object& sent) {
    heard_ms_[from] = clock_.running_ms();
    buffer_chain body;
    for (std::string& buffer : *sent.mutable_buffers()) {
      body.push_back(share(std::move(buffer)));
    }
    if (!body.empty()) {
      to.on_object(from, {read(sent.of()), combination::unpack(sent.variant())}, std::move(body));
    }
  });
  peers_.on_drained(rpc::channel::render_bulk, [this](node_id peer) { send_unsent(peer); });
}

wire::batch& peer_channel::batch_for(node_id to, const source_key& source) {
  if (!flush_timer_.pending()) {
    flush_timer_.once(0, [this] { flush(); });
  }
  wire::batch& batch = *batches_[{to, source}].mutable_variants();
  write(source, *batch.mutable_of());
  return batch;
}

void peer_channel::request(node_id to, const object_key& key, std::uint32_t viewers, millis budget_ms) {
  wire::batch& batch = batch_for(to, key.source);
  batch.add_requested(key.variant.packed());
  batch.add_viewers(viewers);
  batch.set_budget_ms(std::max(batch.budget_ms(), static_cast<std::uint32_t>(budget_ms)));
}

void peer_channel::cancel(node_id to, const object_key& key) {
  batch_for(to, key.source).add_cancelled(key.variant.packed());
}

void peer_channel::refuse(node_id to, const object_key& key) {
  batch_for(to, key.source).add_refused(key.variant.packed());
}

void peer_channel::flush() {
  flush_timer_.stop();
  for (const auto& [to, message] : std::exchange(batches_, {})) {
    peers_.send_message(to.first, rpc::channel::render, message);
  }
}

void peer_channel::send_object(std::span<const node_id> to, const object_key& key, const buffer_chain& body) {
  if (to.empty()) {
    return;
  }
  wire::object object;
  write(key.source, *object.mutable_of());
  object.set_variant(key.variant.packed());
  for (const shared_bytes& buffer : body) {
    object.add_buffers(*buffer);
  }
  const shared_bytes message = share(object.SerializeAsString());
  for (const node_id peer : to) {
    unsent_[peer].push_back({message, clock_.now_ms()});
    if (message->size() > max_gathered_bytes) {
      send_unsent(peer);
    }
  }
}

void peer_channel::flush_objects() {
  for (const auto& [peer, queue] : unsent_) {
    send_unsent(peer);
  }
}

void peer_channel::send_unsent(node_id to) {
  std::deque<unsent>& queue = unsent_[to];
  for (; !queue.empty(); queue.pop_front()) {
    if (clock_.now_ms() - queue.front().since_ms > tune::render_deadline_ms()) {
      continue;  // its viewers have had plain
    }
    if (peers_.congested(to, rpc::channel::render_bulk)) {
      return;
    }
    peers_.send(to, rpc::channel::render_bulk, *queue.front().message);
    if (queue.front().message->size() <= max_gathered_bytes) {
      small_object_sent_ms_[to] = clock_.now_ms();
    }
  }
}

void peer_channel::send_progress(node_id to, double slowdown) {
  wire::control message;
  message.set_progress(static_cast<float>(slowdown));
  peers_.send_message(to, rpc::channel::render, message);
}

void peer_channel::send_unavailable(node_id to) {
  wire::control message;
  message.set_unavailable(true);
  peers_.send_message(to, rpc::channel::render, message);
}

void peer_channel::send_idle(node_id to) {
  wire::control message;
  message.set_idle(true);
  peers_.send_message(to, rpc::channel::render, message);
}

millis peer_channel::small_object_sent_ms(node_id peer) const {
  const auto found = small_object_sent_ms_.find(peer);
  return found == small_object_sent_ms_.end() ? 0 : found->second;
}

millis peer_channel::heard_ms(node_id peer) const {
  const auto found = heard_ms_.find(peer);
  return found == heard_ms_.end() ? 0 : found->second;
}

}  // namespace touchline::render
