#include "sessions/replica/presence_log.h"

#include <algorithm>

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

/// A viewer's last acknowledgements are sent after it leaves, so a departure must outlast their round.
constexpr millis departure_memory_ms = 2 * lease_ms;

}  // namespace

void presence_log::observe(shard_id shard, const wire::batch& batch, wire::answer& answer) {
  const millis now_ms = clock_.now_ms();
  for (const auto& [log, memory_ms] : {std::pair(&rounds_, lease_ms), {&departures_, departure_memory_ms}}) {
    while (!log->empty() && now_ms - log->front().heard_ms > memory_ms) {
      log->pop_front();
    }
  }
  if (batch.query() == wire::record_updates) {
    rounds_.push_back({now_ms, shard, batch.records()});
  } else if (batch.query() == wire::departure) {
    departures_.push_back({now_ms, shard, batch.records()});
  } else if (batch.query() == wire::presence) {
    const std::string_view key = std::string_view(batch.records()).substr(0, packed_key_bytes);
    answer.set_leased(mentions(rounds_, shard, key));
    answer.set_departed(mentions(departures_, shard, key));
  }
}

/// A key is 96 random bits, so its bytes do not turn up by chance.
bool presence_log::mentions(const std::deque<entry>& log, shard_id shard, std::string_view key) {
  return std::ranges::any_of(log, [&](const entry& each) {
    return each.shard == shard && each.records.find(key) != std::string::npos;
  });
}

}  // namespace touchline::sessions
