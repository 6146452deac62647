#include "edge/load/reservations.h"

#include <algorithm>

#include "edge/load/capacity.h"
#include "manifest/targets.h"
#include "media/planned_rate.h"
#include "model/replay.h"
#include "model/tracks.h"
#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// The newest segment's, or the most that two of those held have reached, however far apart.
double recurring_bytes(const feed::match& match, track_id id) {
  double newest = 0;
  double most = 0;
  double twice = 0;
  for (const auto& held : match.seals) {
    const model::seal& sealed = held->sealed;
    if (model::has_track(sealed, id)) {
      const model::bit_rates& rates = sealed.tracks().empty() ? sealed.rates() : sealed.tracks(id).rates();
      newest = static_cast<double>(rates.latest()) * sealed.duration_ms() / 8000;
      twice = std::max(twice, std::min(newest, most));
      most = std::max(most, newest);
    }
  }
  return std::max(newest, twice);
}

double planned_bytes(const feed::match& match, track_id id) {
  const std::string_view init = match.newest_init ? *match.newest_init : std::string_view();
  const auto rate = static_cast<double>(media::planned_bits_per_s(match.newest_seal(), id, init));
  return std::max(burst_bytes(rate, manifest::usual_segment_ms(match)), recurring_bytes(match, id));
}

}  // namespace

reservations::plan reservations::plan_of(const feed::match& match) {
  const model::catalogue& choices = match.info.choices();
  const double stated = choices.max_kbit_s() * 1000.0;
  if (match.seals.empty()) {
    return {.dearest = burst_bytes(stated > 0 ? stated : tune::unseen_video_mbit_s() * 1e6,
                                   millis{choices.max_segment_s()} * 1000)};
  }
  const model::seal& newest = match.newest_seal();
  plan made{.made_before = match.next(), .in_parts = !newest.parts().empty()};
  double picture = 0;
  double sound = 0;
  for (track_id id = 0; model::has_track(newest, id); ++id) {
    made.by_rendition.push_back(planned_bytes(match, id));
    if (newest.tracks().empty() || !newest.tracks(id).absent()) {
      double& most = model::is_separate_audio(newest, id) ? sound : picture;
      most = std::max(most, made.by_rendition.back());
    }
  }
  made.dearest = std::max(picture + sound, burst_bytes(stated, manifest::usual_segment_ms(match)));
  for (double& bytes : made.by_rendition) {
    bytes = (std::min(bytes, picture) + sound) * made.dearest / std::max(picture + sound, 1.0);
  }
  return made;
}

void reservations::match_changed(const feed::match& match) {
  const match_id id = match.info.id();
  if (match.info.deleted() || (match.info.ended_ms() != 0 && !model::is_replay(match.info))) {
    plans_[id] = {};
    total_.reset();
  } else if (plan& known = plans_[id]; match.seals.empty() || known.made_before != match.next()) {
    known = plan_of(match);
    total_.reset();
  }
}

const reservations::total& reservations::sum() const {
  if (total_ && total_->version == viewers_.demand_version()) {
    return *total_;
  }
  total& made = total_.emplace(total{.version = viewers_.demand_version()});
  const auto expect = [&made](const plan& each) {
    made.newcomer_bytes = std::max(made.newcomer_bytes, each.dearest);
    made.playing_bytes = std::max(made.playing_bytes, each.made_before > 0 ? each.dearest : 0);
    made.in_parts = made.in_parts || each.in_parts;
  };
  double unplanned = 0;  // their match has yet to reach this edge
  for (const auto& [wanted, viewers] : viewers_.demand()) {
    if (const auto found = plans_.find(wanted.first); found != plans_.end()) {
      const plan& known = found->second;
      const bool has_chosen = wanted.second && *wanted.second < known.by_rendition.size();
      made.bytes += viewers * (has_chosen ? known.by_rendition[*wanted.second] : known.dearest);
      expect(known);
    } else {
      unplanned += viewers;
    }
  }
  if (made.newcomer_bytes == 0) {
    for (const auto& [id, known] : plans_) {
      if (known.made_before > 0) {
        expect(known);
      }
    }
  }
  made.bytes += unplanned * made.newcomer_bytes;
  return made;
}

}  // namespace touchline::edge
