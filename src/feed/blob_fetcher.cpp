#include "feed/blob_fetcher.h"

#include "util/log.h"
#include "util/metrics.h"

namespace touchline::feed {
namespace {

constexpr std::size_t max_searches = 512;
constexpr std::size_t max_tries = 3;
constexpr millis try_ms = 330;

}  // namespace

void blob_fetcher::fetch(std::string_view hash, callback done) {
  const std::string key(hash);
  shared_bytes bytes = blobs_.find(hash);
  if (bytes || (searches_.size() == max_searches && !searches_.contains(key))) {
    done(std::move(bytes));
    return;
  }
  const auto [place, added] = searches_.try_emplace(key, clock_);
  place->second.waiting.push_back(std::move(done));
  if (added) {
    try_next(key);
  }
}

void blob_fetcher::try_next(const std::string& hash) {
  search& under_way = searches_.at(hash);
  if (under_way.tries == max_tries) {
    log::warn("no site-mate or origin supplied a base segment");
    util::counter("touchline_base_fetch_failures_total", "Base segments that nobody supplied in time.")
        .Increment();
    arrived(hash, nullptr);
    return;
  }
  if (const std::vector<node_id> suppliers = beats_.suppliers(); !suppliers.empty()) {
    wire::packet packet;
    packet.mutable_wanted()->set_hash(hash);
    send(peers_, suppliers[under_way.tries % suppliers.size()], packet);
  }
  ++under_way.tries;
  under_way.retry.once(try_ms, [this, hash] { try_next(hash); });
}

void blob_fetcher::arrived(const std::string& hash, const shared_bytes& bytes) {
  if (auto found = searches_.extract(hash)) {
    for (const callback& done : found.mapped().waiting) {
      done(bytes);
    }
  }
}

}  // namespace touchline::feed
