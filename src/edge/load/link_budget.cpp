#include "edge/load/link_budget.h"

#include <algorithm>
#include <cmath>

#include "edge/load/capacity.h"
#include "model/tunables.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// A burst that takes this many times what the stated rate allows shows that the rate is wrong. Other nodes'
/// traffic and the send window's caution add a seventh or so.
constexpr double unexplained = 1.35;
/// The own lines of fewer can all slow at once, so even the fastest of those must be about to fall behind.
constexpr double min_witnesses = 20;
/// In a period, of a machine whose window has not been cut, while others find their links full.
constexpr std::uint32_t min_unmeasured_growth = 80;
constexpr millis doubt_ms = 30'000;
constexpr millis review_ms = segment_period_ms / 4;
/// What a new connection is sent outside the send window, which is mostly its certificates.
constexpr double handshake_bytes = 3000;

/// Of those that are known, which 0 is not.
double lower_rate(double one, double other) {
  return one == 0 || other == 0 ? one + other : std::min(one, other);
}

}  // namespace

link_budget::link_budget(util::scheduler& clock, const cluster::map_view& view, viewer_link& link,
                         const viewer_table& viewers, rendition_cap& renditions, double share)
    : clock_(clock),
      view_(view),
      link_(link),
      viewers_(viewers),
      renditions_(renditions),
      estimate_(link.window()),
      reviewer_(clock),
      share_(share) {
  read_rates();
  reviewer_.every(review_ms, [this] { review(); });
}

void link_budget::read_rates() {
  const link_rates rates = link_.rates();
  const auto sharing =
      static_cast<double>(std::ranges::count_if(view_.machines_of(view_.own_site()), [this](node_id peer) {
        return !cluster::is_absent(view_.node(peer));
      }));
  stated_mbit_s_ = lower_rate(rates.own_mbit_s, rates.site_mbit_s / std::max(sharing, 1.0));
  firm_mbit_s_ = rates.own_mbit_s > 0 ? stated_mbit_s_ : lower_rate(stated_mbit_s_, rates.card_mbit_s);
  paired_mbit_s_ = stated_mbit_s_ == 0 ? link_.window().seen_mbit_s() / payload_share : 0;
  link_.window().set_link_rate(stated_mbit_s_ * payload_share);
}

void link_budget::segment_sent(millis duration_ms) {
  segment_ms_ = duration_ms;
  estimate_.segment_sent(duration_ms, viewers_.watching_here());
}

void link_budget::review() {
  estimate_.review_downloads();
  const std::uint64_t before = std::exchange(accepted_, link_.connections_accepted());
  if (stated_mbit_s_ == 0) {
    return;
  }
  handshakes_fill_ =
      static_cast<double>(accepted_ - before) * handshake_bytes / (stated_mbit_s_ * part() * 125 * review_ms);
  handshakes_ms_ += handshakes_fill_ * review_ms;
  const double viewers = viewers_.watching_here();
  const double speed = estimate_.bytes_per_ms();
  const double leaving_ms = speed > 0 ? viewers * estimate_.bytes_per_viewer() / speed : 0;
  const double arriving_ms = static_cast<double>(estimate_.slowed_download_ms() * segment_period_ms) /
                             static_cast<double>(std::max(segment_ms_, segment_period_ms));
  const double took_ms =
      std::max(leaving_ms, viewers < min_witnesses ? arriving_ms * share_ * 2 / 3 : arriving_ms);
  if (took_ms > tune::max_link_fill() * share_ * segment_period_ms &&
      took_ms > unexplained * ((viewers * stated_ms_per_viewer()) + handshakes_ms_)) {
    if (!corrected()) {
      log::warn("the link carries less than link_mbit_s says, so joins go by what it delivers",
                {{"stated_mbit_s", std::lround(stated_mbit_s_)}, {"burst_ms", std::lround(took_ms)}});
    }
    doubted_until_ms_ = clock_.now_ms() + doubt_ms;
  }
}

void link_budget::end_period() {
  read_rates();
  const std::uint32_t throughout = std::min(served_, viewers_.watching_here());
  served_ = viewers_.watching_here();
  joins_ = viewers_.joins();
  handshakes_ms_ /= 2;
  if (const double speed = estimate_.bytes_per_ms(); !corrected() || speed > 0) {
    speed_gauge_.Set(std::round(corrected() ? speed * 8000 : stated_mbit_s_ * 1e6));
  }
  link_use served = estimate_.end_period(served_);
  if (!corrected()) {
    served = {.busy_ms = time_to_carry_ms(viewers_.live_here()), .queued = true};
  }
  wanted_over_served_ = renditions_.observe(served);
  const double planned = reserved_.bytes() / std::max(viewers_.count_here(), 1U);
  const double unplanned = std::max((estimate_.bytes_per_viewer() * wanted_over_served_) - planned,
                                    estimate_.other_bytes_per_viewer());
  // What newcomers were sent as they joined does not recur.
  unplanned_bytes_.add(unplanned * throughout, served_);
}

double link_budget::stated_bytes_per_ms() const {
  return stated_mbit_s_ * part() * payload_share * 125;
}

double link_budget::stated_ms_per_viewer() const {
  const double seen_bytes = estimate_.bytes_per_viewer();
  return stated_mbit_s_ > 0
             ? (seen_bytes > 0 ? seen_bytes : reserved_.playing_bytes()) / stated_bytes_per_ms()
             : 0;
}

millis link_budget::time_to_carry_ms(std::size_t viewers) const {
  const double each_ms = std::max(stated_ms_per_viewer(), corrected() ? estimate_.ms_per_viewer() : 0);
  return std::lround(static_cast<double>(viewers) * each_ms);
}

double link_budget::ms_per_byte() const {
  const double speed =
      lower_rate(stated_bytes_per_ms(), corrected() ? estimate_.bytes_per_ms() * tune::max_link_fill() : 0);
  return speed > 0 ? 1 / speed : 0;
}

millis link_budget::time_for_segments_ms(std::size_t viewers) const {
  return std::lround(static_cast<double>(time_to_carry_ms(viewers)) * estimate_.segment_share());
}

void link_budget::describe(audience& has) const {
  const double measured = unplanned_bytes_.each();
  const double overhead = measured > 0 ? measured : usual_overhead_bytes;
  has.here = viewers_.count_here();
  if (reserved_.newcomer_bytes() + measured > 0) {
    has.dearest_bytes = reserved_.newcomer_bytes() + overhead;
    has.bytes = has.here * (reserved_.bytes() > 0 ? overhead : has.dearest_bytes) + reserved_.bytes();
  }
  if (corrected()) {
    const double each_bytes = has.here > 0 ? has.bytes / has.here : has.dearest_bytes;
    const auto by_pairs = [&](double share) {
      const double bytes = paired_mbit_s_ * part() * 125 * segment_period_ms * tune::max_link_fill() * share;
      return bytes > 0 && each_bytes > 0 ? std::max(whole_viewers(bytes / each_bytes), 1U) : no_limit;
    };
    has.seen_for_joins = std::min(corrected_limit(), by_pairs(share_));
    has.seen_in_all = std::min(delivered_limit(1), by_pairs(1));
  }
}

std::uint32_t link_budget::delivered_limit(double share) const {
  const double each_ms = estimate_.worst_ms_per_viewer() * wanted_over_served_;
  const double usable_ms = segment_period_ms * tune::max_link_fill() * share;
  return each_ms > 0 ? std::max(whole_viewers(usable_ms / each_ms), 1U) : no_limit;
}

std::uint32_t link_budget::corrected_limit() const {
  // On a shared bottleneck, room that one machine gains is taken from others.
  const auto owed = std::clamp<std::int64_t>(-others_room_, 0, std::max<std::int64_t>(estimated_room(), 0));
  const auto fitting = static_cast<std::uint32_t>(delivered_limit(share_) - owed);
  // What fits is known only once those admitted have had a burst, so a period fills a third of it at most.
  const std::uint32_t shown = fitting == no_limit ? no_limit : std::min(fitting, served_ + (fitting / 3) + 1);
  // The last machine to notice a shared bottleneck would otherwise get the crowd that the others turn away.
  // This is a pace for joins, and says nothing of the room that is left until they have used it up.
  const bool grown = !link_.window().link_limited() && others_room_ < 0 &&
                     viewers_.joins() - joins_ >= std::max(served_ / 3, min_unmeasured_growth);
  return std::min({shown, link_.window().clients_allowed(),
                   grown || full_download_ms() > 0 ? viewers_.watching_here() : no_limit});
}

double link_budget::fill(millis download_ms) const {
  return static_cast<double>(download_ms) * wanted_over_served_ /
         (tune::max_link_fill() * share_ * static_cast<double>(std::max(segment_ms_, segment_period_ms)));
}

millis link_budget::full_download_ms() const {
  // Those who came when a link was already full have never been quicker, so the word of other machines that
  // it is full will do as well, unless they speak for far fewer viewers.
  const bool believed = others_room_ < 0 && 2 * others_on_full_links_ >= viewers_.watching_here();
  const millis download_ms =
      std::max(estimate_.shared_download_ms(), believed ? estimate_.download_if_shared_ms() : 0);
  return corrected() && fill(download_ms) > 1 ? download_ms : 0;
}

std::int64_t link_budget::estimated_room() const {
  if (!corrected()) {
    return 0;
  }
  if (estimate_.bytes_per_ms() == 0 && viewers_.arriving() > link_.window().newcomers_allowed()) {
    return -1;  // it has yet to learn by how many
  }
  const std::int64_t room =
      estimate_.bytes_per_ms() > 0 ? std::int64_t{delivered_limit(share_)} - viewers_.count_here() : 0;
  // By its own measure alone, or two machines could keep each other full.
  const double own_fill = fill(estimate_.shared_download_ms());
  const std::int64_t watching = viewers_.watching_here();
  return own_fill > 1 ? std::min(room, std::int64_t{whole_viewers(static_cast<double>(watching) / own_fill)} -
                                           watching)
                      : room;
}

std::uint32_t link_budget::joins_allowed() const {
  const double each_ms = std::max(stated_ms_per_viewer(), corrected() ? estimate_.ms_per_viewer() : 0);
  const auto carried_in = [each_ms](double span_ms) { return each_ms > 0 ? span_ms / each_ms : no_limit; };
  if (!corrected()) {
    // A newcomer takes the newest segment as well as the next, so one period fills half of the share at most.
    const double watching = viewers_.watching_here();
    const double newcomers = std::max(watching - served_, 0.0);
    // Those first segments must also fit beside the burst and the handshakes of all who call, refused or not.
    const auto joined = static_cast<double>(viewers_.joins() - joins_);
    const double left =
        carried_in((tune::max_link_fill() - handshakes_fill_) * segment_period_ms) - watching - joined;
    return std::min(until_over(carried_in(share_ * segment_period_ms / 2) - newcomers),
                    std::max(until_over(left / 2), joined > 0 ? 0U : 1U));
  }
  // A link that goes on filling after joins have stopped is being filled by those that this machine spills.
  constexpr double well_over = 1.25;
  if (fill(estimate_.shared_download_ms()) > well_over) {
    return 0;
  }
  const double unmeasured = estimate_.bytes_per_ms() == 0 ? link_.window().newcomers_allowed() : no_limit;
  return until_over(std::min(carried_in(on_time_ms), unmeasured) - viewers_.arriving());
}

}  // namespace touchline::edge
