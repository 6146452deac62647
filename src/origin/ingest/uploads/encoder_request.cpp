#include "origin/ingest/uploads/encoder_request.h"

#include <array>

#include "cluster/origin_timings.h"
#include "media/late_start.h"
#include "media/parts.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/parts.h"
#include "origin/encoder/twins.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "util/json.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

using encoder::drop_cause;

constexpr int remembered_requests = 64;
/// Each must still find its signature after the next write.
constexpr int max_requests_a_write = remembered_requests / 2;
/// In the order of `drop_cause`.
constexpr std::array drop_cause_names{"standby", "no_video", "too_late", "part", "no_init"};

prometheus::Counter& drops(const char* cause) {
  return util::counter("touchline_encoder_segments_dropped_total",
                       "Segments uploaded under hls/ that viewers do not get", {{"cause", cause}});
}

/// False if the status has it already.
bool note_refusal(video_head& head, const std::string& message) {
  return encoder::add_left_out(*head.mutable_encoders(), {"a track that got 422 (" + message + ")"});
}

}  // namespace

publish_result refusal_for(drop_cause cause) {
  switch (cause) {
    case drop_cause::standby:
      return {409,
              "Another encoder is live on this match. This one stands by, and takes over if that one stops."};
    case drop_cause::no_video:
      return {409, "No video has come to go with this audio. Send both from one encoder."};
    case drop_cause::too_late:
      return {409, "Later segments have been published without this one. Check the path from the encoder."};
    case drop_cause::part:
      return {202,
              R"({"detail":"This is a part of a segment. It is published when the whole segment comes."})"};
    case drop_cause::no_init:
      break;
  }
  return {409,
          "No initialisation segment that fits this segment has arrived, or no playlist says which of "
          "several does. "
          "Restart the encoder, and give ffmpeg -hls_fmp4_init_resend 1."};
}

void put_in_force(video_head& head, const encoder_init& init) {
  const encoder_init& first = init.members().empty() ? init : init.members(0);
  set_init(head, first.hash(),
           {.track_id = first.track_id(),
            .timescale = first.timescale(),
            .default_sample_duration = first.default_sample_duration()});
}

encoder_request::encoder_request(const publishing_context& context, std::string match_name,
                                 std::string_view path)
    : sealing(context, std::move(match_name)), encoder_(encoder::encoder_of(path)) {}

publish_result encoder_request::accepted(int status) const {
  return {status, util::dump({{"match", match_name()}})};
}

std::optional<publish_result> encoder_request::refuse_track(head_draft& draft, const std::string& message) {
  if (note_refusal(draft.head, message)) {
    return publish_result{422, message};
  }
  answer({422, message});
  return std::nullopt;
}

void encoder_request::settle(head_draft& draft) const {
  encoder_state& state = *draft.head.mutable_encoders();
  state.set_distance_ms(cluster::origin_timings(context().view.map()).sealing_ms);
  std::ranges::move(encoder::settle(state, cluster_time_ms()), std::back_inserter(draft.dropped));
}

void encoder_request::save(const match_metadata& match, head_draft draft, const publish_result& result) {
  sign(draft.head, result);
  commit(match.id(), replace_head(match, draft.head), result,
         [this, dropped = draft.dropped] { report(dropped); });
}

void encoder_request::write_together(const match_metadata& match) {
  head_draft draft{match.video()};
  const std::optional<publish_result> result = add_to(draft, match);
  const auto seals = [&] {
    return std::ranges::count(draft.head.encoders().staged(), signature(), &staged_segment::id) > 0 &&
           seal_if_due(match, draft, signature());
  };
  if (!result || seals()) {
    return;
  }
  const std::vector<operation*> behind = ready_behind(match);
  for (operation* each : behind | std::views::take(max_requests_a_write - 1)) {
    auto* next = dynamic_cast<encoder_request*>(each);
    const bool shares =
        next != nullptr && !next->is_written(match) && next->is_of(match) && next->may_share_write(match);
    head_draft longer = draft;
    if (const auto added = shares ? next->add_to(longer, match) : std::nullopt) {
      next->sign(longer.head, *added);
      draft = std::move(longer);
      if (seals()) {
        return;
      }
    } else if (!each->answered() && !each->stands_aside()) {
      break;
    }
  }
  save(match, std::move(draft), *result);
}

bool encoder_request::seal_if_due(const match_metadata& match, head_draft draft, std::uint64_t id,
                                  const blob* first_parts) {
  video_head& head = draft.head;
  encoder_state& state = *head.mutable_encoders();
  auto due = encoder::take_due_segment(state, cluster_time_ms());
  blob known = first_parts != nullptr ? *first_parts : blob{};
  if (due && due->overlaps && due->segment.id() == id) {
    const auto rest = drop_shown_parts(match, state, due->segment, {due->segment.hash(), known.bytes});
    if (!rest) {
      return true;
    }
    known = *rest;
    due = encoder::take_due_segment(state, cluster_time_ms());
  }
  const auto is_own = [id](const encoder::taken_segment& each) { return each.segment.id() == id; };
  // Players learn of another init from a whole segment.
  if (!due || std::ranges::none_of(due->tracks.taken, is_own) ||
      (first_parts != nullptr && (due->init.hash() != head.init().hash() || due->init.late_start() != 0 ||
                                  !encoder::is_one_stream(state)))) {
    return false;
  }
  put_in_force(head, due->init);
  const segment_position place = place_uploaded(head, *due);
  if (!all_take_bands(match, state, due->tracks) || !secure_media(*due)) {
    return true;
  }
  sign(head, sealed(201, head.next()));
  segment_facts segment{due->segment.hash(), due->segment.size(), place, due->tracks.tracks};
  segment.further_bases = due->segment.further_bases();
  if (const std::uint32_t planned = due->segment.planned_parts();
      planned != 0 && encoder::is_one_stream(state)) {
    const shared_bytes bytes = bytes_of({segment.hash, known.bytes});
    if (!bytes || (first_parts != nullptr && !secure_parts(*bytes, planned))) {
      return true;
    }
    segment.parts = describe_parts(head, *bytes, planned);
    segment.planned_parts = planned;
    segment.opens = first_parts != nullptr;
    state.set_open_run(segment.opens ? state.active_run() : 0);
  } else if (planned != 0) {
    encoder::add_left_out(state, {"parts of tracks that come in separate uploads"});
  }
  seal(match, std::move(head), segment, [this, dropped = draft.dropped] { report(dropped); });
  return true;
}

std::optional<blob> encoder_request::drop_shown_parts(const match_metadata& match, encoder_state& state,
                                                      const staged_segment& segment, const blob& whole) {
  if (match.video().has_open()) {
    close_short(match);  // until then viewers may get more
    return std::nullopt;
  }
  const shared_bytes bytes = bytes_of(whole);
  if (!bytes) {
    return std::nullopt;
  }
  const std::vector<std::string_view> parts = media::split_parts(*bytes, segment.planned_parts());
  const std::size_t shown = encoder::count_shown(state, segment, parts);
  if (shown == parts.size()) {
    unstage(match, segment, refusal_for(drop_cause::standby));
    return std::nullopt;
  }
  const blob rest = blob::of(bytes->substr(static_cast<std::size_t>(parts[shown].data() - bytes->data())));
  encoder::drop_shown(state, segment.id(), shown, rest.hash, *rest.bytes);
  const bool has_parts = !segment.unfinished() || secure_parts(*rest.bytes, segment.planned_parts());
  return secure(rest) && has_parts ? std::optional(rest) : std::nullopt;
}

bool encoder_request::all_take_bands(const match_metadata& match, const encoder_state& state,
                                     const encoder::track_set& tracks) {
  bool all_fit = true;
  bool refused = false;
  std::set<std::uint64_t> seen;  // a multiplex is taken once for each of its tracks
  for (const encoder::taken_segment& taken : tracks.taken) {
    const encoder_run& run = *encoder::find_run(state, taken.segment.run());
    if (!refused && !answered() && seen.insert(taken.segment.id()).second &&
        encoder::can_lead(state, run.init()) && taken.segment.verified_init() != run.init().hash()) {
      all_fit &= takes_bands(match, {run.init().hash(), encoder::is_multiplex(run), {taken.segment.hash()}},
                             [&](const publish_result& refusal) {
                               refused = true;
                               unstage(match, taken.segment, refusal);
                             });
    }
  }
  return all_fit;
}

bool encoder_request::secure_parts(std::string_view bytes, std::uint32_t planned) {
  std::vector<blob> parts;
  for (const std::string_view part : media::split_parts(bytes, planned)) {
    parts.push_back(blob::of(std::string(part)));
  }
  return secure_all(parts);
}

bool encoder_request::secure_media(encoder::due_segment& due) {
  encoder::track_set& set = due.tracks;
  std::vector<blob> made;
  // A further base has the timestamps of its usual one, so it is left out where those are changed.
  if (set.late_starts.front() != 0) {
    due.segment.clear_further_bases();
  }
  for (std::size_t id = 0; id < set.tracks.size(); ++id) {
    if (set.late_starts[id] != 0) {
      set.tracks[id].mutable_media()->clear_further_bases();
    }
    for (std::string& hash : *set.tracks[id].mutable_media()->mutable_hashes()) {
      if (!add_late_start(hash, set.late_starts[id], made)) {
        return false;
      }
    }
  }
  std::ranges::transform(set.silences, std::back_inserter(made), blob::of);
  return add_late_start(*due.segment.mutable_hash(), set.late_starts.front(), made) && secure_all(made);
}

bool encoder_request::add_late_start(std::string& hash, std::uint64_t ticks, std::vector<blob>& made) {
  if (ticks == 0) {
    return true;
  }
  const shared_bytes bytes = bytes_of({hash});
  if (!bytes) {
    return false;
  }
  hash = made.emplace_back(blob::of(media::with_late_start(*bytes, ticks))).hash;
  return true;
}

bool encoder_request::is_written(const match_metadata& match) const {
  return std::ranges::count(match.video().encoders().requests(), signature()) > 0;
}

bool encoder_request::is_of(const match_metadata& match) const {
  return encoder_.empty() || encoder::was_given_for(match.video(), encoder_);
}

void encoder_request::step(const match_metadata& match) {
  if (is_written(match)) {
    answer_as_held(outcome_);
  } else if (!is_of(match)) {
    answer_if_fresh(
        {404,
         "This encoder's URL is mistyped, or was given for another match, perhaps an earlier one of "
         "this name. Get a new one with 'touchline encoder'."});
  } else {
    update(match);
  }
}

void encoder_request::unstage(const match_metadata& match, const staged_segment& segment,
                              const publish_result& refusal) {
  log::warn("a staged segment was dropped",
            {{"match", match_name()}, {"path", segment.path()}, {"cause", refusal.text}});
  video_head head = match.video();
  auto& staged = *head.mutable_encoders()->mutable_staged();
  staged.erase(std::remove_if(staged.begin(), staged.end(),
                              [&segment](const auto& each) { return each.id() == segment.id(); }),
               staged.end());
  if (refusal.status == 422) {
    note_refusal(head, refusal.text);
  }
  save(match, {std::move(head)}, refusal);
}

void encoder_request::sign(video_head& head, const publish_result& result) {
  outcome_ = result;
  head.mutable_encoders()->add_requests(signature());
  encoder::keep_last(*head.mutable_encoders()->mutable_requests(), remembered_requests);
}

void encoder_request::report(const dropped_segments& dropped) const {
  for (const encoder::dropped_segment& segment : dropped) {
    drops(drop_cause_names.at(static_cast<std::size_t>(segment.cause))).Increment();
    // This request's own refusal is logged with its answer, as was a backup's.
    if (segment.id != signature() && segment.cause != drop_cause::standby &&
        segment.cause != drop_cause::part) {
      log::warn(
          "a staged segment was dropped",
          {{"match", match_name()}, {"path", segment.path}, {"cause", refusal_for(segment.cause).text}});
    }
  }
}

void register_encoder_metrics() {
  std::ranges::for_each(drop_cause_names, drops);
}

}  // namespace touchline::origin
