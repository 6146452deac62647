#include "edge/load/rendition_cap.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "model/tracks.h"
#include "model/tunables.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// The next segment may have been named already, and the one after must be fetched and measured.
constexpr int windows_to_take_effect = 3;
constexpr int max_backoff = 16;

/// 1 when the link can only just carry a period's responses, which held `length_ms` of video each.
double link_fill(const link_use& link, double length_ms) {
  // A very short part's time is mostly its round trip, which no rendition shortens.
  const double allowed_ms = std::max<double>(length_ms, on_time_ms);
  // A few viewers never make a queue, however thin the link. But then even the fastest can hardly keep up.
  return std::max(link.queued ? static_cast<double>(link.busy_ms) / segment_period_ms : 0,
                  static_cast<double>(link.download_ms) / allowed_ms);
}

bool is_rung(const model::track& each) {
  return model::is_video(each) && !each.absent();
}

/// The renditions that can stand in for this one, and itself, highest first.
absl::InlinedVector<track_id, 8> ladder_of(const model::seal& sealed, track_id wanted) {
  absl::InlinedVector<track_id, 8> rungs;
  for (track_id id = 0; std::cmp_less(id, sealed.tracks_size()); ++id) {
    if (is_rung(sealed.tracks(id)) && model::has_track(sealed, wanted) &&
        model::are_like(sealed.tracks(id), sealed.tracks(wanted))) {
      rungs.push_back(id);
    }
  }
  std::ranges::sort(rungs, std::greater{}, [&](track_id id) {
    return std::tuple(sealed.tracks(id).height(), sealed.tracks(id).peak_bits_per_s(), id);
  });
  return rungs;
}

track_id stand_in(const model::seal& sealed, track_id wanted, std::size_t withdrawn) {
  if (withdrawn == 0) {
    return wanted;
  }
  const auto rungs = ladder_of(sealed, wanted);
  const auto rank = static_cast<std::size_t>(std::ranges::find(rungs, wanted) - rungs.begin());
  return rank == rungs.size() ? wanted : rungs[std::clamp(withdrawn, rank, rungs.size() - 1)];
}

}  // namespace

track_id lowest_rendition(const feed::match& match, segment_number number, track_id wanted) {
  const auto held = match.find_or_open(number);
  return stand_in(held ? held->sealed : match.newest_seal(), wanted, SIZE_MAX);
}

track_id rendition_cap::track_for(const feed::match& match, segment_number number, track_id wanted) {
  if (match.newest_seal().tracks().empty()) {
    return wanted;
  }
  const match_id id = match.info.id();
  // An earlier process may have named all that there is, and hinted at the next part.
  segment_number& fixed_until =
      fixed_until_.try_emplace(id, match.next() + (match.newest_seal().parts().empty() ? 0 : 1))
          .first->second;
  if (number >= fixed_until) {
    if (withdrawn_at(id, fixed_until) != withdrawn_) {
      histories_[id][fixed_until] = withdrawn_;
      on_change_(histories_);
    }
    fixed_until = number + 1;
  }
  const auto held = match.find_or_open(number);
  return stand_in(held ? held->sealed : match.newest_seal(), wanted, withdrawn_at(id, number));
}

std::size_t rendition_cap::withdrawn_at(match_id match, segment_number number) const {
  const auto history = histories_.find(match);
  if (history == histories_.end()) {
    return 0;
  }
  const auto later = history->second.upper_bound(number);
  return later == history->second.begin() ? 0 : std::prev(later)->second;
}

void rendition_cap::resume(withdrawals saved, std::function<void(const withdrawals&)> on_change) {
  histories_ = std::move(saved);
  on_change_ = std::move(on_change);
}

bool rendition_cap::is_withdrawn(const feed::match& match, track_id track) const {
  return stand_in(match.newest_seal(), track, withdrawn_) != track;
}

void rendition_cap::requested(const feed::match& match, track_id wanted, track_id served, bool part) {
  const model::seal& newest = match.newest_seal();
  if (newest.tracks().empty()) {
    return;
  }
  const double length_ms =
      static_cast<double>(newest.duration_ms()) / std::max(part ? newest.parts_size() : 1, 1);
  const auto size = [&](track_id id) {
    return static_cast<double>(newest.tracks(id).peak_bits_per_s()) * length_ms;
  };
  demand_.served += size(served);
  demand_.served_by_length += size(served) * length_ms;
  demand_.wanted += size(wanted);
  demand_.one_rung_higher +=
      size(served == wanted ? wanted : stand_in(newest, wanted, std::max<std::size_t>(withdrawn_, 1) - 1));
  demand_.most_rungs =
      std::max<std::size_t>(demand_.most_rungs, std::ranges::count_if(newest.tracks(), is_rung));
}

void rendition_cap::match_changed(const feed::match& match) {
  if (match.info.deleted()) {
    histories_.erase(match.info.id());
    fixed_until_.erase(match.info.id());
  }
}

double rendition_cap::observe(link_use link) {
  const demand seen = std::exchange(demand_, {});
  const auto scaled = [&](double sum) { return seen.served > 0 ? sum / seen.served : 1; };
  const double fill = link_fill(link, scaled(seen.served_by_length));
  ++windows_since_change_;
  windows_with_room_ =
      fill * scaled(seen.one_rung_higher) < tune::raise_rendition_below() ? windows_with_room_ + 1 : 0;
  if (just_raised_ && windows_since_change_ * segment_period_ms > 2 * tune::raise_rendition_after_ms()) {
    just_raised_ = false;
    backoff_ = 1;
  }
  if (fill > tune::lower_rendition_above() && withdrawn_ + 1 < seen.most_rungs &&
      (withdrawn_ == 0 || just_raised_ || windows_since_change_ >= windows_to_take_effect)) {
    backoff_ = std::min(just_raised_ ? 2 * backoff_ : backoff_, max_backoff);
    withdraw(withdrawn_ + 1, fill);
  } else if (withdrawn_ > 0 &&
             windows_with_room_ * segment_period_ms >= backoff_ * tune::raise_rendition_after_ms()) {
    withdraw(withdrawn_ - 1, fill);
  }
  return scaled(seen.wanted);
}

void rendition_cap::withdraw(std::size_t rungs, double fill) {
  const auto percent = std::lround(100 * fill);
  just_raised_ = rungs < withdrawn_;
  if (!just_raised_) {
    log::warn("the link is full, so a lower rendition is sent",
              {{"withdrawn", rungs}, {"percent_full", percent}});
  } else {
    log::info("the link has room for a higher rendition", {{"withdrawn", rungs}, {"percent_full", percent}});
  }
  withdrawn_ = rungs;
  withdrawn_gauge_.Set(static_cast<double>(rungs));
  windows_since_change_ = 0;
  windows_with_room_ = 0;
}

}  // namespace touchline::edge
