#include "origin/blobs/replicated_blob_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/origin_timings.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

constexpr auto bulk = rpc::channel::origin_bulk;
constexpr millis copy_retry_ms = 250;
constexpr millis blob_write_timeout_ms = 2500;
constexpr millis blob_read_timeout_ms = 1000;

}  // namespace

replicated_blob_store::replicated_blob_store(util::scheduler& clock, rpc::transport& peers,
                                             const cluster::map_view& view, local_blob_store& local_store)
    : clock_(clock),
      peers_(peers),
      view_(view),
      local_store_(local_store),
      writes_(util::random_u64()),
      reads_(util::random_u64()) {
  peers_.listen_for<blob_message>(bulk,
                                  [this](node_id from, blob_message& message) { on_message(from, message); });
}

std::size_t replicated_blob_store::copies_needed() const {
  return (view_.voters().size() / 2) + 1;
}

std::vector<node_id> replicated_blob_store::other_origins() const {
  std::vector<node_id> others = view_.origins();
  std::erase(others, view_.self());
  return others;
}

rpc::call_options replicated_blob_store::call_for(const blob_message& request, millis timeout_ms) const {
  const cluster::origin_timings distance(view_.map());
  return {.on = bulk,
          .request = request.SerializeAsString(),
          .peers = [this] { return other_origins(); },
          .fanout = rpc::all_peers,
          .retry_ms = copy_retry_ms + distance.rtt_ms,
          .timeout_ms = timeout_ms + distance.slow_start_ms,
          .expected_reply_bytes = request.type() == blob_message::want ? last_blob_bytes_ : 0};
}

void replicated_blob_store::secure(const blob& item, local_blob_store::write_callback done) {
  const auto [id, write] = writes_.add();
  blob_message request;
  request.set_request(id);
  request.set_type(blob_message::keep);
  request.set_content(*item.bytes);
  last_blob_bytes_ = item.bytes->size();
  write.done = std::move(done);
  write.call.emplace(clock_, peers_,
                     call_for(request, blob_write_timeout_ms + time_to_move_ms(item.bytes->size())),
                     [this, id = id] { end_write(id); });
  local_store_.write(item, [this, id = id](const std::string& error) { on_kept(id, view_.self(), error); });
}

void replicated_blob_store::read(const std::string& hash, local_blob_store::read_callback done) {
  search(hash, rpc::all_peers,
         [done = std::move(done)](const shared_bytes& bytes, lack /*why*/) { done(bytes); });
}

void replicated_blob_store::search(const std::string& hash, std::size_t fanout, search_callback done) {
  local_store_.read(hash, [this, hash, fanout, done = std::move(done)](const shared_bytes& own) {
    if (own || other_origins().empty()) {
      done(own, own ? lack::none : lack::lost);
    } else {
      read_from_others(hash, fanout, done);
    }
  });
}

lack replicated_blob_store::lack_of(const pending_read& read) const {
  const std::vector<node_id> silent = read.call->outstanding();
  if (!std::ranges::all_of(silent, [this](node_id other) { return peers_.unreachable(other); })) {
    return lack::pending;
  }
  return silent.empty() ? lack::lost : lack::out_of_reach;
}

void replicated_blob_store::read_from_others(const std::string& hash, std::size_t fanout,
                                             search_callback done) {
  const auto [id, read] = reads_.add();
  blob_message request;
  request.set_request(id);
  request.set_type(blob_message::want);
  request.set_hash(hash);
  read.hash = hash;
  read.done = std::move(done);
  rpc::call_options options = call_for(request, blob_read_timeout_ms);
  options.fanout = fanout;
  options.replies_on = bulk;
  read.call.emplace(clock_, peers_, std::move(options), [this, id = id] {
    const std::unique_ptr<pending_read> ended = reads_.take(id);
    ended->done(nullptr, lack_of(*ended));
  });
}

void replicated_blob_store::on_message(node_id from, blob_message& message) {
  blob_message reply;
  reply.set_request(message.request());
  switch (message.type()) {
    case blob_message::keep:
      reply.set_type(blob_message::kept);
      last_blob_bytes_ = message.content().size();
      local_store_.write(blob::of(std::move(*message.mutable_content())),
                         [this, from, reply](const std::string& error) mutable {
                           reply.set_error(error);
                           peers_.send_message(from, bulk, reply);
                         });
      break;
    case blob_message::want:
      reply.set_type(blob_message::found);
      local_store_.read(message.hash(), [this, from, reply](const shared_bytes& bytes) mutable {
        if (!peers_.congested(from, bulk)) {  // it will retry
          reply.set_content(bytes ? *bytes : "");
          peers_.send_message(from, bulk, reply);
        }
      });
      break;
    case blob_message::kept:
      on_kept(message.request(), from, message.error());
      break;
    case blob_message::found:
      on_found(message.request(), from, std::move(*message.mutable_content()));
      break;
    default:
      break;
  }
}

void replicated_blob_store::on_kept(std::uint64_t id, node_id from, const std::string& error) {
  pending_write* write = writes_.find(id);
  if (write == nullptr ||
      !(from == view_.self() ? std::exchange(write->writing_locally, false) : write->call->replied(from))) {
    return;
  }
  if (error.empty()) {
    write->copies += std::ranges::count(view_.voters(), from);
  } else {
    write->refusals += fmt::format("; {}: {}", view_.node(from).name(), error);
  }
  const std::size_t outstanding = write->call->outstanding().size() + (write->writing_locally ? 1 : 0);
  if (write->copies >= copies_needed() || write->copies + outstanding < copies_needed()) {
    end_write(id);
  }
}

void replicated_blob_store::on_found(std::uint64_t id, node_id from, std::string content) {
  pending_read* read = reads_.find(id);
  if (read == nullptr || !read->call->replied(from)) {
    return;
  }
  const blob item = blob::of(std::move(content));
  if (item.hash == read->hash) {
    local_store_.remember(item);
    reads_.take(id)->done(item.bytes, lack::none);
  } else if (const lack why = lack_of(*read); why != lack::pending) {
    reads_.take(id)->done(nullptr, why);
  } else {
    read->call->hedge();
  }
}

void replicated_blob_store::end_write(std::uint64_t id) {
  const std::unique_ptr<pending_write> write = writes_.take(id);
  if (write->copies >= copies_needed()) {
    write->done({});
    return;
  }
  std::vector<node_id> silent = write->call->outstanding();
  if (write->writing_locally) {
    silent.push_back(view_.self());
  }
  for (const node_id other : silent) {
    write->refusals += fmt::format("; {}: no answer", view_.node(other).name());
  }
  write->done(fmt::format("{} origins must flush the bytes, and {} did{}", copies_needed(), write->copies,
                          write->refusals));
}

}  // namespace touchline::origin
