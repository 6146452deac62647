#include "origin/encoder/inits.h"

#include <tuple>

#include "origin/encoder/identity.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/listings.h"

namespace touchline::origin::encoder {
namespace {

constexpr int max_inits = 3 * max_tracks;

bool same_file(const encoder_init& a, const encoder_init& b) {
  return a.hash() == b.hash() && a.path() == b.path() && a.late_start() == b.late_start() &&
         a.shared_start_ms() == b.shared_start_ms();
}

encoder_init* find_init(encoder_state& state, const encoder_init& like) {
  return find_in(*state.mutable_inits(), [&like](const encoder_init& each) { return same_file(each, like); });
}

bool may_be_resent(const encoder_state& state, const encoder_init& init) {
  return std::ranges::any_of(state.runs(), [&init](const encoder_run& run) {
    return same_file(run.init(), init) && may_resend_init(run) &&
           init.arrived_ms() < run.newest().arrived_ms() + 2 * jitter_ms;
  });
}

/// Some encoders send the init as they start, and others only with their first segment.
bool announces_start(const encoder_state& state, const encoder_init& init, const media_span& first) {
  const millis lead_ms = first.arrived_ms() - init.arrived_ms();
  return !init.claimed() && lead_ms >= -reorder_window_ms &&
         lead_ms <= duration_ms(first) + reorder_window_ms && !may_be_resent(state, init);
}

/// A manifest may start after the first file: Shaka Packager's counts from 1, and its files can from 0.
const std::string* named_init_path(const encoder_state& state, const staged_segment& segment) {
  if (const std::string* listed = listed_init_path(state, segment);
      listed != nullptr || segment.first_sequence() > 1) {
    return listed;
  }
  const init_listing* next = find_in(state.listings(), [&](const init_listing& listing) {
    const auto is_another_first = [&listing](const staged_segment& other) {
      return other.path() == listing.segment_path() && other.first_sequence() <= 1;
    };
    return counts_on(segment.path(), listing.segment_path(), 1) &&
           folder_of(segment.path()) == folder_of(listing.segment_path()) &&
           std::ranges::none_of(state.staged(), is_another_first);
  });
  return next == nullptr ? nullptr : &next->init_path();
}

}  // namespace

encoder_init describe_init(std::string hash, const media::init_info& info) {
  encoder_init init;
  init.set_hash(std::move(hash));
  init.set_track_id(info.track_id);
  init.set_timescale(info.timescale);
  init.set_default_sample_duration(info.default_sample_duration);
  init.set_kind(info.kind);
  init.set_codecs(info.codecs);
  init.set_width(info.width);
  init.set_height(info.height);
  init.set_language(info.language);
  init.mutable_track_ids()->Assign(info.track_ids.begin(), info.track_ids.end());
  return init;
}

void add_init(encoder_state& state, const encoder_init& init) {
  if (encoder_init* known = find_init(state, init)) {
    if (init.arrived_ms() > known->arrived_ms()) {
      known->set_arrived_ms(init.arrived_ms());
      known->set_claimed(false);
    }
    return;
  }
  keep_best(*state.mutable_inits(), max_inits - 1, [&](const encoder_init& each) {
    const bool in_use = std::ranges::any_of(state.runs(), [&](const encoder_run& run) {
      return same_file(run.init(), each) && is_in_use(state, run, init.arrived_ms());
    });
    return std::pair(in_use, each.arrived_ms());
  });
  *state.add_inits() = init;
}

bool is_listed(const encoder_state& state, const staged_segment& segment, const encoder_init& init) {
  const std::string* listed = named_init_path(state, segment);
  return listed != nullptr && *listed == init.path();
}

bool is_listed_otherwise(const encoder_state& state, const staged_segment& segment,
                         const encoder_init& init) {
  const std::string* listed = named_init_path(state, segment);
  return listed != nullptr && *listed != init.path() &&
         (segment.in_order() || shares_folder(state, segment.path()));
}

init_choice choose_init(const encoder_state& state, const staged_segment& segment) {
  const auto rank = [&segment](const init_choice& choice) {
    const bool beside = folder_of(choice.init->path()) == folder_of(segment.path());
    return std::tuple(beside, choice.announces_start && choice.listed, choice.announces_start, choice.listed,
                      !choice.init->used());
  };
  init_choice best;
  for (const encoder_init& init : state.inits()) {
    const auto span = span_of(segment, init);
    if (!span || encoder_of(init.path()) != encoder_of(segment.path()) ||
        is_listed_otherwise(state, segment, init)) {
      continue;
    }
    const init_choice choice{&init, announces_start(state, init, *span), is_listed(state, segment, init)};
    if (best.init == nullptr || rank(choice) > rank(best)) {
      best = choice;
    } else if (rank(choice) == rank(best)) {
      // Streams that start together send their segments in the order of their inits. Otherwise the later
      // wins.
      const bool together = choice.announces_start && init.path() != best.init->path();
      best = (init.arrived_ms() > best.init->arrived_ms()) != together ? choice : best;
    }
  }
  return best;
}

void claim_init(encoder_state& state, encoder_run& run, const encoder_init& init) {
  *run.mutable_init() = init;
  if (encoder_init* known = find_init(state, init)) {
    known->set_claimed(true);
    known->set_used(true);
  }
}

void release_init(encoder_state& state, const encoder_run& run) {
  if (encoder_init* known = find_init(state, run.init())) {
    known->set_claimed(false);
  }
}

void claim_resent_init(encoder_state& state, encoder_run& run) {
  encoder_init* known = find_init(state, run.init());
  if (known != nullptr && !known->claimed() && known->arrived_ms() <= run.newest().arrived_ms() + jitter_ms) {
    known->set_claimed(true);
    run.set_resends_init(true);
  }
}

const encoder_init* unclaimed_init_before(const encoder_state& state, const encoder_run& run,
                                          const staged_segment& segment) {
  return find_in(state.inits(), [&](const encoder_init& init) {
    return !init.used() && init.hash() != run.init().hash() && init.kind() == run.init().kind() &&
           folder_of(init.path()) == folder_of(run.init().path()) &&
           init.arrived_ms() >= run.sealed().arrived_ms() && init.arrived_ms() <= segment.arrived_ms() &&
           timing_of(segment, init);
  });
}

}  // namespace touchline::origin::encoder
