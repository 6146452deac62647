#include "sessions/replica/missed_ads.h"

#include "sessions/model/record_codec.h"

namespace touchline::sessions {
namespace {

constexpr millis memory_ms = 120'000;
constexpr millis sweep_ms = 10'000;

}  // namespace

void missed_ads::observe(const wire::batch& batch, wire::answer& answer) {
  if (!batch.has_drawn() || (missed_.empty() && batch.missed_ads().empty())) {
    return;
  }
  const millis now_ms = clock_.now_ms();
  if (now_ms - swept_ms_ >= sweep_ms) {
    swept_ms_ = now_ms;
    absl::erase_if(missed_, [now_ms](const auto& each) { return now_ms - each.second.heard_ms > memory_ms; });
  }
  auto told = batch.missed_ads().begin();
  record_reader records(batch.records());
  for (std::uint32_t index = 0; records.next(); ++index) {
    if (told != batch.missed_ads().end() && told->index() == index) {
      missed_[records.key()] = {told++->first_segment(), now_ms};
    } else if (const auto found = missed_.find(records.key()); found != missed_.end()) {
      wire::missed_ad& named = *answer.add_missed_ads();
      named.set_index(index);
      named.set_first_segment(found->second.first_segment);
    }
  }
}

}  // namespace touchline::sessions
