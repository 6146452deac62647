#include "sessions/replica/picture_log.h"

#include <algorithm>
#include <utility>

#include "sessions/model/record_codec.h"
#include "sessions/model/segment_ranges.h"
#include "sessions/session_store.h"

namespace touchline::sessions {
namespace {

constexpr millis picture_sweep_ms = 60'000;
constexpr std::size_t max_claims = 32;

}  // namespace

void picture_log::observe(const wire::batch& batch, wire::answer& answer) {
  const millis now_ms = clock_.now_ms();
  if (now_ms - swept_ms_ >= picture_sweep_ms) {
    swept_ms_ = now_ms;
    absl::erase_if(sessions_,
                   [now_ms](const auto& each) { return now_ms - each.second.heard_ms > picture_memory_ms; });
  }
  auto told = batch.pictures().begin();
  record_reader records(batch.records());
  for (std::uint32_t index = 0; told != batch.pictures().end() && records.next(); ++index) {
    if (told->index() == index) {
      take(batch.drawn(), *told++, sessions_[records.key()], answer);
    }
  }
}

void picture_log::take(const wire::draw_report& round, const wire::picture_report& told, history& past,
                       wire::answer& answer) const {
  picture_report news = picture_report::from(told);
  past.heard_ms = clock_.now_ms();
  claim own{round.edge(), told.since_ms(), round.serial(), past.heard_ms, std::exchange(news.claimed, {})};
  past.sent.add(news);
  auto* const earlier = std::ranges::find_if(
      past.claims, [&](const claim& each) { return each.edge == own.edge && each.since_ms == own.since_ms; });
  if (earlier != past.claims.end()) {
    if (earlier->serial > own.serial) {  // this round is one that was sent again
      own = *earlier;
    }
    past.claims.erase(earlier);
  } else if (past.claims.size() == max_claims) {
    past.claims.erase(past.claims.begin());
  }
  if (!past.claims.empty()) {
    picture_report others = past.sent;
    for (const claim& each : past.claims) {
      add_ranges(past.heard_ms - each.heard_ms > lease_ms ? others.lapsed : others.claimed, each.segments);
    }
    wire::picture_report& named = *answer.add_pictures();
    named.set_index(told.index());
    others.write(named);
  }
  past.claims.push_back(std::move(own));
}

}  // namespace touchline::sessions
