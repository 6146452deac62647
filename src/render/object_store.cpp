#include "render/object_store.h"

#include <algorithm>

#include "model/tunables.h"

namespace touchline::render {
namespace {

bool in_use(const source& held) {
  return held.now == source::state::preparing ||
         std::ranges::any_of(held.objects, [](const auto& each) { return each.second.awaited(); });
}

/// A burst's table had room for spliced objects and parts too, which are gone once they are delivered.
void shrink(source& held) {
  if (held.arrived() && !held.open && held.objects.bucket_count() > 3 * held.objects.size()) {
    held.objects.rehash(0);
  }
}

std::size_t max_bytes() {
  return tune::cache_mib() << 20;
}

}  // namespace

std::size_t size_of(const buffer_chain& chain) {
  std::size_t bytes = 0;
  for (const shared_bytes& buffer : chain) {
    bytes += buffer->size();
  }
  return bytes;
}

object_store::object_store(util::scheduler& clock, const feed::follower& feed, eviction_handler on_evicted)
    : clock_(clock),
      feed_(feed),
      on_evicted_(std::move(on_evicted)),
      age_timer_(clock, util::priority::upkeep),
      size_timer_(clock) {
  age_timer_.every(segment_period_ms, [this] { evict(); });
}

source& object_store::use(const source_key& key) {
  source& held = sources_[key];
  held.used_ms = clock_.now_ms();
  return held;
}

source* object_store::find(const source_key& key) {
  const auto found = sources_.find(key);
  return found == sources_.end() ? nullptr : &found->second;
}

object* object_store::find(const object_key& key) {
  source* held = find(key.source);
  if (held == nullptr) {
    return nullptr;
  }
  const auto found = held->objects.find(key.variant);
  return found == held->objects.end() ? nullptr : &found->second;
}

void object_store::charge(source& holder, std::size_t bytes) {
  holder.bytes += bytes;
  bytes_ += bytes;
  if (bytes_ > max_bytes() && !size_timer_.pending()) {
    size_timer_.once(0, [this] { evict(); });
  }
}

bool object_store::expired(const source_key& key, const source& held) const {
  if (held.arrived()) {
    return clock_.now_ms() - held.used_ms > tune::cache_age_ms() && !in_use(held);
  }
  // Requests for a segment that is still to come must outlast a stalled encoder.
  const feed::match* match = feed_.find(key.match);
  return match == nullptr || (match->info.ended_ms() != 0 && key.sequence >= match->info.segment_count());
}

void object_store::evict() {
  std::vector<std::map<source_key, source>::iterator> by_use;
  for (auto next = sources_.begin(); next != sources_.end();) {
    if (expired(next->first, next->second)) {
      on_evicted_(next->first, next->second);
      bytes_ -= next->second.bytes;
      next = sources_.erase(next);
    } else {
      shrink(next->second);
      by_use.push_back(next++);
    }
  }
  std::ranges::sort(by_use, {}, [](const auto& entry) { return entry->second.used_ms; });
  for (auto oldest = by_use.begin(); oldest != by_use.end() && bytes_ > max_bytes(); ++oldest) {
    source& held = (*oldest)->second;
    if (!held.arrived()) {
      continue;
    }
    on_evicted_((*oldest)->first, held);
    bytes_ -= std::exchange(held.bytes, 0);
    if (in_use(held)) {
      erase_if(held.objects,
               [](const auto& each) { return !each.second.body.empty() && !each.second.awaited(); });
    } else {
      sources_.erase(*oldest);
    }
  }
  bytes_gauge_.Set(static_cast<double>(bytes_));
}

}  // namespace touchline::render
