#include "feed/blobs/blob_fetcher.h"

#include "util/log.h"

namespace touchline::feed {
namespace {

constexpr std::size_t max_fetches = 512;
constexpr millis fetch_retry_ms = 330;
constexpr millis timeout_ms = 3 * fetch_retry_ms;

}  // namespace

void blob_fetcher::fetch(std::string_view hash, callback done, fetch_route route) {
  const std::string key(hash);
  shared_bytes bytes = blobs_.find(hash);
  if (bytes || (fetches_.size() == max_fetches && !fetches_.contains(key))) {
    done(std::move(bytes));
    return;
  }
  pending_fetch& pending = fetches_[key];
  pending.waiting.push_back(std::move(done));
  if (!pending.call) {
    pending.route = route;
    pending.call.emplace(clock_, peers_, call_for(key, pending), [this, key] { give_up(key); });
  }
}

void blob_fetcher::fetch_again(const std::string& hash, node_id suspect) {
  if (blobs_.find(hash) || (fetches_.size() == max_fetches && !fetches_.contains(hash))) {
    return;
  }
  pending_fetch& pending = fetches_[hash];
  pending.suspect = suspect;
  if (pending.call) {
    pending.call->hedge();
  } else {
    fetch(hash, [](const shared_bytes&) {});
  }
}

rpc::call_options blob_fetcher::call_for(const std::string& hash, const pending_fetch& pending) const {
  wire::packet packet;
  packet.mutable_wanted()->set_hash(hash);
  return {.on = rpc::channel::feed,
          .request = packet.SerializeAsString(),
          .peers = [this, &pending] { return beats_.upstreams(pending.route, pending.suspect); },
          .retry_ms = fetch_retry_ms,
          .timeout_ms = timeout_ms,
          .expected_reply_bytes = last_base_bytes_};
}

void blob_fetcher::give_up(const std::string& hash) {
  log::warn("no site peer or origin supplied a base segment");
  failures_.Increment();
  arrived(hash, nullptr);
}

void blob_fetcher::arrived(const std::string& hash, const shared_bytes& bytes) {
  if (bytes) {
    last_base_bytes_ = bytes->size();
  }
  if (auto found = fetches_.extract(hash)) {
    for (const callback& done : found.mapped().waiting) {
      done(bytes);
    }
  }
}

}  // namespace touchline::feed
