#include "packages/pacing.h"

#include <algorithm>
#include <numeric>

namespace touchline::packages {
namespace {

/// From a seal until most players have played the segment and sent its receipt.
constexpr millis receipt_delay_ms = 8000;
/// While the totals are silent, the oldest offers are joined.
constexpr int max_offers = 32;
/// What is left of the sums each time that the totals cover more.
constexpr double fading = 0.95;
/// Impressions come a turn at a time, so a small share can earn nothing for long. That says little of the
/// yield.
constexpr double least_evidence = 200;
/// What is on its way is only an estimate, and a goal that was approached from below would never be reached.
constexpr double usual_aim = 1.003;
/// The last few turns fall to few viewers, by chance, and near its time a goal cannot wait for better luck.
constexpr double aim_when_due = 1.008;

}  // namespace

void note_segment(pacing& state, std::uint32_t sponsor, double offer, millis now_ms,
                  const delivery_so_far& delivery) {
  const auto is_covered = [&] { return state.offers_ms(0) + receipt_delay_ms <= delivery.as_of_ms; };
  const std::uint64_t counted =
      std::max(state.counted(), sponsor < delivery.by_sponsor.size() ? delivery.by_sponsor[sponsor] : 0);
  if (!state.offers().empty() && is_covered() && state.earned() > least_evidence) {
    state.set_offered(state.offered() * fading);
    state.set_earned(state.earned() * fading);
  }
  if (!state.offers().empty()) {  // what it had before it had a goal says nothing of the yield
    state.set_earned(state.earned() + static_cast<double>(counted - state.counted()));
  }
  state.set_counted(counted);
  state.add_offers(static_cast<float>(offer));
  state.add_offers_ms(now_ms);
  while (state.offers_size() > 1) {
    if (is_covered()) {
      state.set_offered(state.offered() + state.offers(0));
    } else if (state.offers_size() > max_offers) {
      state.set_offers(1, state.offers(0) + state.offers(1));
    } else {
      break;
    }
    state.mutable_offers()->erase(state.offers().begin());
    state.mutable_offers_ms()->erase(state.offers_ms().begin());
  }
}

double share_to_finish(const pacing& state, std::uint64_t goal, double segments, std::uint64_t viewers,
                       bool is_due) {
  const double uncovered = std::reduce(state.offers().begin(), state.offers().end(), 0.0);
  // Prompt receipts make the yield look higher than it is, so only what is certain takes it past 1.
  const double yield = std::min((state.earned() + 1) / (state.offered() + 1),
                                std::max(state.earned() / (state.offered() + uncovered + 1), 1.0));
  // No offer earns twice, so what is beyond those that are covered has come early, or was offered to viewers
  // whom the census had yet to count. That trails by about a segment, and only a goal that is due relies on
  // it.
  const double early =
      is_due ? std::max(state.earned() - state.offered() - static_cast<double>(viewers), 0.0) : 0;
  const double on_the_way = std::max((yield * uncovered) - early, 0.0);
  const double aim = is_due ? aim_when_due : usual_aim;
  const double left = (aim * static_cast<double>(goal)) - static_cast<double>(state.counted()) - on_the_way;
  return left <= 0 || state.counted() >= goal
             ? 0
             : left / (yield * segments * static_cast<double>(std::max<std::uint64_t>(viewers, 1)));
}

}  // namespace touchline::packages
