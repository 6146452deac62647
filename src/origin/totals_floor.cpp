#include "origin/totals_floor.h"

#include <numeric>

namespace touchline::origin {
namespace {

constexpr const char* floors_key = "totals/floors";
constexpr millis save_period_ms = 2000;

}  // namespace

totals_floor::totals_floor(util::scheduler& clock, const cluster::cluster_clock& time, etcd& store,
                           metadata_cache& matches, sessions::origin_sessions& sessions)
    : time_(time),
      store_(store),
      matches_(matches),
      sessions_(sessions),
      load_retry_(clock, store.retries()),
      timer_(clock) {
  load();
}

void totals_floor::load() {
  store_.run({.reads = {{.first = floors_key}}}, [this](const outcome& result) {
    if (!result.answered()) {
      load_retry_.retry([this] { load(); });
      return;
    }
    load_retry_.reset();
    for (const key_value& entry : result.reads.front()) {
      floors_.ParseFromString(entry.value);
    }
    for (const auto& [match, floor] : floors_.matches()) {
      sessions_.expect_at_least(match, floor.total(), floor.seen_ms());
    }
    timer_.every(save_period_ms, [this] { save(); });
  });
}

void totals_floor::save() {
  const std::optional<millis> now_ms = time_.now_ms();
  if (!now_ms || !matches_.current()) {
    return;
  }
  stored_floors open;
  for (const auto& [id, match] : matches_.matches()) {
    if (match.video().has_final_totals() || match.video().info().deleted()) {
      continue;
    }
    stored_floor& floor = (*open.mutable_matches())[id] = (*floors_.mutable_matches())[id];
    const auto counts = sessions_.impressions().totals_of(id).value_or(sessions::totals{}).by_sponsor;
    if (const std::uint64_t total = std::reduce(counts.begin(), counts.end()); total > floor.total()) {
      floor.set_total(total);
      floor.set_seen_ms(*now_ms);
      unsaved_ = true;
    }
  }
  floors_ = std::move(open);
  if (std::exchange(unsaved_, false)) {
    matches_.write({.puts = {{floors_key, floors_.SerializeAsString()}}},
                   [this](const outcome& result) { unsaved_ |= !result.answered(); });
  }
}

}  // namespace touchline::origin
