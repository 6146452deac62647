#include "sessions/replica/presence_log.h"

#include "sessions/model/idle_time.h"
#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

/// A viewer whose edge is cut off goes unreported for a lease, a segment, a failover and another round.
constexpr millis round_memory_ms = 10'000;
/// A viewer's last acknowledgements are sent after it leaves, so a departure must outlast their round.
constexpr millis departure_memory_ms = 2 * lease_ms;

std::optional<millis> idle_in(std::string_view records, std::string_view idle, const session_key& key) {
  record_reader reader(records);
  for (std::size_t index = 0; index < idle.size() && reader.next(); ++index) {
    if (reader.key() == key && idle[index] != 0) {
      return unpack_idle(idle[index]);
    }
  }
  return std::nullopt;
}

}  // namespace

void add_presence(const last_fetch& fetch, wire::answer& answer) {
  const auto idle_ms = static_cast<std::uint32_t>(fetch.idle_ms);
  if (!answer.has_idle_ms() || idle_ms < answer.idle_ms()) {
    answer.set_idle_ms(idle_ms);
  }
  if (fetch.hung_up && !answer.has_departed_ms()) {
    answer.set_departed_ms(idle_ms);
  }
}

void presence_log::observe(shard_id shard, const wire::batch& batch, wire::answer& answer) {
  const millis now_ms = clock_.now_ms();
  for (const auto& [log, memory_ms] :
       {std::pair(&rounds_, round_memory_ms), {&departures_, departure_memory_ms}}) {
    while (!log->empty() && now_ms - log->front().heard_ms > memory_ms) {
      log->pop_front();
    }
  }
  if (!batch.idle().empty()) {
    rounds_.push_back({now_ms, shard, batch.records(), batch.idle()});
  } else if (batch.query() == wire::departure) {
    departures_.push_back({now_ms, shard, batch.records()});
  } else if (batch.query() == wire::presence) {
    answer_query(shard, batch, answer);
  }
}

void presence_log::answer_query(shard_id shard, const wire::batch& query, wire::answer& answer) const {
  record_reader asked(query.records());
  if (!asked.next()) {
    return;
  }
  // A key has 64 random bits, so its bytes do not turn up by chance.
  const auto mentions_it = [&, key = query.records().substr(0, packed_key_bytes)](const entry& each) {
    return each.shard == shard && each.records.find(key) != std::string::npos;
  };
  const millis now_ms = clock_.now_ms();
  for (const entry& round : rounds_) {
    if (const auto idle_ms =
            mentions_it(round) ? idle_in(round.records, round.idle, asked.key()) : std::nullopt) {
      add_presence({*idle_ms + now_ms - round.heard_ms}, answer);
    }
  }
  for (const entry& departure : departures_) {
    if (mentions_it(departure)) {
      answer.set_departed_ms(static_cast<std::uint32_t>(now_ms - departure.heard_ms));
    }
  }
}

}  // namespace touchline::sessions
