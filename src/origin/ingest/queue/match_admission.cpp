#include "origin/ingest/queue/match_admission.h"

namespace touchline::origin {
namespace {

/// The rest is for bursts, and for catching up.
constexpr double max_busy_share = 0.85;
/// If the cores are full with fewer matches than this, something else has filled them.
constexpr std::size_t matches_always_admitted = 100;
constexpr millis sample_period_ms = 1000;
/// A new match's whole cost shows after so many.
constexpr std::size_t samples_to_show = 3;

}  // namespace

match_admission::match_admission(util::scheduler& clock, const metadata_cache& feed,
                                 std::function<double()> busy_share)
    : feed_(feed), read_busy_share_(std::move(busy_share)), sampling_(clock) {
  sample();
  sampling_.every(sample_period_ms, [this] { sample(); });
}

void match_admission::sample() {
  busy_share_ = read_busy_share_();
  match_counts_.push_back(feed_.matches().size());
  if (match_counts_.size() > samples_to_show) {
    match_counts_.pop_front();
  }
}

/// Each match that any origin has just created is taken to cost what the busy ones do.
bool match_admission::has_room() const {
  const std::size_t busy = feed_.busy_matches();
  const std::size_t expected = busy + feed_.matches().size() - match_counts_.front() + 1;
  return busy < matches_always_admitted ||
         busy_share_ * static_cast<double>(expected) <= max_busy_share * static_cast<double>(busy);
}

}  // namespace touchline::origin
