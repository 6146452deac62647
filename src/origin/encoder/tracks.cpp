#include "origin/encoder/tracks.h"

#include <functional>
#include <tuple>

#include "media/silence.h"
#include "media/track_details.h"
#include "model/bit_rates.h"
#include "model/tracks.h"
#include "model/tunables.h"
#include "origin/encoder/description.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/twins.h"
#include "util/bytes.h"

namespace touchline::origin::encoder {
namespace {

std::vector<queued_segment> share_of(const encoder_state& state, const encoder_run& run,
                                     const media_span& led) {
  const millis last_start_ms = led.end_ms() - std::min(media::max_hole_ms, duration_ms(led) / 2);
  std::vector<queued_segment> share;
  for (const queued_segment& next : staged_in(state, run)) {
    const bool fits = share.empty() ? !is_passed(run, next.span, led.start_ms())
                                    : adjoins(share.back().span, next.span) &&
                                          next.span.end_ms() <= led.end_ms() + cut_tolerance_ms(run);
    if (fits && next.span.start_ms() < last_start_ms) {
      share.push_back(next);
    }
  }
  return share;
}

/// Of the segment, or of one track of a multiplex.
std::size_t bytes_of(const staged_segment& segment, std::uint32_t id_in_multiplex) {
  const encoder_track* track = find_in(
      segment.tracks(), [&](const encoder_track& each) { return each.track_id() == id_in_multiplex; });
  return track != nullptr ? track->bytes() : segment.size();
}

/// It is compared with the leader's for the same time, since all of a backlog comes late together.
bool came_too_late(const media_span& span, const encoder_run& leader) {
  const media_span* led =
      find_in(leader.spans(), [&span](const media_span& each) { return !is_behind(each, span.start_ms()); });
  return led != nullptr && !is_in_order(leader) &&
         transit_ms(span) > transit_ms(*led) + tune::late_track_ms();
}

/// It has missed the last two segments, or they keep coming too late to wait for.
bool has_dropped_out(const encoder_run& run, const encoder_run& leader, const media_span& led) {
  return newest_span(run).end_ms() + period_ms(run) + media::max_hole_ms < led.start_ms() ||
         std::ranges::all_of(
             recent_spans(run), [&leader](const media_span& span) { return came_too_late(span, leader); });
}

/// What can supply one track: a run, or one member of a multiplex.
struct supplier {
  encoder_run* run = nullptr;
  int member = -1;

  [[nodiscard]] const encoder_init& init() const {
    return member < 0 ? run->init() : run->init().members(member);
  }
  [[nodiscard]] std::uint32_t id_in_multiplex() const { return member < 0 ? 0 : init().track_id(); }
  [[nodiscard]] bool supplies(const published_track& known) const {
    return known.run() == run->id() && known.id_in_multiplex() == id_in_multiplex();
  }
};

std::vector<supplier> suppliers_in(const std::vector<encoder_run*>& ladder) {
  std::vector<supplier> suppliers;
  for (encoder_run* run : ladder) {
    for (int member = is_multiplex(*run) ? 0 : -1; member < run->init().members_size(); ++member) {
      suppliers.push_back({run, member});
    }
  }
  return suppliers;
}

/// Null if the live encoder does not make that track.
const supplier* supplier_of(const std::vector<supplier>& suppliers, const published_track& known) {
  return find_in(suppliers, [&known](const supplier& each) { return each.supplies(known); });
}

/// A member of a multiplex has none if its samples are missing, or far out of step.
std::vector<queued_segment> share_of(const encoder_state& state, const supplier& from,
                                     const queued_segment& led) {
  if (from.run->id() != state.active_run()) {
    return share_of(state, *from.run, led.span);
  }
  const auto own = span_of(*led.segment, from.init());
  return own && std::abs(own->start_ms() - led.span.start_ms()) <= track_wait_ms
             ? std::vector<queued_segment>{{led.segment, *own}}
             : std::vector<queued_segment>{};
}

/// Its picture size, or its language and channels.
bool same_variety(const model::track& a, const model::track& b) {
  return model::is_video(a) ? a.width() == b.width() && a.height() == b.height()
                            : a.language() == b.language() && a.channels() == b.channels();
}

/// The playlist that gives a run's role may come after its first seals.
void release_mistaken_tracks(encoder_state& state, const std::vector<supplier>& suppliers) {
  for (published_track& known : *state.mutable_tracks()) {
    const supplier* from = supplier_of(suppliers, known);
    if (from != nullptr && model::is_for_accessibility(known.track()) !=
                               model::is_for_accessibility(describe_track(state, from->init()))) {
      known.clear_run();
    }
  }
}

/// Players know a track by its index, so a new encoder's runs take over the likest tracks of the last one's.
void assign_tracks(encoder_state& state, const std::vector<supplier>& suppliers) {
  using rule = std::function<bool(const published_track&, const encoder_init&)>;
  const rule is_alike = [&](const published_track& known, const encoder_init& init) {
    const model::track offered = describe_track(state, init);
    return model::are_like(known.track(), offered) && same_variety(known.track(), offered);
  };
  const rule is_namesake = [&](const published_track& known, const encoder_init& init) {
    return is_alike(known, init) && known.track().name() == describe_track(state, init).name();
  };
  const rule is_same = [&](const published_track& known, const encoder_init& init) {
    return known.init_path() == init.path() && is_namesake(known, init);
  };
  // Encoders differ in which of their ordinary commentaries they call the main one.
  const rule can_serve = [&](const published_track& known, const encoder_init& init) {
    const model::track& chosen = known.track();
    const model::track offered = describe_track(state, init);
    return is_better_than_nothing(chosen, offered) &&
           model::is_for_accessibility(chosen) == model::is_for_accessibility(offered) &&
           (model::is_video(chosen) || chosen.language().empty() || chosen.language() == offered.language());
  };
  const auto give = [](published_track& known, const supplier& from) {
    known.set_run(from.run->id());
    known.set_id_in_multiplex(from.id_in_multiplex());
    known.set_init_path(from.init().path());
  };
  const auto lacks_track = [&state](const supplier& from) {
    return std::ranges::none_of(state.tracks(), std::bind_front(&supplier::supplies, from));
  };
  const auto is_free = [&suppliers](const published_track& known) {
    return supplier_of(suppliers, known) == nullptr;
  };
  release_mistaken_tracks(state, suppliers);
  for (const rule& suits : {is_same, is_namesake, is_alike, can_serve}) {
    for (const supplier& from : suppliers | std::views::filter(lacks_track)) {
      if (published_track* known = find_in(*state.mutable_tracks(), [&](const published_track& each) {
            return is_free(each) && suits(each, from.init());
          })) {
        give(*known, from);
      }
    }
  }
  // Track 0 is never left without a run that can lead, even if it must change its format for one.
  published_track& first = state.tracks().empty() ? *state.add_tracks() : *state.mutable_tracks(0);
  if (is_free(first) || !can_lead(state, supplier_of(suppliers, first)->init())) {
    const supplier* like = find_in(suppliers, [&](const supplier& each) {
      return model::is_video(each.init()) && can_serve(first, each.init());
    });
    const supplier& from = like != nullptr ? *like : suppliers.front();
    for (published_track& known : *state.mutable_tracks()) {
      known.set_run(from.supplies(known) ? 0 : known.run());
    }
    give(first, from);
  }
  for (const supplier& from : suppliers | std::views::filter(lacks_track)) {
    give(state.tracks_size() < 2 * max_tracks ? *state.add_tracks()
                                              : *find_in(*state.mutable_tracks(), is_free),
         from);
  }
}

/// Gives the track the supplier's description and these segments, and notes that its run has had them sealed.
void fill(encoder_state& state, model::track& track, const supplier& from,
          const std::vector<queued_segment>& share, track_set& set) {
  encoder_run& run = *from.run;
  if (const encoder_init* init =
          run.has_sealed() && !share.empty() ? unclaimed_init_before(state, run, *share[0].segment) : nullptr;
      init != nullptr && init->path() == run.init().path() && !is_multiplex(run) && init->members().empty()) {
    claim_init(state, run, *init);
  }
  const model::track before = std::exchange(track, describe_track(state, from.init()));
  const bool carries_on =
      before.has_media() && model::same_format(before, track) && before.width() == track.width();
  track.set_frames_per_1000_s(carries_on ? before.frames_per_1000_s() : 0);
  track.set_independent(!carries_on || before.independent());
  model::track_media& media = *track.mutable_media();
  media.set_init_hash(from.init().hash());
  media.set_timescale(from.init().timescale());
  media.set_id_in_multiplex(from.id_in_multiplex());
  std::size_t bytes = 0;
  for (const auto& [segment, span] : share) {
    const media::segment_timing timing = timing_of(*segment, from.init()).value_or(media::segment_timing{});
    media::add_measures(track, timing, from.init().timescale());
    if (media.hashes().empty()) {
      media.set_media_time(timing.presentation_time);
      media.set_offset_ms(static_cast<std::int32_t>(span.start_ms() - set.start_ms));
    }
    media.add_hashes(segment->hash());
    media.set_duration_ms(media.duration_ms() + static_cast<std::uint32_t>(duration_ms(span)));
    bytes += bytes_of(*segment, from.id_in_multiplex());
    set.taken.push_back({*segment, from.init(), span});
    if (from.member <= 0) {  // a multiplex keeps its first member's time
      *run.mutable_sealed() = span;
      run.set_sealed_sequence(segment->last_sequence());
    }
  }
  if (share.size() == 1 && model::is_video(track)) {
    *media.mutable_further_bases() = share.front().segment->further_bases();
  }
  const model::track& past = carries_on ? before : model::track::default_instance();
  *track.mutable_rates() = model::with_segment(past.rates(), past.peak_bits_per_s(),
                                               model::bits_per_s(bytes, media.duration_ms()));
  track.set_peak_bits_per_s(std::max(past.peak_bits_per_s(), track.rates().latest()));
}

/// Of those that `may_lend` allows, the next lower rendition, or else the next higher. For sound, one in the
/// same language, or else the first.
const model::track* lender_for(const std::vector<model::track>& tracks, const model::track& needy,
                               bool (*may_lend)(const model::track& needy, const model::track& other)) {
  const auto unfitness = [&](const model::track& each) {
    const auto over = model::is_video(needy)
                          ? static_cast<std::int64_t>(each.peak_bits_per_s() - needy.peak_bits_per_s())
                          : 0;
    return std::tuple(each.media().hashes().empty() || each.substituted() || !may_lend(needy, each),
                      !same_variety(each, needy), each.language() != needy.language(), over > 0,
                      std::abs(over));
  };
  const model::track& best = *std::ranges::min_element(tracks, {}, unfitness);
  return std::get<0>(unfitness(best)) ? nullptr : &best;
}

bool is_twin(const model::track& a, const model::track& b) {
  return model::are_like(a, b) && a.channels() == b.channels();
}

void borrow(track_set& set, std::size_t id, const model::track& lender) {
  *set.tracks[id].mutable_media() = lender.media();
  set.tracks[id].set_substituted(true);
  for (std::size_t from = 0; from < set.tracks.size(); ++from) {
    if (&set.tracks[from] == &lender) {
      set.late_starts[id] = set.late_starts[from];
    }
  }
}

/// From the end of the track's last segment, if that is near, to the end of the leader's. False if there is
/// no silence in its codec, or no need for any.
bool fill_with_silence(model::track_media& media, const model::track_media& last, const encoder_init& init,
                       const media_span& led, track_set& set) {
  const millis last_end_ms =
      last.timescale() == 0 ? 0 : media::to_millis(last.media_time(), last.timescale()) + last.duration_ms();
  const millis start_ms =
      std::abs(last_end_ms - led.start_ms()) <= max_segment_ms ? last_end_ms : led.start_ms();
  const auto silence = media::make_silence({.track_id = init.track_id(),
                                            .sample_rate = init.timescale(),
                                            .channels = init.aac_channels(),
                                            .start_ms = start_ms,
                                            .duration_ms = led.end_ms() - start_ms});
  if (!silence) {
    return false;
  }
  media.add_hashes(util::sha256(silence->bytes));
  media.set_media_time(silence->timing.presentation_time);
  media.set_duration_ms(static_cast<std::uint32_t>(silence->timing.duration_ms));
  media.set_offset_ms(static_cast<std::int32_t>(start_ms - set.start_ms));
  set.silences.push_back(silence->bytes);
  return true;
}

/// The init of the run that last supplied the track, unless the track has since borrowed another's.
const encoder_init* former_init(const encoder_state& state, const published_track& known) {
  const encoder_run* run = find_run(state, known.run());
  return run != nullptr && run->init().hash() == known.track().media().init_hash() ? &run->init() : nullptr;
}

void fill_gaps(const encoder_state& state, const std::vector<supplier>& suppliers, const media_span& led,
               bool in_parts, track_set& set) {
  for (std::size_t id = 0; id < set.tracks.size(); ++id) {
    model::track& track = set.tracks[id];
    if (!track.media().hashes().empty()) {
      continue;
    }
    const published_track& known = state.tracks(static_cast<int>(id));
    const supplier* from = supplier_of(suppliers, known);
    set.late_starts[id] = 0;
    const auto borrowed = [&](const auto& may_lend) {
      const model::track* lender = lender_for(set.tracks, track, may_lend);
      if (lender != nullptr) {
        borrow(set, id, *lender);
      }
      return lender != nullptr;
    };
    const auto silenced = [&](const encoder_init* init) {
      track.set_substituted(
          id != 0 && init != nullptr &&
          fill_with_silence(*track.mutable_media(), known.track().media(), *init, led, set));
      return track.substituted();
    };
    const bool filled = borrowed(is_twin) ||
                        (from != nullptr && from->member < 0 && silenced(&from->init())) ||
                        borrowed(model::is_better_than_nothing) ||
                        (from == nullptr && !in_parts && silenced(former_init(state, known)));
    if (!filled) {
      track.mutable_media()->set_duration_ms(static_cast<std::uint32_t>(duration_ms(led)));
    }
  }
}

}  // namespace

bool followers_are_ready(encoder_state& state, const media_span& led) {
  const encoder_run& leader = *find_run(state, state.active_run());
  // An encoder that sends in order sends its master playlist after each track's first segment. In
  // parts, all its tracks are in one stream.
  if (is_in_order(leader) && !is_multiplex(leader) && leader.newest().planned_parts() == 0 &&
      !leader.has_sealed() && master_entries(state, leader.init()).empty()) {
    return false;
  }
  return std::ranges::all_of(active_ladder(state), [&](const encoder_run* run) {
    if (run == &leader || run->ended() || has_dropped_out(*run, leader, led)) {
      return true;
    }
    const std::vector<queued_segment> share = share_of(state, *run, led);
    if (share.empty()) {
      // An encoder's last segment can be shorter than a hole.
      return run->has_sealed() &&
             run->sealed().end_ms() >= led.end_ms() - std::min(media::max_hole_ms, duration_ms(led) / 2);
    }
    const media_span& last = share.back().span;
    return last.end_ms() >= led.end_ms() - media::max_hole_ms ||
           (adjoins(last, newest_span(*run)) && newest_span(*run).end_ms() > led.end_ms()) ||
           last.end_ms() + duration_ms(last) > led.end_ms() + media::max_hole_ms;
  });
}

track_set take_tracks(encoder_state& state, const queued_segment& led, millis now_ms) {
  const std::vector<supplier> suppliers = suppliers_in(active_ladder(state));
  assign_tracks(state, suppliers);
  const encoder_run& leader = *find_run(state, state.active_run());
  track_set set{.start_ms = led.span.start_ms()};
  std::vector<std::vector<queued_segment>> shares;
  for (const published_track& known : state.tracks()) {
    const supplier* from = supplier_of(suppliers, known);
    auto& share = shares.emplace_back();
    if (from != nullptr) {
      share = share_of(state, *from, led);
    }
    if (!share.empty() && model::is_video(from->init())) {
      set.start_ms = std::min(set.start_ms, share.front().span.start_ms());
    }
  }
  shares[0].resize(std::min<std::size_t>(shares[0].size(), 1));  // a seal has one base_hash

  for (const published_track& known : state.tracks()) {
    auto& share = shares[set.tracks.size()];
    model::track& track = set.tracks.emplace_back(known.track());
    const supplier* from = supplier_of(suppliers, known);
    const bool present = from != nullptr;
    set.late_starts.push_back(present ? from->init().late_start() : 0);
    const auto lent = share.size() == 1 ? borrow_sound(state, leader, share[0], now_ms) : std::nullopt;
    if (lent) {
      share[0].segment = &lent->segment;
      set.late_starts.back() = lent->late_start;
    }
    if (present) {
      fill(state, track, *from, share, set);
    } else {
      track.mutable_media()->clear_hashes();
      track.mutable_media()->clear_further_bases();
      track.clear_substituted();
    }
    track.set_absent(set.tracks.size() > 1 &&
                     (!present || (share.empty() && has_dropped_out(*from->run, leader, led.span))));
  }
  fill_gaps(state, suppliers, led.span, led.segment->planned_parts() > 0, set);
  if (set.tracks[0].media().hashes_size() != 1) {
    // A seal must have a base. Viewers of track 0 are not given one that is unlike it.
    const model::track& base = *find_in(set.tracks, [&led](const model::track& each) {
      return std::ranges::count(each.media().hashes(), led.segment->hash()) > 0 && !each.substituted();
    });
    borrow(set, 0, base);
    set.tracks[0].set_absent(!model::is_better_than_nothing(set.tracks[0], base));
  }
  set.first = *find_in(set.taken, [&set](const taken_segment& each) {
    return each.segment.hash() == set.tracks[0].media().hashes(0) &&
           each.init.hash() == set.tracks[0].media().init_hash();
  });
  set.changes_source = set.tracks[0].substituted() || state.tracks(0).track().substituted();
  for (int id = 0; id < state.tracks_size(); ++id) {
    *state.mutable_tracks(id)->mutable_track() = set.tracks[id];
  }
  erase_from(*state.mutable_staged(), [&set](const staged_segment& each) {
    return std::ranges::any_of(set.taken,
                               [&](const taken_segment& one) { return one.segment.id() == each.id(); });
  });
  if (set.tracks.size() == 1) {
    set.tracks.clear();
  }
  return set;
}

millis length_ms(const std::vector<model::part>& parts, std::uint32_t id_in_multiplex) {
  std::int64_t length_us = 0;
  for (const model::part& part : parts) {
    length_us += model::duration_us(part, id_in_multiplex);
  }
  return (length_us + 500) / 1000;
}

std::vector<model::track> extend_tracks(encoder_state& state, const staged_segment& grown,
                                        const std::vector<model::part>& parts) {
  std::vector<model::track> tracks;
  for (published_track& known : *state.mutable_tracks()) {
    model::track& track = *known.mutable_track();
    model::track_media& media = *track.mutable_media();
    media.set_duration_ms(static_cast<std::uint32_t>(length_ms(parts, media.id_in_multiplex())));
    if (!media.hashes().empty()) {
      media.set_hashes(0, grown.hash());
    }
    if (!media.hashes().empty() && !track.substituted()) {
      const std::size_t bytes = bytes_of(grown, media.id_in_multiplex());
      track.mutable_rates()->set_latest(model::bits_per_s(bytes, media.duration_ms()));
      track.set_peak_bits_per_s(std::max(track.peak_bits_per_s(), track.rates().latest()));
    }
    tracks.push_back(track);
  }
  tracks.resize(tracks.size() == 1 ? 0 : tracks.size());
  return tracks;
}

}  // namespace touchline::origin::encoder
